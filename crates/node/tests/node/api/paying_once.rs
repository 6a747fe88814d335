//! Several machines have one key, and journals that are lost, copied or rolled back. Each id is paid
//! once, and no answer is false.

use std::fs;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_client::*;
use tidewater_types::api::{Answer, Progress, Reply, ReplyEncoder};
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

const HOUR: Duration = Duration::from_secs(3600);

/// A program with the key of venue 0.
struct Machine {
    venue: Venue,
    crash: Arc<Crash>,
}

/// While it has a list, it notes what is signed, and ends the call just before anything is sent.
#[derive(Default)]
struct Crash(Mutex<Option<Vec<Batch>>>);

impl Observer for Crash {
    fn observe(&self, observation: Observation<'_>) {
        let is_due = self.0.lock().unwrap().is_some();
        match observation {
            Observation::Signed(all) if is_due => *self.0.lock().unwrap() = Some(all.into()),
            Observation::Sent { .. } if is_due => resume_unwind(Box::new(())),
            _ => {}
        }
    }
}

/// Whether a validator's answer has been found false.
#[derive(Default)]
struct Refused(Mutex<bool>);

impl Observer for Refused {
    fn observe(&self, observation: Observation<'_>) {
        *self.0.lock().unwrap() |=
            matches!(observation, Observation::Answered { verdict: Err(_), .. });
    }
}

impl Machine {
    async fn start(network: &Network, journal: &str) -> Self {
        Self::signing_for(network, journal, None).await
    }

    async fn signing_for(network: &Network, journal: &str, valid_for: Option<Duration>) -> Self {
        let (crash, path) = (Arc::<Crash>::default(), network.folder().join(journal));
        let options = Options { valid_for, observer: Some(crash.clone()), ..Options::default() };
        let client = network.client_with(options).await;
        Self { venue: Venue::open(client, VenueId(0), venue_key(0), &path).unwrap(), crash }
    }

    async fn settle(&self, id: u64, cycle: Cycle) -> Result<Vec<Settled>, Error> {
        timeout(PATIENCE, self.venue.settle(id, cycle)).await.unwrap()
    }

    /// The results of a cycle that is paid wholly.
    async fn pay(&self, id: u64, cycle: Cycle) -> Vec<BatchResult> {
        let settled = self.settle(id, cycle).await.unwrap();
        settled.iter().map(|one| one.receipt().unwrap().result.clone()).collect()
    }

    /// Signs and records a cycle, and crashes. The batches are in a liar's hands.
    async fn begin(&self, id: u64, cycle: Cycle) -> Vec<Batch> {
        *self.crash.0.lock().unwrap() = Some(Vec::new());
        assert!(AssertUnwindSafe(self.venue.settle(id, cycle)).catch_unwind().await.is_err());
        assert_eq!(self.venue.stage(id).await, Stage::Unfinished);
        self.crash.0.lock().unwrap().take().unwrap()
    }

    async fn paid(&self) -> u64 {
        self.venue.client().account(AccountId(1)).await.unwrap().value.unwrap().balance - BALANCE
    }
}

fn payment(amount: i64) -> Cycle {
    Cycle::new(vec![pay(0, 1, amount)])
}

/// One batch for each amount. They may commit in any order.
fn batches(amounts: &[i64]) -> Cycle {
    let batch = |&amount| [vec![pay(0, 1, amount)], vec![Transaction::Noop {}; 1023]].concat();
    Cycle { ordered: false, ..Cycle::new(amounts.iter().flat_map(batch).collect()) }
}

/// Sends batches that were kept back, and says whether they all committed.
async fn release(network: &Network, kept: &[Batch]) -> bool {
    let replies = network.submit(0, kept, WAIT).await;
    replies.iter().all(|reply| matches!(reply, Reply::Final(Answer::Committed(_))))
}

fn copy(network: &Network, from: &str, to: &str) {
    fs::copy(network.folder().join(from), network.folder().join(to)).unwrap();
}

#[tokio::test]
async fn a_disk_is_rolled_back_and_an_id_is_repeated_at_once() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "journal").await;
    machine.pay(1, payment(1)).await;
    copy(&network, "journal", "snapshot");
    machine.begin(2, payment(10)).await;
    let kept = machine.begin(3, payment(100)).await;
    drop(machine);
    copy(&network, "snapshot", "journal");

    let machine = Machine::start(&network, "journal").await;
    machine.pay(3, payment(100)).await;
    release(&network, &kept).await;
    assert_eq!(machine.paid().await, 101);
}

#[tokio::test]
async fn a_machine_is_restored_with_its_memory_after_everything_has_committed() {
    let network = Network::start().await;
    let restored = Machine::start(&network, "journal").await;
    restored.pay(1, payment(1)).await;
    copy(&network, "journal", "future");
    let future = Machine::start(&network, "future").await;
    let paid = [future.pay(2, payment(10)).await, future.pay(3, payment(100)).await];

    let due = [(4, 500), (2, 10), (3, 100)].map(|(id, amount)| restored.pay(id, payment(amount)));
    assert_eq!(join_all(due).await[1..], paid);
    assert_eq!(restored.paid().await, 611);
}

