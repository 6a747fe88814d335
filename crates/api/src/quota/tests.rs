//! The clock is paused, so every wait here is exact.

use std::net::Ipv4Addr;

use futures_util::FutureExt;
use tidewater_types::api::MAX_REQUEST_BYTES;
use tokio::task::JoinSet;

use super::*;
use crate::limits::{ARRIVAL_WEIGHT, ARRIVALS, MEMBERS, STRANGERS, weight_of_time};

fn members() -> Arc<Class> {
    Class::new(MEMBERS, [(VenueId(9), 3)].into())
}

fn venue(number: u16) -> Party {
    Party::Venue(VenueId(number))
}

fn stranger(number: u32) -> Party {
    Party::at(Ipv4Addr::from_bits(number).into())
}

/// The weight that each party gets in 20 s of doing jobs of its size, in seconds' worth of the rate.
async fn race(class: &Arc<Class>, parties: impl Iterator<Item = (Party, usize)>) -> Vec<f64> {
    let (end, rate) = (Instant::now() + Duration::from_secs(20), class.limits.weight_per_s);
    let greedy = parties.map(|(party, size)| {
        let quota = class.quota(party);
        async move {
            let mut done = 0;
            while tokio::time::timeout_at(end, quota.work(0, move || ((), size))).await.is_ok() {
                done += size;
            }
            (party, done as f64 / rate as f64)
        }
    });
    let done = greedy.collect::<JoinSet<_>>().join_all().await;
    BTreeMap::from_iter(done).into_values().collect()
}

#[test]
fn a_party_holds_no_more_than_it_leaves_unless_its_share_is_larger() {
    let class = members();
    let fill = |party| {
        let quota = class.quota(party);
        Vec::from_iter(std::iter::from_fn(|| quota.hold(Pool::LogStreams, 1).ok()))
    };
    let held = [venue(0), Party::Reader(VenueId(0)), venue(9)].map(fill);
    assert_eq!(held.each_ref().map(Vec::len), [128, 64, 48]);
    drop(held);
    assert_eq!(fill(venue(1)).len(), 128);
}

#[test]
fn a_member_is_served_though_others_have_filled_every_pool() {
    use Pool::*;
    for pool in [Requests, BodyBytes, ResponseBytes, WaitingBatches, LogStreams] {
        let (class, size) = (members(), MEMBERS.size_of(pool));
        let _all = class.quota(venue(1)).hold(pool, size).unwrap();
        assert!(class.quota(venue(1)).hold(pool, 1).is_err());

        let _large = class.quota(venue(0)).hold(pool, size / 2).unwrap();
        assert!(class.quota(venue(0)).hold(pool, 1).is_err());
    }
}

#[test]
fn a_venue_can_send_the_largest_request_though_others_leave_bodies_unfinished() {
    const CHUNK_BYTES: usize = 16 << 10;
    let class = members();
    let receive = |number, bytes: usize| {
        let mut body = class.quota(venue(number)).hold(Pool::BodyBytes, 0).ok()?;
        (0..bytes / CHUNK_BYTES).try_for_each(|_| body.grow(CHUNK_BYTES)).ok().map(|()| body)
    };
    let fill = |number| std::iter::from_fn(move || receive(number, CHUNK_BYTES));
    let _unfinished = Vec::from_iter((1..8).flat_map(fill));
    assert!(receive(0, MAX_REQUEST_BYTES).is_some());
    assert!(receive(0, MAX_REQUEST_BYTES + CHUNK_BYTES).is_none());
}

#[tokio::test(start_paused = true)]
async fn each_venue_has_its_own_rate_times_its_share() {
    let done = race(&members(), [0, 1, 9].map(|number| (venue(number), 1 << 20)).into_iter()).await;
    assert_eq!(Vec::from_iter(done.iter().map(|seconds| (seconds / 20.0).round())), [1., 1., 3.]);
}

#[tokio::test(start_paused = true)]
async fn strangers_divide_one_rate_evenly_whatever_the_size_of_their_jobs() {
    let sizes = [(1, 16 << 10), (2, 128 << 10), (3, 512 << 10), (4, 16 << 10)];
    let parties = sizes.into_iter().map(|(number, size)| (stranger(number), size));
    let done = race(&Class::new(STRANGERS, [].into()), parties).await;
    assert!(done.iter().all(|seconds| (5.0..6.5).contains(seconds)), "{done:?}");
}

#[tokio::test(start_paused = true)]
async fn a_thousand_addresses_get_no_more_than_the_ceiling() {
    let parties = (0..1000).map(|number| (stranger(number), STRANGERS.weight_per_s));
    let done: f64 = race(&Class::new(STRANGERS, [].into()), parties).await.iter().sum();
    assert!(done <= 22.0 * f64::from(STRANGERS.ceiling), "{done}");
}

#[tokio::test(start_paused = true)]
async fn handshakes_from_ever_new_addresses_leave_most_of_the_thread_free() {
    let (class, started) = (Class::new(ARRIVALS, [].into()), Instant::now());
    for number in 0..10_000 {
        class.quota(stranger(number)).work(0, || ((), ARRIVAL_WEIGHT)).await;
    }
    assert!(10_000 * ARRIVAL_WEIGHT < weight_of_time(started.elapsed() / 3));
}

