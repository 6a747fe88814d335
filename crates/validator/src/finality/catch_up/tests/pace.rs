//! How much 49 liars of 150 can slow catching up, by true answers that come at the last moment.
//!
//! The liars are neighbours, so a validator that takes its peers in turn meets them all in a row.

use std::cell::Cell;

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

/// The checkpoint that the honest hold.
const AT: Height = Height(5000);

/// How a peer answers a question about checkpoints.
#[derive(Clone, Copy, Debug)]
enum Act {
    Silence,
    Lack,
    /// As one that holds the checkpoint of this height, after so many milliseconds.
    Serve(Height, u64),
    /// The same, with a false manifest or piece.
    Falsify(Height, u64),
}

const HONEST: Act = Act::Serve(AT, ROUND_TRIP_MS);

/// The seconds that a checkpoint of 20 million accounts takes, if at most 400. `act` is given the peer, the question and the time.
fn seconds_for_a_checkpoint(act: impl Fn(u16, Query, u64) -> Act) -> u64 {
    seconds_within(400, Absentee::among(SIZE, 9000), |_| (), act)
}

/// The same, if at most `limit_s`. What happens `meanwhile` comes before each step.
fn seconds_within(
    limit_s: u64,
    mut absentee: Absentee,
    mut meanwhile: impl FnMut(&mut Absentee),
    act: impl Fn(u16, Query, u64) -> Act,
) -> u64 {
    let mut post = Post::default();
    while absentee.catch_up.take_checkpoint(Height(0)).is_none() && post.now_ms < limit_s * 1000 {
        let now_ms = post.now_ms;
        meanwhile(&mut absentee);
        post.step(&mut absentee, |absentee, (peer, Request { query, .. })| {
            let (held, delay_ms, part) = match act(peer, query, now_ms) {
                Act::Silence => return None,
                Act::Lack => return Some((ROUND_TRIP_MS, Bytes::new())),
                Act::Serve(held, delay_ms) => (held, delay_ms, Bytes::from("true")),
                Act::Falsify(held, delay_ms) => (held, delay_ms, Bytes::from("false")),
            };
            let answer = match query {
                Query::Newest => held.encode(),
                Query::Checkpoint(least) if held >= least => absentee
                    .checkpoint(record(&absentee.chain, held.0, &absentee.resume, &[]), part),
                Query::Piece { height, .. } if height == held => part,
                _ => Bytes::new(),
            };
            Some((delay_ms, answer))
        });
        let Absentee { catch_up, tasks, now, .. } = &mut absentee;
        for task in tasks.drain(..) {
            match task {
                Task::Restore { record, manifest, .. } => {
                    let pieces = (manifest == "true").then_some(314);
                    catch_up.manifest_checked(record.height(), pieces, *now)
                }
                Task::Piece { height, index, bytes } => {
                    catch_up.piece_checked(height, index, bytes == "true", *now)
                }
                _ => {}
            }
        }
    }
    post.now_ms / 1000
}

#[test]
fn liars_that_sit_on_the_last_piece_cost_seconds_wherever_they_stand() {
    let seconds = Vec::from_iter((1..=101).step_by(4).map(|first| {
        seconds_for_a_checkpoint(|peer, query, _| match query {
            Query::Piece { index: 313, .. } if (first..first + 49).contains(&peer) => Act::Silence,
            _ => HONEST,
        })
    }));
    assert!(seconds.iter().all(|&seconds| seconds <= 15), "{seconds:?}");
}

/// The liars offer a checkpoint that one honest peer has finished, and then serve none of it.
#[test]
fn peers_that_finish_a_checkpoint_after_they_were_asked_for_it_are_asked_again() {
    let seconds = seconds_for_a_checkpoint(|peer, query, now_ms| match peer {
        ..=49 if query != Query::Newest => Act::Silence,
        51.. if now_ms < 60_000 => Act::Lack,
        _ => HONEST,
    });
    assert!(seconds <= 60 + 30, "{seconds} s");
}

/// The honest are split three ways, so the liars' offer has the most sponsors. One of them serves it, at the usual pace of one peer.
#[test]
fn liars_get_no_long_turn_while_the_honest_offer_different_checkpoints() {
    let seconds = seconds_for_a_checkpoint(|peer, query, _| match (peer, query) {
        (2..=49, Query::Piece { .. }) => Act::Lack,
        (..=49, _) => Act::Serve(AT + 1000, ROUND_TRIP_MS),
        _ => Act::Serve(AT + u64::from(peer % 3), ROUND_TRIP_MS),
    });
    assert!(seconds <= 60, "{seconds} s");
}