#[tokio::test]
async fn a_journal_is_lost_during_its_first_cycles() {
    let network = Network::start().await;
    let lost = Machine::start(&network, "lost").await;
    lost.begin(1, payment(10)).await;
    let kept = lost.begin(2, payment(100)).await;

    let machine = Machine::start(&network, "new").await;
    machine.pay(2, payment(100)).await;
    release(&network, &kept).await;
    assert_eq!(machine.paid().await, 100);
}

#[tokio::test]
async fn a_standby_takes_over_from_a_machine_that_is_not_dead_and_hands_back() {
    let network = Network::start().await;
    let first = Machine::start(&network, "first").await;
    let standby = Machine::start(&network, "standby").await;
    assert_eq!(first.pay(1, payment(1)).await, standby.pay(1, payment(1)).await);
    first.begin(2, payment(10)).await;
    let kept = first.begin(3, payment(100)).await;
    let paid = standby.pay(3, payment(100)).await;
    release(&network, &kept).await;
    assert_eq!(standby.paid().await, 101);

    let later = standby.pay(4, payment(200)).await;
    assert_eq!([first.pay(3, payment(100)).await, first.pay(4, payment(200)).await], [paid, later]);
    assert_eq!(first.pay(2, payment(10)).await, standby.pay(2, payment(10)).await);
    assert_eq!(first.paid().await, 311);
}

#[tokio::test]
async fn a_venue_goes_over_to_its_standby_and_back_while_the_chain_is_stalled() {
    let mut network = Network::start().await;
    let first = Machine::start(&network, "first").await;
    first.pay(1, payment(1)).await;
    copy(&network, "first", "standby");
    let standby = Machine::start(&network, "standby").await;
    (0..2).for_each(|validator| network.stop(validator));
    for (machine, id, amount) in
        [(&standby, 2, 200), (&standby, 3, 10), (&first, 4, 200), (&first, 3, 10)]
    {
        let settling = machine.venue.settle(id, payment(amount));
        assert!(timeout(Duration::from_secs(1), settling).await.is_err());
    }
    (0..2).for_each(|validator| network.restart(validator));
    for (id, amount) in [(2, 200), (3, 10), (4, 200)] {
        assert_eq!(first.pay(id, payment(amount)).await, standby.pay(id, payment(amount)).await);
    }
    assert_eq!(first.paid().await, 411);
}

#[tokio::test]
async fn two_journals_do_not_both_get_the_receipt_of_one_draft() {
    let network = Network::start().await;
    let path = network.folder().join("drafter");
    let drafter = Venue::open(network.client().await, VenueId(1), venue_key(1), &path).unwrap();
    let (trade, life) = (vec![pay(10, 1, 100).into()], Duration::from_secs(600));
    let draft = [drafter.draft(9, trade, &[(VenueId(0), 0)], life).await.unwrap()];
    let consent = Consent { longest: life, ..Consent::DEFAULT };

    let first = Machine::start(&network, "first").await;
    let standby = Machine::start(&network, "standby").await.venue;
    let signed = [first.venue.cosign(0, &draft[0], consent).await.unwrap()];
    assert_eq!(standby.cosign(1, &draft[0], consent).await.unwrap_err().code(), "bad_draft");
    assert!(first.venue.conclude(0, &[]).await.unwrap().receipt().is_some());
    assert_eq!(standby.conclude(1, &signed).await.unwrap_err().code(), "bad_draft");

    // A refusal must not pass for "unpaid", though this journal has never seen the id.
    let other = vec![pay(10, 1, 100).into()];
    let other = [drafter.draft(10, other, &[(VenueId(0), 2)], life).await.unwrap()];
    assert_eq!(standby.cosign(0, &other[0], consent).await.unwrap_err().code(), "id_in_use");
    assert_eq!(standby.conclude(0, &other).await.unwrap_err().code(), "id_in_use");
    assert_eq!(first.paid().await, 100);
}

#[tokio::test]
async fn a_slow_clock_and_a_liars_old_proof_neither_pay_an_id_twice_nor_date_a_signing() {
    let network = Network::start().await;
    network.set_manner(0, Manner::Repeats(None));
    let expired = BatchTerms { deadline: Some(Timestamp(0).into()), ..network.terms(0) };
    let old = network.submit(0, &[network.sign(expired, &[Transaction::Noop {}])], WAIT).await;
    assert!(matches!(old[..], [Reply::Final(Answer::Expired(_))]));
    let machine = Machine::start(&network, "lost").await;
    let paid = machine.pay(1, payment(100)).await;

    // The liar is the only validator that takes a batch, until it has given its old proof.
    (1..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    let refused = Arc::new(Refused::default());
    let observer = Some(refused.clone() as _);
    let options =
        Options { clock_lag: 24 * HOUR, valid_for: Some(HOUR), observer, ..Options::default() };
    let (client, path) = (network.client_with(options).await, network.folder().join("new"));
    let present = client.latest_header().await.unwrap().header.timestamp;
    let slow = Venue::open(client, VenueId(0), venue_key(0), &path).unwrap();
    let (settled, ()) = tokio::join!(timeout(PATIENCE, slow.settle(2, payment(10))), async {
        eventually(async || *refused.0.lock().unwrap()).await;
        (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));
    });
    assert!(settled.unwrap().unwrap()[0].batch.terms().expires_after().ms >= present + 3_600_000);
    assert_eq!(slow.settle(1, payment(100)).await.unwrap()[0].receipt().unwrap().result, paid[0]);
    assert_eq!(machine.paid().await, 110);
}

