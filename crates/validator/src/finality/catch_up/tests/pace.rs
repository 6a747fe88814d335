//! How much 49 liars of 150 can slow catching up, by true answers that come at the last moment.
//!
//! The liars are neighbours, so a validator that takes its peers in turn meets them all in a row.

use super::*;

const SIZE: u16 = 150;
const STEP_MS: u64 = 50;
const ROUND_TRIP_MS: u64 = 200;
/// Just before another peer would be asked.
const LAST_MOMENT_MS: u64 = 950;

/// The answers that are on their way, each with when it is due.
#[derive(Default)]
struct Post {
    now_ms: u64,
    pending: Vec<(u64, Asked, Bytes)>,
}

impl Post {
    /// Lets a step pass. `reply` gives the delay and the whole answer, or `None` for silence. Returns the
    /// requests that have just been answered.
    fn step(
        &mut self,
        absentee: &mut Absentee,
        mut reply: impl FnMut(&Absentee, Asked) -> Option<(u64, Bytes)>,
    ) -> Vec<Asked> {
        self.now_ms += STEP_MS;
        for asked in absentee.after_ms(STEP_MS) {
            if let Some((delay_ms, answer)) = reply(absentee, asked) {
                self.pending.push((self.now_ms + delay_ms, asked, answer));
            }
        }
        let due = self.pending.extract_if(.., |(due_ms, ..)| *due_ms <= self.now_ms);
        due.map(|(_, asked, answer)| (absentee.answer(asked, answer), asked).1).collect()
    }
}

/// The seconds that a checkpoint of 20 million accounts takes, if at most 400. A peer has the
/// checkpoint from `written_at_ms` on, and none before.
fn seconds_for_a_checkpoint(
    delay_ms: impl Fn(u16, Query) -> Option<u64>,
    written_at_ms: impl Fn(u16) -> u64,
) -> u64 {
    const AT: Height = Height(5000);
    let (mut absentee, mut post) = (Absentee::among(SIZE, 9000), Post::default());
    let manifest = (record(&absentee.chain, AT.0, &absentee.resume, &[]), Bytes::new()).encode();
    while absentee.catch_up.take_checkpoint(Height(0)).is_none() && post.now_ms < 400_000 {
        let now_ms = post.now_ms;
        post.step(&mut absentee, |_, (peer, request)| match request.query {
            _ if now_ms < written_at_ms(peer) => Some((ROUND_TRIP_MS, Bytes::new())),
            Query::Heights { .. } => Some((ROUND_TRIP_MS, Bytes::new())),
            Query::Newest => Some((ROUND_TRIP_MS, AT.encode())),
            Query::Checkpoint(_) => Some((delay_ms(peer, request.query)?, manifest.clone())),
            Query::Piece { .. } => Some((delay_ms(peer, request.query)?, "piece".into())),
        });
        let Absentee { catch_up, tasks, now, .. } = &mut absentee;
        for task in tasks.drain(..) {
            match task {
                Task::Restore { .. } => catch_up.manifest_checked(AT, Some(314), *now),
                Task::Piece { index, .. } => catch_up.piece_checked(AT, index, true, *now),
                _ => {}
            }
        }
    }
    post.now_ms / 1000
}

#[test]
fn liars_that_sit_on_the_last_piece_cost_seconds_wherever_they_stand() {
    let seconds = Vec::from_iter((1..=101).step_by(4).map(|first| {
        let delay_ms = |peer, query| {
            let is_last = matches!(query, Query::Piece { index: 313, .. });
            (!is_last || !(first..first + 49).contains(&peer)).then_some(ROUND_TRIP_MS)
        };
        seconds_for_a_checkpoint(delay_ms, |_| 0)
    }));
    println!("{seconds:?}");
    assert!(seconds.iter().all(|&seconds| seconds <= 15), "{seconds:?}");
}

/// The liars offer a checkpoint that one honest peer has finished, and then serve none of it.
#[test]
fn peers_that_finish_a_checkpoint_after_they_were_asked_for_it_are_asked_again() {
    let delay_ms = |peer, _| (peer > 49).then_some(ROUND_TRIP_MS);
    let seconds = seconds_for_a_checkpoint(delay_ms, |peer| if peer <= 50 { 0 } else { 60_000 });
    println!("{seconds:?}");
    assert!(seconds <= 60 + 30, "{seconds} s");
}