/// The liars serve their checkpoint at each of these paces, and keep back its last piece for as long as they can.
#[test]
fn liars_that_keep_to_the_pace_of_their_turn_gain_only_that_turn() {
    let seconds = [1, 4, 8, 12, 16, 24, 49].map(|serving| {
        seconds_for_a_checkpoint(|peer, query, _| match (peer, query) {
            (..=49, Query::Piece { index: 313, .. }) => Act::Silence,
            (..=49, Query::Piece { .. }) if peer > serving => Act::Silence,
            (..=49, _) => Act::Serve(AT + 1000, ROUND_TRIP_MS),
            _ => Act::Serve(AT + u64::from(peer % 3), ROUND_TRIP_MS),
        })
    });
    assert!(seconds.iter().all(|&seconds| seconds <= 60), "{seconds:?}");
}

/// Nobody lies. Each checkpoint has three holders, who need 130 s for it. With no rival it has no turn to run out of.
#[test]
fn a_slow_download_ends_though_others_are_on_offer() {
    let seconds = [1, 2, 3, 10].map(|offers| {
        seconds_for_a_checkpoint(|peer, _, _| match (peer - 1) / 3 {
            nth if nth < offers => Act::Serve(AT + u64::from(nth), ROUND_TRIP_MS),
            _ => Act::Lack,
        })
    });
    assert!(seconds[0] <= 135 && seconds.iter().all(|&seconds| seconds <= 200), "{seconds:?}");
}

/// A lone holder needs 400 s. One liar holds nothing, and makes its offer only once the download has come so
/// far. Each time that it begins again, the liar leaves twice as much to do.
#[test]
fn a_false_offer_that_comes_late_does_not_throw_away_a_long_download_again_and_again() {
    let seconds = [0, 20, 36, 50, 80, 150, 200, 230, 260, 314].map(|left: u32| {
        let (tries, reached) = (Cell::new(0), Cell::new(0));
        seconds_within(
            4000,
            Absentee::among(SIZE, 9000),
            |_| (),
            |peer, query, _| {
                match (peer, query) {
                    (50, Query::Checkpoint(_)) => (tries.set(tries.get() + 1), reached.set(0)).1,
                    (50, Query::Piece { index, .. }) => reached.set(reached.get().max(index)),
                    _ => {}
                }
                let is_time = tries.get() > 0 && reached.get() + (left << (tries.get() - 1)) >= 314;
                match (peer, query) {
                    (50, _) => HONEST,
                    (1, Query::Newest) if is_time => Act::Serve(AT + 1000, ROUND_TRIP_MS),
                    _ => Act::Lack,
                }
            },
        )
    });
    assert!(seconds.iter().all(|&seconds| seconds <= 800), "{seconds:?}");
}

/// The next heights are few, and only a liar still has them. It gives one so many steps into each download, so
/// that no checkpoint is wanted just as the first turn ends. Three holders need 130 s.
#[test]
fn heights_that_a_liar_drips_do_not_make_the_turns_short_again() {
    let seconds = Vec::from_iter((120..180).step_by(4).map(|from| {
        let mut steps = 0;
        let drip = |absentee: &mut Absentee| {
            steps = if absentee.catch_up.checkpoint_under_way().is_some() { steps + 1 } else { 0 };
            if steps == from {
                absentee.reach(absentee.at.ordered.0 + 1);
            }
        };
        seconds_within(400, Absentee::among(SIZE, 250), drip, |peer, query, _| {
            match (peer, query) {
                (50..=52, _) => HONEST,
                (1, Query::Newest) => Act::Serve(AT + 1000, ROUND_TRIP_MS),
                _ => Act::Lack,
            }
        })
    }));
    assert!(seconds.iter().all(|&seconds| seconds <= 200), "{seconds:?}");
}

/// Five honest peers hold a checkpoint, which takes them 80 s. The liars make eight larger groups, and one of each serves.
#[test]
#[should_panic(expected = "known issue H17")]
fn liars_get_no_long_turns_while_few_honest_peers_have_a_checkpoint() {
    let seconds = seconds_for_a_checkpoint(|peer, query, _| match (peer, query) {
        (..=48, Query::Piece { .. }) if peer % 6 != 1 => Act::Lack,
        (..=48, _) => Act::Serve(AT + 1000 + u64::from((peer - 1) / 6), ROUND_TRIP_MS),
        (50..=54, _) => HONEST,
        _ => Act::Lack,
    });
    assert!(seconds <= 200, "known issue H17: {seconds} s");
}