#[tokio::test]
async fn an_ordered_cycle_that_has_expired_is_finished_behind_another_machines_batch() {
    let network = Network::start().await;
    let ordered = || Cycle { ordered: true, ..batches(&[1, 10, 100]) };
    let slow = Machine::signing_for(&network, "slow", Some(Duration::ZERO)).await;
    slow.begin(1, ordered()).await;
    drop(slow);
    let kept = Machine::start(&network, "other").await.begin(1, ordered()).await;
    assert!(release(&network, &kept[..1]).await);

    let machine = Machine::start(&network, "slow").await;
    let paid = machine.pay(1, ordered()).await;
    assert_eq!(paid[0].batch, kept[0].digest());
    assert!(paid.is_sorted_by_key(|result| result.first_position));
    release(&network, &kept).await;
    assert_eq!(machine.paid().await, 111);
}

#[tokio::test]
async fn machines_that_settle_the_same_cycles_at_once_get_the_same_receipts() {
    let network = Network::start().await;
    let machines = join_all(["a", "b", "c"].map(|name| Machine::start(&network, name))).await;
    let cycle = |id| Cycle { ordered: id % 2 == 0, ..batches(&[1, 2, 4]) };
    let day = async |machine: &Machine| join_all((0..6).map(|id| machine.pay(id, cycle(id)))).await;
    let days = join_all(machines.iter().map(day)).await;
    assert!(days.iter().all(|day| *day == days[0]));
    assert_eq!(machines[0].paid().await, 42);
}

#[tokio::test]
async fn another_cycle_is_never_mixed_with_one_that_is_partly_paid() {
    let network = Network::start().await;
    let first = Machine::start(&network, "first").await;
    let kept = first.begin(1, batches(&[1, 10, 100])).await;
    assert_eq!(first.settle(1, payment(5)).await.unwrap_err().code(), "id_in_use");
    assert!(release(&network, &kept[..1]).await);
    assert_eq!(first.paid().await, 1);

    // Its second batch has nonces that are unused, and would not expire for an hour.
    let other = Machine::start(&network, "other").await;
    for machine in [&first, &other] {
        assert_eq!(machine.settle(1, batches(&[1, 20])).await.unwrap_err().code(), "id_reused");
    }
    assert_eq!((first.venue.unfinished().await, other.venue.unfinished().await), (vec![1], vec![]));
    assert_eq!(first.venue.resume(1).await.unwrap().len(), 3);
    assert_eq!(first.paid().await, 111);
}

#[tokio::test]
async fn an_old_journal_does_not_refuse_the_very_cycle_that_was_paid() {
    let network = Network::start().await;
    let old = Machine::start(&network, "old").await;
    old.begin(1, payment(5)).await;
    let paid = Machine::start(&network, "new").await.pay(1, payment(7)).await;
    assert_eq!(old.paid().await, 7);
    assert_eq!(old.pay(1, payment(7)).await, paid);
    assert_eq!(old.settle(1, payment(5)).await.unwrap_err().code(), "id_reused");
    assert_eq!(old.paid().await, 7);
}

#[tokio::test]
async fn a_withdrawal_fills_the_holes_of_a_cycle_and_what_was_paid_keeps_its_receipt() {
    let network = Network::start().await;
    let first = Machine::start(&network, "first").await;
    let kept = first.begin(1, batches(&[1, 10, 100])).await;
    assert!(release(&network, &kept[1..2]).await);

    let other = Machine::start(&network, "other").await;
    let paid = other.venue.withdraw(1).await.unwrap();
    assert_eq!(Vec::from_iter(paid.iter().map(|one| &one.batch)), [&kept[1]]);
    for machine in [&first, &first, &other] {
        let settled = machine.settle(1, batches(&[1, 10, 100])).await.unwrap();
        let [Answer::Superseded(_), Answer::Committed(_), Answer::Superseded(_)] =
            Vec::from_iter(settled.into_iter().map(|one| one.answer))[..]
        else {
            panic!("only the second batch was paid")
        };
    }
    assert_eq!(first.venue.withdraw(1).await.unwrap().len(), 1);
    assert_eq!(first.paid().await, 10);
    let used = first.venue.client().used_nonces(VenueId(0)).await.unwrap().value;
    assert!(used.runs().eq([Nonce::all_of(1)]), "{used:?}");
}

/// Among 150 it is enough that the archive is one of the last 49 to answer.
#[tokio::test]
async fn a_receipt_that_only_the_farthest_validator_holds_is_waited_for() {
    let network = Network::start().await;
    let paid = Machine::start(&network, "first").await.pay(1, payment(1)).await;
    let mut not_held = Vec::new();
    ReplyEncoder::default().put(0, Reply::NotFinal(Progress::NotHeld), &mut not_held);
    let not_held = Manner::Repeats(Some(not_held.leak()));
    (0..3).for_each(|validator| network.set_manner(validator, not_held));

    let delays = [0, 0, 0, 50].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("other"));
    let venue = venue.unwrap();
    let settled = timeout(PATIENCE, venue.settle(1, payment(1))).await.unwrap().unwrap();
    assert_eq!(settled[0].receipt().unwrap().result, paid[0]);
}