#[tokio::test]
async fn a_job_waits_behind_two_at_most_of_a_party_that_has_queued_a_hundred() {
    let (class, order) = (members(), Arc::new(Mutex::new(Vec::new())));
    let job = |number| {
        let (quota, order) = (class.quota(venue(number)), order.clone());
        async move { quota.work(0, move || (order.lock().unwrap().push(number), 0)).await }
    };
    [0; 100].into_iter().chain([1]).map(job).collect::<JoinSet<_>>().join_all().await;
    assert!(order.lock().unwrap()[..3].contains(&1));
}

#[tokio::test(start_paused = true)]
async fn a_venues_job_goes_ahead_of_those_of_thirty_that_keep_the_workers_busy() {
    let (class, mut jobs) = (members(), JoinSet::new());
    let (begin, mut begun) = tokio::sync::mpsc::unbounded_channel();
    for number in 10..40 {
        class.quota(venue(number)).work(usize::MAX, || ((), 1 << 20)).await;
    }
    class.quota(venue(0)).work(usize::MAX, || ((), 64 << 10)).await;
    for number in (10..40).chain([0]) {
        let (quota, begin) = (class.quota(venue(number)), begin.clone());
        let (finish, finished) = std::sync::mpsc::channel::<()>();
        // It lasts until `finish` is dropped.
        let job = move || (begin.send((number, finish)).map(|()| finished.recv()).is_ok(), 0);
        jobs.spawn(async move { quota.work(usize::MAX, job).await });
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let mut running = Vec::new();
    for _ in 0..MEMBERS.workers {
        running.push(begun.recv().await.unwrap());
    }
    // The paused clock moves this far only once every other job has got in line.
    tokio::time::sleep(Duration::from_millis(100)).await;
    running.pop();
    assert_eq!(begun.recv().await.unwrap().0, 0);

    // Callers that hang up in line take no worker with them.
    jobs.shutdown().await;
    drop((running, begun));
    let places = (0..MEMBERS.workers).map(|_| class.for_workers.place(venue(0)));
    futures_util::future::join_all(places).await;
}

#[tokio::test(start_paused = true)]
async fn a_large_venue_is_not_starved_by_thirty_that_have_each_had_less_from_the_workers() {
    let line = Line::new(1);
    line.note(venue(0), 100 << 20);
    let ask = |number| {
        let line = line.clone();
        let mut place = Box::pin(async move { line.place(venue(number)).await });
        assert!(place.as_mut().now_or_never().is_none());
        (number, place)
    };
    let mut running = line.place(venue(1)).await;
    let mut waiting = Vec::from_iter((10..40).chain([0]).map(ask));
    for _ in 0..4 * waiting.len() {
        drop(running);
        let (at, place) = waiting
            .iter_mut()
            .enumerate()
            .find_map(|(at, it)| Some((at, it.1.as_mut().now_or_never()?)))
            .unwrap();
        let number = waiting[at].0;
        if number == 0 {
            return;
        }
        line.note(venue(number), 1 << 20);
        (running, waiting[at]) = (place, ask(number));
    }
    panic!("it has had no worker");
}

#[tokio::test]
async fn a_heavy_job_leaves_the_thread_free_and_is_paid_for_though_its_caller_has_gone() {
    let (class, (finish, finished)) = (members(), std::sync::mpsc::channel());
    let (quota, (begin, begun)) = (class.quota(venue(0)), tokio::sync::oneshot::channel());
    let heavy = move || ((begin.send(()), finished.recv()), usize::MAX >> 8);
    let caller = quota.clone();
    let caller = tokio::spawn(async move { caller.work(usize::MAX, heavy).await });
    begun.await.unwrap();
    class.quota(venue(1)).work(usize::MAX, || ((), 0)).await;

    caller.abort();
    finish.send(()).unwrap();
    let turn = quota.books().tab(venue(0)).turn.clone();
    drop(turn.lock().await);
    assert!(quota.in_debt_until().is_some());
}

#[tokio::test(start_paused = true)]
async fn parties_that_have_gone_are_forgotten() {
    let class = Class::new(STRANGERS, [].into());
    (0..1000).for_each(|number| class.quota(stranger(number)).spend(1 << 30));
    tokio::time::sleep(MAX_DEBT).await;
    class.quota(stranger(0)).spend(1);
    assert_eq!(class.books.lock().unwrap().tabs.len(), 1);
}

/// Together they need half of a thread, and each needs more than 40% divided by their number.
#[tokio::test(start_paused = true)]
async fn a_crowd_that_leaves_the_threads_half_idle_holds_back_neither_itself_nor_a_large_venue() {
    const STEP: Duration = Duration::from_millis(10);
    let class = members();
    let (large, mut crowd) = (class.quota(venue(0)), (10..2010).cycle());
    for step in 0..2000 {
        for small in crowd.by_ref().take(10).map(|number| class.quota(venue(number))) {
            small.spend_time(STEP / 20);
            assert!(small.in_debt_until().is_none());
        }
        large.spend_time(STEP / 100);
        assert!(large.in_debt_until().is_none(), "it is not heard after {:?}", step * STEP);
        assert!(large.jobs_repaid().now_or_never().is_some());
        tokio::time::advance(STEP).await;
    }
}

/// Each step earns a share far less than a nanosecond, which must not be rounded away.
#[tokio::test(start_paused = true)]
async fn the_largest_crowd_is_quiet_again_once_its_burst_is_repaid() {
    let (mut thread, burst) = (Thread::new(), Duration::from_micros(10));
    (1..=u16::MAX).for_each(|number| _ = thread.charge(venue(number), 1, burst));
    assert!(thread.charge(venue(0), 1, QUIET_BURST + burst / 2).is_some());
    for _ in 0..20_000 {
        tokio::time::advance(Duration::from_micros(50)).await;
        thread.charge(venue(0), 1, Duration::ZERO);
    }
    assert!(thread.charge(venue(0), 1, Duration::ZERO).is_none());
}

/// Each flood takes a third of a thread, as for frames that ask nothing.
#[tokio::test(start_paused = true)]
async fn floods_leave_the_quiet_thread_to_a_venue_that_needs_less_than_its_part() {
    const STEP: Duration = Duration::from_millis(1);
    for floods in [1, 3, 30] {
        let class = members();
        let honest = class.quota(venue(0));
        let floods = Vec::from_iter((10..10 + floods).map(|number| class.quota(venue(number))));
        for millis in 0..20_000 {
            floods.iter().for_each(|flood| flood.spend_time(STEP / 3));
            if millis % 100 == 0 {
                honest.spend_time(STEP / 5);
            }
            assert!(honest.is_quiet(), "beside {}, at {millis} ms", floods.len());
            assert!(millis < 20 || !floods.iter().any(Quota::is_quiet));
            tokio::time::advance(STEP).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_is_charged_for_its_time_on_the_thread() {
    let quota = members().quota(venue(0));
    let spin = async {
        let mut spun = Duration::ZERO;
        while spun < 3 * QUIET_BURST {
            spun += time_of(|| (0..100_000).map(std::hint::black_box).max()).1;
        }
    };
    quota.clone().timed(spin).await;
    assert!(!quota.is_quiet());
}

/// Gives a party so many tasks, each of whose `steps` counts for a millisecond and is noted in `taken`.
fn spawn_steps(quota: &Quota, tasks: usize, steps: usize, taken: &Taken) -> JoinSet<()> {
    // It is busy from the start.
    quota.books().tab(quota.party).quiet_at = Instant::now() + MAX_DEBT;
    let task = |_| {
        let (quota, taken, mut ticket) = (quota.clone(), taken.clone(), None);
        async move {
            for _ in 0..steps {
                poll_fn(|context| quota.poll_step(&mut ticket, context)).await;
                quota.spend_time(Duration::from_millis(1));
                taken.lock().unwrap().push(quota.party);
            }
        }
    };
    (0..tasks).map(task).collect()
}

type Taken = Arc<Mutex<Vec<Party>>>;

#[tokio::test(start_paused = true)]
async fn busy_venues_take_turns_by_their_shares_however_many_tasks_they_have() {
    let (class, taken) = (members(), Taken::default());
    let tasks = [(1, 200, 2), (2, 1, 400), (9, 4, 100)]
        .map(|(id, tasks, steps)| spawn_steps(&class.quota(venue(id)), tasks, steps, &taken));
    for tasks in tasks {
        tasks.join_all().await;
    }
    let taken = taken.lock().unwrap();
    for (id, due) in [(1, 100), (2, 100), (9, 300)] {
        let had = taken[..500].iter().filter(|&&party| party == venue(id)).count();
        assert!(had.abs_diff(due) <= 5, "venue {id} had {had} of 500 steps");
    }
}

#[tokio::test(start_paused = true)]
async fn a_venue_that_was_idle_goes_next_but_has_saved_up_no_run_of_turns() {
    let (class, taken) = (members(), Taken::default());
    let _early = spawn_steps(&class.quota(venue(1)), 50, 20, &taken);
    while taken.lock().unwrap().len() < 300 {
        tokio::task::yield_now().await;
    }
    taken.lock().unwrap().clear();
    spawn_steps(&class.quota(venue(2)), 50, 2, &taken).join_all().await;
    let taken = taken.lock().unwrap();
    assert!(taken[..3].contains(&venue(2)));
    assert!(taken.iter().filter(|&&party| party == venue(1)).count() >= 95);
}

#[tokio::test(start_paused = true)]
async fn tasks_that_end_while_they_wait_for_a_turn_hold_up_nobody() {
    let (class, taken) = (members(), Taken::default());
    let evicted = spawn_steps(&class.quota(venue(1)), 100, 100, &taken);
    let stays = spawn_steps(&class.quota(venue(2)), 1, 100, &taken);
    tokio::task::yield_now().await;
    drop(evicted);
    let ended = tokio::time::timeout(Duration::from_secs(1), stays.join_all()).await;
    assert!(ended.is_ok());
}