/// The heights a second that an archive fetches, where the chain makes about nine. Each has 90 kB.
/// `serve` gives a peer's delay and how many heights it sends, from how far ahead and how many are asked for.
fn pace_of_an_archive(serve: impl Fn(u16, u64, u64) -> (u64, u64)) -> u64 {
    const SECONDS: u64 = 300;
    let (mut absentee, mut post) = (Absentee::among(SIZE, 1_000_000), Post::default());
    absentee.catch_up = CatchUp::new(&Config { archive: true, ..config(SIZE) });
    let (batches, mut reached) = ([batch(&absentee.chain, 0, 7_200)], 0);
    let mut made = std::collections::BTreeMap::new();
    while post.now_ms < SECONDS * 1000 && reached < 15 * SECONDS {
        post.step(&mut absentee, |absentee, (peer, request)| {
            let Query::Heights { from, count } = request.query else { panic!("{request:?}") };
            let (delay_ms, served) = serve(peer, from.0 - reached - 1, count.into());
            let encode = |at| record(&absentee.chain, at, &absentee.resume, &batches).encode();
            let heights = (from.0..from.0 + served.min(count.into()).min(22))
                .map(|at| made.entry(at).or_insert_with(|| encode(at)).clone());
            Some((delay_ms, Vec::from_iter(heights).concat().into()))
        });
        while absentee.catch_up.take_height(Height(reached + 1)).is_some() {
            reached += 1;
            absentee.reach(reached);
            made.remove(&reached);
        }
    }
    reached * 1000 / post.now_ms
}

#[test]
fn zz_archive() {
    std::thread::scope(|s| {
        for (liars, holders) in [(0, 1), (1, 1), (2, 1), (49, 1), (49, 100)] {
            s.spawn(move || {
                let mut out = vec![];
                for strategy in 0..7 {
                    if liars == 0 && strategy > 0 {
                        break;
                    }
                    out.push(pace_of_an_archive(|peer, ahead, count| {
                        if peer > liars {
                            return (ROUND_TRIP_MS, if peer >= SIZE - holders { count } else { 0 });
                        }
                        match strategy {
                            0 => (LAST_MOMENT_MS, 13),
                            1 => (LAST_MOMENT_MS, 1),
                            2 => {
                                if ahead == 0 {
                                    (LAST_MOMENT_MS, 13)
                                } else {
                                    (0, 13)
                                }
                            }
                            3 => {
                                if ahead == 0 {
                                    (LAST_MOMENT_MS, 1)
                                } else {
                                    (0, count)
                                }
                            }
                            4 => {
                                if ahead < 200 {
                                    (LAST_MOMENT_MS, if ahead == 0 { 1 } else { 0 })
                                } else {
                                    (0, count)
                                }
                            }
                            5 => {
                                if ahead == 0 {
                                    (1450, count)
                                } else {
                                    (0, count)
                                }
                            }
                            _ => {
                                if ahead < 200 {
                                    (100_000, 0)
                                } else {
                                    (0, count)
                                }
                            }
                        }
                    }));
                }
                println!("liars {liars} holders {holders}: {out:?}");
            });
        }
    });
}

/// The seconds that twelve heights of `mib` each take, if at most 600. The first `liars` begin each truly, and claim
/// five times its length. They first let their timeouts grow, and then send each slice just in time.
fn seconds_for_long_heights(mib: u64, liars: u16) -> u64 {
    const HEIGHTS: u64 = 12;
    let (mut absentee, mut post) = (Absentee::among(SIZE, 0), Post::default());
    let load = Load { of_last_height: mib << 20, total: mib << 20 };
    absentee.resume = resume(&absentee.chain, load);
    absentee.at.stalled = true;
    (1..=liars).for_each(|id| absentee.peers.get_mut(ValidatorId(id)).height = Height(100));
    (0..3000).for_each(|_| _ = absentee.after_ms(100));
    (1..SIZE).for_each(|id| absentee.peers.get_mut(ValidatorId(id)).height = Height(100));

    let (mut made, mut reached) = (std::collections::BTreeMap::new(), 0);
    let mut falsified = vec![0; (256 << 20) / 256usize.div_ceil(5 * mib as usize)];
    while reached < HEIGHTS && post.now_ms < 600_000 {
        post.step(&mut absentee, |absentee, (peer, request)| {
            let Query::Heights { from, .. } = request.query else { panic!("{request:?}") };
            let make = || {
                let answer = absentee.heights(from.0..=from.0, 7 * mib as usize);
                falsified[..1 << 16].copy_from_slice(&answer[..1 << 16]);
                [Bytes::from(answer), Bytes::from(falsified.clone())]
            };
            let [answer, lie] = made.entry(from).or_insert_with(make).clone();
            let liars_delay_ms = if request.offset == 0 { 0 } else { 20_000 };
            Some(if peer > liars { (ROUND_TRIP_MS, answer) } else { (liars_delay_ms, lie) })
        });
        while absentee.catch_up.take_height(Height(reached + 1)).is_some() {
            reached += 1;
            absentee.reach(reached);
        }
    }
    post.now_ms / 1000
}

#[test]
fn zz_long() {
    for (mib, liars) in [(3, 0), (3, 49), (12, 0), (12, 49)] {
        println!("long {mib} {liars}: {}", seconds_for_long_heights(mib, liars));
    }
}