/// It is the nearest, so it is asked first, and the others have all said no before it answers.
#[tokio::test]
async fn a_slow_archive_is_waited_for_by_a_lookup_and_for_another_signings_batch() {
    let network = Network::start().await;
    let paid = Machine::start(&network, "first").await.pay(1, payment(1)).await;
    network.set_manner(0, Manner::Rummages(Duration::from_secs(4)));
    (1..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Pruned));

    let open = async |journal: &str| {
        let delays = [0, 30, 30, 30].map(Duration::from_millis).into();
        let client = network.client_with(Options { delays, ..Options::default() }).await;
        Venue::open(client, VenueId(0), venue_key(0), &network.folder().join(journal)).unwrap()
    };
    let told = [open("a").await.withdraw(1).await, open("b").await.settle(1, payment(1)).await];
    let told = told.map(|told| told.map(|all| all[0].receipt().unwrap().result.clone()));
    assert_eq!(told.map(|told| told.map_err(|it| it.code())), [0; 2].map(|_| Ok(paid[0].clone())));
}

#[tokio::test]
async fn an_archive_that_is_busy_for_a_moment_is_asked_again() {
    let network = Network::start().await;
    let paid = Machine::start(&network, "first").await.pay(1, payment(1)).await;
    let mut not_held = Vec::new();
    ReplyEncoder::default().put(0, Reply::NotFinal(Progress::NotHeld), &mut not_held);
    let not_held = Manner::Repeats(Some(not_held.leak()));
    (1..VALIDATORS).for_each(|validator| network.set_manner(validator, not_held));
    network.set_manner(0, Manner::BusyFor(2));
    assert_eq!(Machine::start(&network, "other").await.pay(1, payment(1)).await, paid);
}

#[tokio::test]
async fn an_archives_receipt_is_not_thrown_away_because_the_rest_of_its_cycle_is_slow() {
    let network = Network::start().await;
    let kept = Machine::start(&network, "first").await.begin(1, batches(&[1, 10])).await;
    let [Reply::Final(Answer::Committed(receipt))] = &network.submit(0, &kept[..1], WAIT).await[..]
    else {
        panic!("the first batch is paid")
    };
    let says = |reply| {
        let mut bytes = Vec::new();
        ReplyEncoder::default().put(0, reply, &mut bytes);
        Manner::OnceThenBusy(bytes.leak())
    };
    network.set_manner(0, says(Reply::Final(Answer::Superseded(receipt.clone()))));
    (1..VALIDATORS).for_each(|it| network.set_manner(it, says(Reply::NotFinal(Progress::NotHeld))));

    let delays = [50, 0, 0, 0].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("other"));
    let venue = venue.unwrap();
    let relent = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        (0..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Honest));
    };
    let (settled, ()) = tokio::join!(timeout(PATIENCE, venue.settle(1, batches(&[1, 10]))), relent);
    assert_eq!(settled.unwrap().unwrap().iter().filter_map(Settled::receipt).count(), 2);
}

/// Any venue can make a height large, and copies of it that are fetched at once slow each other.
#[tokio::test]
async fn another_signings_batch_is_found_in_a_height_that_takes_seconds_to_fetch() {
    let network = Network::start().await;
    let paid = Machine::start(&network, "first").await.pay(1, payment(1)).await;
    (0..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Narrow));

    let options = Options { read_timeout: Duration::from_secs(4), ..Options::default() };
    let (client, path) = (network.client_with(options).await, network.folder().join("other"));
    let venue = Venue::open(client, VenueId(0), venue_key(0), &path).unwrap();
    let settled = timeout(PATIENCE, venue.settle(1, payment(1))).await.unwrap().unwrap();
    assert_eq!(settled[0].receipt().unwrap().result, paid[0]);
}

#[tokio::test]
async fn an_archives_height_is_fetched_alone_if_its_copies_have_crowded_each_other() {
    let network = Network::start().await;
    let paid = Machine::start(&network, "first").await.pay(1, payment(1)).await;
    network.set_manner(0, Manner::Crowded(0));
    (1..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Pruned));
    assert_eq!(Machine::start(&network, "other").await.pay(1, payment(1)).await, paid);
}

/// A full height takes that long at 17 Mbit/s.
#[tokio::test]
async fn a_height_that_takes_eight_seconds_is_read_even_from_the_only_archive() {
    let network = Network::start().await;
    let paid = Machine::start(&network, "first").await.pay(1, payment(1)).await;
    network.set_manner(0, Manner::Heavy);
    (1..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Pruned));
    let other = Machine::start(&network, "other").await;
    let mut log = network.client().await.log(LogStart::Height(Height(1)));
    let (told, read) = tokio::join!(other.settle(1, payment(1)), timeout(PATIENCE, log.next()));
    let told = told.map(|all| all[0].receipt().unwrap().result.clone()).map_err(|it| it.code());
    let read = read.unwrap().map(|record| record.height()).map_err(|it| it.code());
    assert_eq!((told, read), (Ok(paid[0].clone()), Ok(Height(1))));
}

#[tokio::test]
async fn a_liar_that_stalls_only_once_cannot_keep_a_reader_of_a_pruned_height_waiting() {
    let network = Network::start().await;
    Machine::start(&network, "first").await.pay(1, payment(1)).await;
    network.set_manner(0, Manner::Heavy);
    (1..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Pruned));
    let mut log = network.client().await.log(LogStart::Height(Height(1)));
    let relents = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        network.set_manner(0, Manner::Pruned);
    };
    let (read, ()) = tokio::join!(timeout(PATIENCE, log.next()), relents);
    // On a busy machine the height may have come just before the timer was looked at.
    assert!(matches!(read, Ok(Err(Error::NotHeld) | Ok(_))), "it never ended");
}