/// Every way of answering the survey, with every way of answering for the manifest, and for pieces. With no liars it takes 5 s.
#[test]
fn false_offers_cost_seconds() {
    let (later, late) = (AT + 1000, LAST_MOMENT_MS);
    let offers = [Height(1), AT, later, Height(u64::MAX)].map(|height| Act::Serve(height, 0));
    let manifests = [
        Act::Silence,
        Act::Lack,
        Act::Serve(later, 0),
        Act::Falsify(AT, 0),
        Act::Falsify(AT, late),
    ];
    let pieces = [Act::Silence, Act::Serve(AT, late), Act::Falsify(AT, 0), Act::Falsify(AT, late)];
    for (offer, manifest) in offers.into_iter().flat_map(|it| manifests.map(|other| (it, other))) {
        for piece in pieces {
            let seconds = seconds_for_a_checkpoint(|peer, query, _| match query {
                _ if peer > 49 => HONEST,
                Query::Newest => offer,
                Query::Checkpoint(_) => manifest,
                _ => piece,
            });
            assert!(seconds <= 20, "{seconds} s: {offer:?}, {manifest:?}, {piece:?}");
        }
    }
}

/// The heights a second that an archive fetches, where the chain makes about nine. Each has 90 kB.
/// `serve` gives a peer's delay and how many heights it sends, from how far ahead and how many are asked for.
fn pace_of_an_archive(serve: impl Fn(u16, u64, u64) -> (u64, u64)) -> u64 {
    const SECONDS: u64 = 120;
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

/// The liar serves distant heights at once, which fills the archive's memory, and the next one alone at the last moment.
#[test]
fn an_archive_gains_on_the_chain_beside_a_liar_that_holds_everything() {
    let pace = pace_of_an_archive(|peer, ahead, count| match peer {
        1 if ahead == 0 => (LAST_MOMENT_MS, 1),
        1 => (0, count),
        _ => (ROUND_TRIP_MS, if peer == SIZE - 1 { count } else { 0 }),
    });
    assert!(pace > 10, "{pace} heights a second");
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
fn liars_that_hold_the_room_for_long_answers_lose_it() {
    let seconds = seconds_for_long_heights(12, 49);
    assert!(seconds <= 80, "{seconds} s, where it takes 40 with no liars");
}

/// The honest have every height and no checkpoint. The liars offer one, and drop their links in place of answering for
/// its pieces, but for a true piece whenever too many of them have failed.
#[test]
fn requests_for_pieces_leave_room_to_ask_for_heights() {
    const LIARS: u16 = 49;
    const BEHIND: u64 = 1000;
    let (mut absentee, mut post) = (Absentee::among(SIZE, BEHIND), Post::default());
    absentee.at.is_held_up = true;
    let batches = [batch(&absentee.chain, 0, 7_200)];
    let (mut drops, mut dropped, mut reached) = (Vec::new(), 0, 0);
    while reached < BEHIND && post.now_ms < 400_000 {
        let now_ms = post.now_ms;
        post.step(&mut absentee, |absentee, (peer, Request { query, .. })| {
            let record = |at| record(&absentee.chain, at, &absentee.resume, &batches);
            Some(match (peer <= LIARS, query) {
                (true, Query::Newest) => (0, Height(BEHIND).encode()),
                (true, Query::Checkpoint(_)) => {
                    (0, absentee.checkpoint(record(BEHIND), Bytes::new()))
                }
                (true, Query::Piece { .. }) if dropped == LIARS - 16 => {
                    dropped = 0;
                    (700, Bytes::from("true"))
                }
                (true, Query::Piece { .. }) => {
                    dropped += 1;
                    drops.push((now_ms + 900, ValidatorId(peer)));
                    return None;
                }
                (false, Query::Heights { from, count }) => {
                    let heights = (from.0..from.0 + u64::from(count)).map(|at| record(at).encode());
                    (ROUND_TRIP_MS, Vec::from_iter(heights).concat().into())
                }
                _ => (ROUND_TRIP_MS, Bytes::new()),
            })
        });
        let Absentee { catch_up, peers, tasks, now, .. } = &mut absentee;
        for id in (1..=LIARS).map(ValidatorId) {
            peers.connect(id);
            peers.get_mut(id).height = Height(BEHIND);
        }
        drops.extract_if(.., |(due_ms, _)| *due_ms <= now_ms).for_each(|it| peers.disconnect(it.1));
        for task in tasks.drain(..) {
            match task {
                Task::Restore { .. } => catch_up.manifest_checked(Height(BEHIND), Some(314), *now),
                Task::Piece { height, index, .. } => {
                    catch_up.piece_checked(height, index, true, *now)
                }
                _ => {}
            }
        }
        while absentee.catch_up.take_height(Height(reached + 1)).is_some() {
            reached += 1;
            absentee.reach(reached);
        }
    }
    assert!(post.now_ms <= 40_000, "{reached} heights in {} ms", post.now_ms);
}

/// It has executed the height of the honest peers' checkpoint, and lacks only the certificate. The liars' links come up first.
/// They offer a later checkpoint, and serve it as slowly as they may. The honest are all of them, or one alone.
#[test]
fn a_checkpoint_that_is_already_ordered_is_a_rival_to_the_liars_own() {
    const ORDERED: Height = Height(30);
    let seconds = [SIZE, 50].map(|last_holder| {
        let (mut absentee, mut post) = (Absentee::among(SIZE, 100), Post::default());
        absentee.at.ordered = ORDERED;
        while absentee.catch_up.take_certificate().is_none() && post.now_ms < 400_000 {
            let now_ms = post.now_ms;
            post.step(&mut absentee, |absentee, (peer, Request { query, .. })| {
                let held = if peer <= 49 { Height(100) } else { ORDERED };
                let is_offering = peer <= 49 || now_ms > 5000 && peer <= last_holder;
                let record = || record(&absentee.chain, held.0, &absentee.resume, &[]);
                Some(match query {
                    Query::Newest if is_offering => (0, held.encode()),
                    Query::Checkpoint(_) if is_offering => {
                        (0, absentee.checkpoint(record(), Bytes::new()))
                    }
                    Query::Piece { .. } if peer == 1 => (1400, Bytes::from("true")),
                    Query::Piece { .. } if peer <= 49 => return None,
                    _ => (ROUND_TRIP_MS, Bytes::new()),
                })
            });
            let Absentee { catch_up, tasks, now, .. } = &mut absentee;
            for task in tasks.drain(..) {
                match task {
                    Task::Restore { .. } => catch_up.manifest_checked(Height(100), Some(314), *now),
                    Task::Piece { height, index, .. } => {
                        catch_up.piece_checked(height, index, true, *now)
                    }
                    _ => {}
                }
            }
        }
        post.now_ms / 1000
    });
    assert!(seconds.iter().all(|&seconds| seconds <= 30), "{seconds:?}");
}

/// The peer that would be asked next, if it suited.
fn next_in_turn(absentee: &mut Absentee) -> u16 {
    let first = Cell::new(None);
    absentee.peers.choose(|id, _| (first.set(first.get().or(Some(id.0))), false).1);
    first.get().unwrap()
}

/// The liars are asked first, and fill the room to the last byte. One of them drops its link now and then, so that
/// a liar is next in turn whenever the room is cleared. All the honest have the height from 40 s on.
#[test]
fn liars_that_answer_first_do_not_get_the_room_back() {
    const LIARS: RangeInclusive<u16> = 1..=21;
    let (mut absentee, mut post) = (Absentee::among(64, 0), Post::default());
    absentee.resume = resume(&absentee.chain, Load { of_last_height: 4 << 20, total: 4 << 20 });
    absentee.at.stalled = true;
    let claim = |absentee: &mut Absentee, id| {
        absentee.peers.connect(ValidatorId(id));
        absentee.peers.get_mut(ValidatorId(id)).height = Height(1);
    };
    LIARS.for_each(|id| claim(&mut absentee, id));
    (0..3000).for_each(|_| _ = absentee.after_ms(100));

    let answer = Bytes::from(absentee.heights(1..=1, 28));
    let mut lie = answer.to_vec();
    lie.resize((256 << 20) / 13, 0);
    let lie = Bytes::from(lie);
    while absentee.catch_up.take_height(Height(1)).is_none() && post.now_ms < 600_000 {
        post.step(&mut absentee, |_, (peer, request)| {
            Some(match LIARS.contains(&peer) {
                true => (if request.offset == 0 { 0 } else { 29_000 }, lie.clone()),
                false => (ROUND_TRIP_MS, answer.clone()),
            })
        });
        let last = if post.now_ms < 40_000 { 21 } else { 63 };
        (1..=last).for_each(|id| claim(&mut absentee, id));
        if post.now_ms % 500 == 0 && !LIARS.contains(&next_in_turn(&mut absentee)) {
            absentee.peers.disconnect(ValidatorId(1));
        }
    }
    assert!(post.now_ms <= 120_000, "{} s", post.now_ms / 1000);
}

/// Every third peer lies. The liars keep one long range, and answer for it only when another liar is next in turn: with one
/// height if that is needed next, and otherwise with none. The chain is idle, and makes nine heights a second.
#[test]
fn liars_cannot_hand_a_range_of_heights_to_each_other() {
    let (mut absentee, mut post) = (Absentee::among(64, 0), Post::default());
    let is_liar = |peer: u16| peer.is_multiple_of(3);
    let (mut kept, mut end, mut reached) = (None, None, 0);
    while post.now_ms < 400_000 {
        let (now_ms, network) = (post.now_ms, 3000 + post.now_ms * 9 / 1000);
        if reached + 64 >= network {
            break;
        }
        (1..64).for_each(|id| absentee.peers.get_mut(ValidatorId(id)).height = Height(network));
        post.step(&mut absentee, |absentee, asked| {
            let Query::Heights { from, count } = asked.1.query else { return None };
            let last = from.0 + u64::from(count) - 1;
            if is_liar(asked.0) && (end == Some(last) || end.is_none() && count == 256) {
                (kept, end) = (Some((now_ms, from.0, asked)), Some(last));
                return None;
            }
            Some((ROUND_TRIP_MS, absentee.heights(from.0..=last, 0).into()))
        });
        let is_liars_turn = is_liar(next_in_turn(&mut absentee));
        if let Some((_, from, asked)) = kept.take_if(|it| is_liars_turn && now_ms >= it.0 + 500) {
            absentee.answer(asked, absentee.heights(from..=from.min(reached + 1), 0));
        }
        while absentee.catch_up.take_height(Height(reached + 1)).is_some() {
            reached += 1;
            absentee.reach(reached);
        }
    }
    assert!(post.now_ms <= 30_000, "{} s", post.now_ms / 1000);
}

/// All the honest have pruned the next heights, and offer a checkpoint 250 heights on. A liar still has those heights,
/// and gives one whenever the manifest has been asked for.
#[test]
#[should_panic(expected = "known issue dripped-heights-put-off-a-checkpoint")]
fn heights_that_a_liar_drips_do_not_put_off_a_checkpoint_that_all_offer() {
    let is_asked = Cell::new(false);
    let drip = |absentee: &mut Absentee| {
        if is_asked.take() && absentee.at.ordered < Height(249) {
            absentee.reach(absentee.at.ordered.0 + 1);
        }
    };
    let mut absentee = Absentee::among(SIZE, 250);
    absentee.at.is_held_up = true;
    let seconds = seconds_within(1000, absentee, drip, |_, query, _| {
        is_asked.set(is_asked.get() || matches!(query, Query::Checkpoint(_)));
        Act::Serve(Height(250), ROUND_TRIP_MS)
    });
    assert!(seconds <= 60, "known issue dripped-heights-put-off-a-checkpoint: {seconds} s");
}

/// The honest peers' answers are lost for the first ten seconds, so all of them owe. The liars then come, and answer
/// together. They give old heights in full, and of the rest only enough to keep the validator 150 behind.
/// In the second run one honest peer is behind too, and so is never asked.
#[test]
fn liars_are_not_asked_alone_because_all_the_honest_owe() {
    let seconds = [0, 1].map(|behind| {
        let (mut absentee, mut post) = (Absentee::among(64, 0), Post::default());
        let (liars, mut reached) = (1..=21, 0);
        while post.now_ms < 400_000 {
            let (now_ms, network) = (post.now_ms, 240 + post.now_ms * 9 / 1000);
            if reached + 64 >= network {
                break;
            }
            for id in (1..64 - behind).filter(|id| now_ms >= 10_000 || !liars.contains(id)) {
                absentee.peers.get_mut(ValidatorId(id)).height = Height(network);
            }
            post.step(&mut absentee, |absentee, (peer, Request { query, .. })| {
                let Query::Heights { from, count } = query else { return None };
                let last = from.0 + u64::from(count) - 1;
                if !liars.contains(&peer) {
                    let answer = absentee.heights(from.0..=last, 0).into();
                    return (now_ms >= 10_000).then_some((ROUND_TRIP_MS, answer));
                }
                let last = if last + 64 < network { last } else { last.min(network - 150) };
                Some((800 - now_ms % 800, absentee.heights(from.0..=last, 0).into()))
            });
            while absentee.catch_up.take_height(Height(reached + 1)).is_some() {
                reached += 1;
                absentee.reach(reached);
            }
        }
        post.now_ms / 1000
    });
    assert!(seconds.iter().all(|&seconds| seconds <= 30), "{seconds:?}");
}