/// As does one that selects between the log and a timer.
#[tokio::test]
async fn a_reader_that_keeps_dropping_its_wait_still_leaves_a_silent_liar() {
    let network = Network::start().await;
    network.set_manner(0, Manner::Rummages(HOUR));
    let delays = [0, 150, 150, 150].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    Machine::start(&network, "first").await.pay(1, payment(1)).await;
    let mut log = client.log(LogStart::Height(Height(1)));
    let read = async { while timeout(Duration::from_secs(3), log.next()).await.is_err() {} };
    timeout(PATIENCE, read).await.expect("the log never got past the liar");
}

/// As one does that has `Log::next` in a `select!` beside something busy.
#[tokio::test]
async fn a_reader_that_drops_its_wait_within_each_round_trip_still_gets_the_log() {
    let network = Network::start().await;
    let delays = [100; 4].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    let mut log = client.log(LogStart::Height(Height(1)));
    let read = async { while timeout(Duration::from_millis(20), log.next()).await.is_err() {} };
    timeout(PATIENCE, read).await.expect("each request was dropped before its response");
}

/// The liar has 14, 21 and 35 s.
#[tokio::test]
async fn a_reader_that_keeps_dropping_its_wait_is_still_told_that_a_height_is_pruned() {
    let network = Network::start().await;
    network.set_manner(0, Manner::Stalls);
    (1..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Pruned));
    let mut log = network.client().await.log(LogStart::Height(Height(1)));
    let read = async {
        loop {
            if let Ok(read) = timeout(Duration::from_secs(3), log.next()).await {
                return read;
            }
        }
    };
    assert!(matches!(timeout(3 * PATIENCE, read).await, Ok(Err(Error::NotHeld))), "it never ended");
}

/// Among 150 there could be 49 in the way, at every try.
#[tokio::test]
async fn a_reader_that_tries_again_need_not_wait_for_each_near_liar_in_turn() {
    let network = Network::start().await;
    network.set_manner(0, Manner::Pruned);
    network.set_manner(1, Manner::Rummages(HOUR));
    eventually(async || {
        // A new one each time. On a busy machine one may rank the liar first, and no try lasts long enough to change that.
        let delays = [0, 30, 150, 150].map(Duration::from_millis).into();
        let client = network.client_with(Options { delays, ..Options::default() }).await;
        let mut log = client.log(LogStart::Height(Height(1)));
        matches!(timeout(Duration::from_secs(3), log.next()).await, Ok(Ok(_)))
    })
    .await;
}

/// Near liars can make each read as slow as this, and a net takes many.
#[tokio::test]
async fn a_drafts_life_starts_after_its_accounts_have_been_read() {
    let (network, life) = (Network::start().await, Draft::USUAL_LIFE);
    let venue = Machine::start(&network, "only").await.venue;
    let before = venue.client().latest_header().await.unwrap().header.timestamp;
    let slow = Manner::Dawdles(Duration::from_secs(3));
    (0..VALIDATORS).for_each(|validator| network.set_manner(validator, slow));
    let net = (0..20).map(|pair| pay(2 * pair, 2 * pair + 1, 1).into()).collect();
    let draft = venue.draft(1, net, &[(VenueId(1), 1)], life).await.unwrap();
    assert_eq!(draft.accounts(&network.chain).unwrap().len(), 20);
    assert_eq!(draft.life(&network.chain).unwrap(), Some(life));
    let gained = Duration::from_millis(draft.batch().terms().expires_after().ms.since(before));
    assert!(gained > life + Duration::from_secs(3), "the reads took 15 s of its life");
}

#[tokio::test]
async fn validators_that_have_yet_to_reach_a_height_are_not_taken_to_have_pruned_it() {
    let network = Network::start_with(|config| config.timers = [("api_read_ms", 500)].into()).await;
    let machine = Machine::start(&network, "first").await;
    assert!(release(&network, &machine.begin(1, batches(&[1, 10])).await[1..]).await);
    (0..VALIDATORS).for_each(|validator| network.set_manner(validator, Manner::Behind));

    let options = Options { read_timeout: Duration::from_secs(5), ..Options::default() };
    let (client, path) = (network.client_with(options).await, network.folder().join("other"));
    let venue = Venue::open(client, VenueId(0), venue_key(0), &path).unwrap();
    // The id must be seen to be used, or this would only draft.
    eventually(async || {
        let told = venue.draft(1, vec![pay(0, 1, 1).into()], &[(VenueId(1), 1)], HOUR).await;
        told.inspect_err(|error| assert_eq!(error.code(), "unanswered")).is_err()
    })
    .await;
}

#[tokio::test]
async fn an_empty_cycle_is_not_paid_by_a_withdrawal_of_its_id() {
    let network = Network::start().await;
    let first = Machine::start(&network, "first").await;
    assert!(first.venue.withdraw(1).await.unwrap().is_empty());
    for machine in [first, Machine::start(&network, "other").await] {
        let settled = machine.settle(1, Cycle::default()).await.unwrap();
        assert!(matches!(settled[0].answer, Answer::Superseded(_)));
    }
}

#[tokio::test]
async fn a_trade_is_concluded_with_no_draft_if_the_journal_knows_what_took_its_id() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "journal").await;
    machine.venue.withdraw(1).await.unwrap();
    machine.pay(2, payment(1)).await;
    assert!(matches!(machine.venue.conclude(1, &[]).await.unwrap().answer, Answer::Superseded(_)));
    assert_eq!(machine.venue.conclude(2, &[]).await.unwrap_err().code(), "id_reused");
    assert_eq!(machine.venue.conclude(3, &[]).await.unwrap_err().code(), "unknown_id");
}

#[tokio::test]
async fn an_ordered_batch_behind_one_that_was_cancelled_by_hand_expires_and_stays_unfinished() {
    let network = Network::start().await;
    assert!(release(&network, &[network.sign(network.terms(0), &[Transaction::Noop {}])]).await);
    // Longer than a leaf may be full, which this one is not.
    let machine = Machine::signing_for(&network, "journal", Some(Duration::from_secs(8))).await;
    let settled = machine.settle(0, Cycle { ordered: true, ..batches(&[1, 10]) }).await.unwrap();
    assert!(matches!(settled[0].answer, Answer::Superseded(_)));
    assert!(matches!(settled[1].answer, Answer::Expired(_)));
    drop(machine);
    let machine = Machine::start(&network, "journal").await;
    let lasting = machine.settle(0, Cycle { ordered: true, ..batches(&[1, 10]) }).await;
    assert_eq!(lasting.unwrap_err().code(), "stranded");
    assert_eq!(machine.venue.unfinished().await, [0]);
    assert!(machine.venue.withdraw(0).await.unwrap().is_empty());
    assert_eq!((machine.venue.unfinished().await, machine.paid().await), (vec![], 0));
}

/// Ends every tenth id, until the leaf has no room for another run.
async fn fill_leaf(network: &Network) {
    let part = Part { cycle: Digest([0; 32]), spare: (1 << 20) - 1, numbers: Vec::new() };
    let close = |run: u64| {
        let (terms, noop) = (network.terms((10 * run) << 20), [Transaction::Noop {}]);
        Batch::of_cycle(&network.chain, &venue_key(0), terms, Some(part.clone()), &[], &noop)
    };
    let runs = (0..protocol::MAX_NONCE_RUNS as u64).map(|run| close(run).unwrap());
    for some in Vec::from_iter(runs).chunks(256) {
        eventually(async || release(network, some).await).await;
    }
}

#[tokio::test]
async fn the_nearest_validators_old_leaf_does_not_hide_a_full_one() {
    let network = Network::start().await;
    let liar = network.client_with(Options::default()).await.validator(ValidatorId(0));
    eventually(async || liar.used_nonces(VenueId(0)).await.is_ok()).await;
    network.set_manner(0, Manner::Stale(None));
    liar.used_nonces(VenueId(0)).await.unwrap();
    fill_leaf(&network).await;

    let delays = [0, 60, 60, 60].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() });
    let path = network.folder().join("journal");
    let venue = Venue::open(client.await, VenueId(0), venue_key(0), &path).unwrap();
    let told = timeout(PATIENCE, venue.settle(5, payment(1))).await.expect("it is stuck");
    assert_eq!(told.unwrap_err().code(), "too_many_runs");
}

#[tokio::test]
async fn a_venue_with_too_many_gaps_is_told_so_and_can_close_one() {
    let network = Network::start().await;
    fill_leaf(&network).await;
    let machine = Machine::start(&network, "journal").await;
    assert_eq!(machine.settle(5, payment(1)).await.unwrap_err().code(), "too_many_runs");
    assert_eq!(machine.venue.withdraw(15).await.unwrap_err().code(), "too_many_runs");

    machine.venue.close(21..=29).await.unwrap();
    machine.pay(5, payment(1)).await;
    assert_eq!(machine.paid().await, 1);
}

#[tokio::test]
async fn an_abandoned_cycle_stays_payable_until_it_is_withdrawn() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "crashed").await;
    let kept = [machine.begin(1, payment(1)).await, machine.begin(2, payment(10)).await];
    assert!(machine.venue.withdraw(2).await.unwrap().is_empty());
    assert!(release(&network, &kept[0]).await && !release(&network, &kept[1]).await);
    assert_eq!(machine.paid().await, 1);
}

#[tokio::test]
async fn a_deadline_ends_its_call_and_only_another_call_pays() {
    let network = Network::start().await;
    let hasty = Machine::signing_for(&network, "journal", Some(Duration::ZERO)).await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Busy));
    let (settled, ()) = tokio::join!(hasty.settle(1, payment(1)), async {
        eventually(async || hasty.venue.stage(1).await == Stage::Unfinished).await;
        hasty.venue.client().latest_header().await.unwrap();
        (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));
    });
    assert!(matches!(settled.unwrap()[0].answer, Answer::Expired(_)));
    assert_eq!((hasty.venue.unfinished().await, hasty.paid().await), (vec![1], 0));
    drop(hasty);
    let patient = Machine::start(&network, "journal").await;
    patient.pay(1, payment(1)).await;
    assert_eq!(patient.paid().await, 1);
}

#[tokio::test]
async fn a_lifetime_that_ends_before_the_cut_off_leaves_the_id_open() {
    let network = Network::start().await;
    let not_after = Some(tidewater_node::wall_clock() + 3_600_000);
    let cycle = Cycle { not_after, ..payment(1) };
    let hasty = Machine::signing_for(&network, "hasty", Some(Duration::ZERO)).await;
    let settled = hasty.settle(1, cycle.clone()).await.unwrap();
    assert!(matches!(settled[0].answer, Answer::Expired(_)));
    Machine::start(&network, "patient").await.pay(1, cycle).await;
}

#[tokio::test]
async fn a_cycle_that_is_resumed_after_its_cut_off_is_withdrawn() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "journal").await;
    machine.begin(1, Cycle { not_after: Some(Timestamp(1)), ..payment(1) }).await;
    assert_eq!(machine.venue.resume(1).await.unwrap_err().code(), "too_late");
    assert!(machine.venue.paid(1).await.unwrap().is_withdrawn);
}

#[tokio::test]
async fn a_batch_of_one_noop_is_not_taken_for_a_withdrawal() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "journal").await;
    let mut net = Net::default();
    net.push(&pay(0, 1, 1).into()).unwrap();
    let cycle = Cycle::new(vec![Transaction::Noop {}, net.into()]);
    let kept = machine.begin(1, cycle.clone()).await;
    for (count, is_final) in [(1, false), (2, true)] {
        assert!(release(&network, &kept[..count]).await);
        let paid = machine.venue.paid(1).await.unwrap();
        assert_eq!(
            (paid.batches.len(), paid.is_final, paid.is_withdrawn),
            (count, is_final, false)
        );
    }
}

#[tokio::test]
async fn what_is_left_to_pay_needs_no_references_and_counts_equal_lines() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "journal").await;
    let lines = |amounts: &[i64]| Cycle::new(amounts.iter().map(|&it| pay(0, 1, it)).collect());
    let most = BALANCE as i64 * 2 / 3;
    machine.pay(1, lines(&[1, most, 2, most, 1])).await;
    let netted = |amounts: &[i64]| Cycle::netting(&lines(amounts).transactions).unwrap();
    for (cycle, rest) in [
        (lines(&[1, most, 2, most, 1]), lines(&[most])),
        (lines(&[2, 1, 3, 1, most, 1]), lines(&[3, 1])),
        (netted(&[2, 3, 2]), netted(&[3, 2])),
    ] {
        let left = machine.venue.unpaid(1, &cycle.transactions).await.unwrap();
        assert_eq!(left, Some(rest.transactions));
    }
}

#[tokio::test]
async fn ids_that_are_closed_are_no_longer_unfinished() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "journal").await;
    for id in [2, 9] {
        machine.begin(id, payment(1)).await;
    }
    machine.venue.close(1..=3).await.unwrap();
    assert_eq!(machine.venue.unfinished().await, [9]);
}

#[tokio::test]
async fn a_grant_that_has_expired_is_not_called_withdrawn() {
    let network = Network::start().await;
    let hasty = Machine::signing_for(&network, "hasty", Some(Duration::ZERO)).await;
    let granted = hasty.venue.grant_capped([1, 2], AccountId(0), VenueId(1), 5).await;
    assert_eq!(granted.unwrap_err().code(), "expired");
}

#[tokio::test]
async fn one_ids_receipts_are_no_progress_for_another() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "journal").await;
    let watched = [1, 2].map(|id| machine.venue.progress(id));
    machine.pay(1, payment(1)).await;
    assert_eq!(watched.map(|it| it.fetched_at().is_some()), [true, false]);
}

#[tokio::test]
async fn the_first_of_very_many_cycles_is_answered_before_most_are_begun() {
    let network = Network::start().await;
    let venue = Machine::start(&network, "journal").await.venue;
    let mut calls = FuturesUnordered::from_iter((0..20_000).map(|id| venue.settle(id, payment(1))));
    calls.next().await.unwrap().unwrap();
    drop(calls);
    assert!(venue.unfinished().await.len() < 2000);
}

#[tokio::test]
async fn another_cycle_with_a_past_cut_off_leaves_a_half_paid_one_alone() {
    let network = Network::start().await;
    let (first, second) =
        (Machine::start(&network, "a").await, Machine::start(&network, "b").await);
    let late = |amounts| Cycle { not_after: Some(Timestamp(1)), ..batches(amounts) };
    for (id, paid, other) in [(1, 0, &[7, 8][..]), (2, 1, &[7, 8]), (3, 1, &[7])] {
        assert!(release(&network, &first.begin(id, batches(&[1, 2])).await[paid..=paid]).await);
        for machine in [&first, &second] {
            assert_eq!(machine.settle(id, late(other)).await.unwrap_err().code(), "id_reused");
        }
        assert!(!first.venue.paid(id).await.unwrap().is_final);
        // Its journal has the other cycle's cut-off.
        second.pay(id, batches(&[1, 2])).await;
    }
    assert!(release(&network, &first.begin(4, batches(&[1, 2])).await[..1]).await);
    second.begin(4, late(&[7])).await;
    second.pay(4, batches(&[1, 2])).await;
    assert_eq!(first.paid().await, 12);
}

/// Lets another machine's batch commit between a cycle's expiry and its withdrawal.
struct Overtaker(Mutex<Option<(tokio::sync::oneshot::Sender<()>, std::sync::mpsc::Receiver<()>)>>);

impl Observer for Overtaker {
    fn observe(&self, observation: Observation<'_>) {
        if matches!(observation, Observation::Answered { .. })
            && let Some((expired, overtaken)) = self.0.lock().unwrap().take()
        {
            expired.send(()).unwrap();
            tokio::task::block_in_place(|| overtaken.recv().unwrap());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_cycle_does_not_withdraw_another_that_has_just_begun_under_its_id() {
    let network = Network::start().await;
    let first = Machine::start(&network, "a").await;
    let kept = first.begin(1, batches(&[1, 2])).await;
    let ((expired, expiry), (go_on, overtaken)) =
        (tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
    let observer = Arc::new(Overtaker(Some((expired, overtaken)).into()));
    let client = network.client_with(Options { observer: Some(observer), ..Options::default() });
    let second = Venue::open(client.await, VenueId(0), venue_key(0), &network.folder().join("b"));
    let late = Cycle { not_after: Some(Timestamp(1)), ..payment(7) };
    let late = tokio::spawn(async move { second.unwrap().settle(1, late).await });
    expiry.await.unwrap();
    assert!(release(&network, &kept[..1]).await);
    assert_eq!(first.paid().await, 1);
    go_on.send(()).unwrap();
    assert_eq!(late.await.unwrap().unwrap_err().code(), "id_reused");
    first.pay(1, batches(&[1, 2])).await;
}

#[tokio::test]
async fn a_cycle_that_has_partly_expired_keeps_the_receipts_that_it_was_given() {
    let network = Network::start().await;
    let kept = Machine::start(&network, "a").await.begin(1, batches(&[1, 2])).await;
    assert!(release(&network, &kept[..1]).await);
    let hasty = Machine::signing_for(&network, "b", Some(Duration::ZERO)).await;
    let told = loop {
        match hasty.settle(1, batches(&[1, 2])).await.unwrap() {
            told if told[0].receipt().is_some() => break told,
            _ => {}
        }
    };
    assert!(matches!(told[1].answer, Answer::Expired(_)));
    assert_eq!(hasty.venue.unfinished().await, [1]);
    let journal = fs::read(network.folder().join("b")).unwrap();
    let receipt = told[0].receipt().unwrap().encode();
    assert!(journal.windows(receipt.len()).any(|bytes| bytes == receipt));
}

#[tokio::test]
async fn a_stray_batch_does_not_untie_the_net_of_a_cycle_that_has_begun() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "a").await;
    let mut cycle = Cycle::netting(&vec![pay(0, 1, 1).into(); 20_000]).unwrap();
    cycle.transactions.insert(0, Transaction::Noop {}.into());
    let kept = machine.begin(1, cycle.clone()).await;
    let terms = BatchTerms { after: None, ..*kept[3].terms() };
    let stray = Batch::sign(&network.chain, &venue_key(0), terms, &[pay(2, 3, 1)]).unwrap();
    assert!(release(&network, &[kept[0].clone(), stray]).await);
    assert_eq!(machine.settle(1, cycle).await.err().map(|it| it.code()), Some("stranded"));
    assert_eq!(machine.paid().await, 0);
}

#[tokio::test]
async fn no_slice_commits_after_a_stray_batch_anywhere_in_its_net() {
    let network = Network::start().await;
    let machine = Machine::start(&network, "a").await;
    let mut cycle = Cycle::netting(&vec![pay(0, 1, 1).into(); 20_000]).unwrap();
    cycle.transactions.insert(0, Transaction::Noop {}.into());
    for (id, place) in [(1, 2), (2, 1)] {
        let kept = machine.begin(id, cycle.clone()).await;
        let terms = BatchTerms { after: None, ..*kept[place].terms() };
        let stray = Batch::sign(&network.chain, &venue_key(0), terms, &[Transaction::Noop {}]);
        assert!(release(&network, &[kept[0].clone(), stray.unwrap()]).await);
        network.submit(0, &kept[place + 1..], Duration::ZERO).await;
        assert_eq!(machine.settle(id, cycle.clone()).await.unwrap_err().code(), "stranded");
        assert_eq!(machine.paid().await, 0);
    }
}

#[tokio::test]
async fn the_rest_of_a_net_that_was_begun_in_parts_is_netted_as_one() {
    let network = Network::start().await;
    let (first, second) =
        (Machine::start(&network, "a").await, Machine::start(&network, "b").await);
    // The second slice is short, unless the third is netted with it.
    let mut trades = Vec::from_iter((0..20_000).map(|n| pay(2 + n % 2, 3 - n % 2, 1).into()));
    trades[10_000] = pay(0, 1, 3 * BALANCE as i64 + 7).into();
    trades[19_999] = pay(1, 0, 3 * BALANCE as i64).into();
    let cycle = Cycle::netting(&trades).unwrap();
    for (id, has_the_receipt) in [(1, false), (2, true)] {
        let kept = first.begin(id, Cycle { joins_nets: false, ..cycle.clone() }).await;
        assert!(kept.len() == 3 && release(&network, &kept[..1]).await);
        if has_the_receipt {
            assert_eq!(second.venue.paid(id).await.unwrap().batches.len(), 1);
        }
        assert_eq!(second.pay(id, cycle.clone()).await, first.pay(id, cycle.clone()).await);
        assert_eq!(second.paid().await, id * 7);
    }
}
