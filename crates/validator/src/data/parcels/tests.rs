//! The bounds of this module's small parts, one at a time.

use bytes::Bytes;
use tidewater_types::protocol::{PAGE_ACCOUNTS, SIGNATURE_WEIGHT};
use tidewater_types::{
    AccountId, BatchResult, BatchTerms, Digest, Header, Outcome, Position, Restriction, Timestamp,
    Transaction,
};

use super::*;
use crate::data::mempool::Kind;
use crate::fixture::{batch, certify, config, key, record, resume};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::weight_of;

const MIB: usize = 1 << 20;

fn slot(round: u64, carrier: u16) -> Slot {
    Slot { round: Round(round), author: ValidatorId(carrier) }
}

fn parcel(round: u64, carrier: u16, batches: &[Batch]) -> Parcel {
    let bytes = batches.iter().map(Batch::bytes);
    Parcel::sign(&config(7).chain, &key(carrier), slot(round, carrier), bytes)
}

fn small(nonce: u64) -> Batch {
    batch(&config(7).chain, nonce, 2)
}

fn genesis() -> Resume {
    let chain = config(7).chain;
    Resume::genesis(&chain)
}

#[test]
fn the_window_halves_when_a_parcel_lapses_and_grows_by_half_of_one_that_is_ordered() {
    let id = |round, weight: usize| ParcelId {
        weight: weight as u32,
        ..ParcelId::before(slot(round, 0))
    };
    let mut window = CarrierWindow::new(2 * MIB);
    assert_eq!(window.capacity(), (2 * MIB, true));
    // Nothing is collected but round 0.
    [id(0, MIB), id(1, MIB / 2)].iter().for_each(|parcel| window.sent(parcel, Kind::Plain));
    assert_eq!(window.capacity(), (MIB / 2, false));
    for _ in 0..2 {
        window.expire(&genesis());
        assert_eq!(window.capacity(), (MIB / 4, false));
    }
    window.sent(&id(2, MIB / 4), Kind::Plain);
    window.ordered(Round(1), &genesis());
    assert_eq!(window.capacity(), (3 * MIB / 4, false));
    window.ordered(Round(2), &genesis());
    window.sent(&id(0, 1), Kind::Plain);
    window.expire(&genesis());
    assert_eq!(window.capacity(), (MIB / 16, true));
}

#[test]
fn a_carriers_oldest_parcels_make_way_beyond_32_or_so_many_bytes() {
    let one = parcel(1, 1, &[small(0)]);
    assert_eq!(one.bytes(), small(0).bytes().encode().len());
    for (most_bytes, kept) in [(MIB, 32), (5 * one.bytes(), 5)] {
        let mut inbox = Inbox::new(config(7).chain.committee(), ValidatorId(0));
        let add = |round| inbox.add(parcel(round, 1, &[small(0)]), Round(0), most_bytes);
        assert_eq!((1..=40).map(add).sum::<u64>(), 40 - kept);
        assert_eq!(inbox.bytes(), kept as usize * one.bytes());
        let oldest = inbox.next(|_, _| true, &ParcelStore::default(), &genesis()).unwrap().parcel;
        assert_eq!(oldest.slot(), slot(41 - kept, 1));
    }
}

#[test]
fn carriers_have_their_parcels_checked_in_turn_unless_they_must_wait() {
    let mut inbox = Inbox::new(config(7).chain.committee(), ValidatorId(2));
    for (round, carrier) in [(1, 1), (2, 1), (1, 3), (2, 3), (1, 4), (1, 5)] {
        inbox.add(parcel(round, carrier, &[small(0)]), Round(0), MIB);
    }
    let mut take_all = |waits| {
        let next = || inbox.next(|id, _| id.0 != waits, &ParcelStore::default(), &genesis());
        let taken = Vec::from_iter(std::iter::from_fn(next).map(|it| it.parcel.slot().author.0));
        (taken, inbox.is_empty())
    };
    assert_eq!([take_all(4), take_all(0)], [(vec![3, 5, 1, 3, 1], false), (vec![4], true)]);
}

#[test]
fn a_parcel_of_more_batches_than_could_be_within_its_weight_is_not_taken_apart() {
    let most = (MAX_PARCEL_WEIGHT / SIGNATURE_WEIGHT) as usize;
    let of =
        |count| Parcel::sign(&config(7).chain, &key(1), slot(1, 1), &vec![Bytes::new(); count]);
    assert!(of(most).batches().is_some() && of(most + 1).batches().is_none());
}

/// A page of 1,024 profiles that all differ takes 10 to 60 µs to hash, and a unit of weight is 15 ns.
#[test]
fn amendments_weigh_about_as_much_as_the_pages_that_they_have_hashed_again() {
    let restricting = |step: usize| {
        let restrict = |nth: usize| Transaction::Restrict {
            account: AccountId((nth * step) as u32),
            to: Restriction::None,
        };
        let transactions = Vec::from_iter((0..1024).map(restrict));
        Batch::sign(&config(7).chain, &key(0), *small(0).terms(), &transactions).unwrap()
    };
    let (neighbours, scattered) = (restricting(1), restricting(PAGE_ACCOUNTS));
    assert!(weight_of(&scattered) >= 1024 * 10_000 / 15, "{}", weight_of(&scattered));
    assert!(weight_of(&neighbours) < 32 << 10, "{}", weight_of(&neighbours));
    assert!(parcel(1, 1, &[scattered]).open().is_some(), "any batch fits a parcel");
}

#[test]
fn each_parcel_is_acknowledged_once_and_carriers_take_turns_for_a_vertex() {
    let mut store = ParcelStore::default();
    for (round, carrier) in [(1, 1), (2, 1), (3, 1), (3, 2), (9, 3)] {
        store.put(parcel(round, carrier, &[small(0)]).open().unwrap(), true, Duration::ZERO);
    }
    let mut acks = || {
        Vec::from_iter(
            store.acknowledge(Round(8), 3, &genesis(), &[].into()).iter().map(|id| id.slot),
        )
    };
    assert_eq!(acks(), [slot(1, 1), slot(2, 1), slot(3, 2)]);
    assert_eq!([acks(), acks()], [vec![slot(3, 1)], vec![]]);
}

#[test]
fn a_collected_parcel_leaves_nothing_in_the_store() {
    let (mut store, batches) = (ParcelStore::default(), [small(0)]);
    let parcels = [(1, 1), (2, 1), (3, 2)].map(|(round, by)| parcel(round, by, &batches));
    parcels.iter().for_each(|one| store.put(one.clone().open().unwrap(), true, Duration::ZERO));
    for (collected, holders, held) in [(0, 2, 3), (1, 2, 2), (2, 1, 1), (3, 0, 0)] {
        store.collect(Round(collected));
        assert_eq!(store.holders(&batches[0]).count(), holders);
        assert_eq!(store.sighting(batches[0].digest()).is_some(), holders > 0);
        assert_eq!(store.bytes(), held * parcels[0].bytes());
    }
}

/// Takes a height of this time, which commits the batch with this nonce.
fn commit(spent: &mut Spent, ms: u64, nonce: u64) {
    let (chain, terms) = (config(7).chain, *small(nonce).terms());
    let mut record = record(&chain, 1, &Bytes::new(), &[]);
    record.certified = certify(&chain, Header { timestamp: Timestamp(ms), ..*record.header() });
    record.results.push(BatchResult {
        batch: Digest::default(),
        venue: terms.venue,
        first_nonce: terms.first_nonce,
        spare: 0,
        numbers: Vec::new(),
        first_position: Position(0),
        outcomes: vec![Outcome::Ok].into(),
        salt: None,
    });
    spent.add(&record, crate::Tuning::default().late_copy);
}

#[test]
fn a_batch_that_has_committed_is_dead_at_once_and_waste_two_seconds_later() {
    let (mut spent, late) = (Spent::default(), parcel(1, 1, &[small(0)]).open().unwrap());
    for (nonce, ms, is_waste) in [(0, 5000, false), (1, 7000, false), (2, 7001, true)] {
        commit(&mut spent, ms, nonce);
        assert!(spent.is_dead(&small(nonce)) && !spent.is_dead(&small(nonce + 1)));
        let dead =
            spent.waste_in(&Contents::of(&late), &ParcelStore::default(), |_| true, |_| false).dead;
        assert_eq!(dead, if is_waste { weight_of(&small(0)) } else { 0 });
    }
}

#[test]
fn a_checkpoints_nonces_are_added_to_those_of_the_heights_after_it() {
    let (mut spent, mut used) = (Spent::default(), UsedNonces::default());
    commit(&mut spent, 0, 5);
    used.insert(small(0).nonces()).unwrap();
    spent.jump([(VenueId(0), used)].into());
    assert_eq!([0, 1, 5].map(|nonce| spent.is_dead(&small(nonce))), [true, false, true]);
}

#[test]
fn the_fifth_copy_that_is_on_course_is_charged_and_mostly_waste_costs_a_quarter_of_the_floor() {
    let (floor, weight, mut store) = (100_000, weight_of(&small(0)), ParcelStore::default());
    for carrier in 1..=4 {
        store.put(parcel(1, carrier, &[small(0)]).open().unwrap(), true, Duration::ZERO);
    }
    let cost = |carrier, nonces: &[u64], on_course| {
        let batches = Vec::from_iter(nonces.iter().copied().map(small));
        let opened = parcel(1, carrier, &batches).open().unwrap();
        Spent::default()
            .waste_in(&Contents::of(&opened), &store, |_| on_course, |_| false)
            .cost(floor)
    };
    assert_eq!([cost(4, &[0], true), cost(5, &[0], false)], [0, 0]);
    assert_eq!([cost(5, &[0, 1], true), cost(5, &[1, 1], true)], [weight, weight]);
    assert_eq!(cost(5, &[0, 1, 1, 2], true), 2 * weight);
    assert_eq!(cost(5, &[0], true), floor / 4);
}

#[test]
fn a_batch_may_still_commit_at_the_very_time_until_which_it_is_valid() {
    let (chain, mut spent) = (config(7).chain, Spent::default());
    let terms = BatchTerms { deadline: Some(Timestamp(5000).into()), ..*small(9).terms() };
    let expiring = Batch::sign(&chain, &key(0), terms, &[Transaction::Noop {}]).unwrap();
    let opened = parcel(1, 1, std::slice::from_ref(&expiring)).open().unwrap();
    for (nonce, ms) in [(0, 5000), (1, 5001), (2, 6999), (3, 7000)] {
        commit(&mut spent, ms, nonce);
        let is_waste = spent
            .waste_in(&Contents::of(&opened), &ParcelStore::default(), |_| true, |_| false)
            .dead
            > 0;
        assert_eq!([spent.is_dead(&expiring), is_waste], [ms > 5000, ms >= 7000]);
    }
}

#[test]
fn a_parcel_stays_checked_and_ordered_however_it_comes_again() {
    let (mut store, opened) = (ParcelStore::default(), parcel(1, 1, &[small(0)]).open().unwrap());
    store.put(opened.clone(), false, Duration::ZERO);
    store.note_ordered(&opened.id);
    [true, false]
        .into_iter()
        .for_each(|checked| store.put(opened.clone(), checked, Duration::ZERO));
    assert!(store.has_checked_slot(slot(1, 1)) && store.get(&opened.id).unwrap().ordered);
    assert_eq!(store.bytes(), opened.parcel.bytes());
}

/// Validator 0's parcels, and the context in which they are stepped.
fn parcels_of_first() -> (Parcels, Context) {
    let config = config(7);
    let peers = Peers::new(config.chain.committee(), config.tuning);
    let cx = Context { now: Duration::ZERO, peers, outbox: Outbox::default() };
    (Parcels::new(&config, Vec::new(), Duration::ZERO), cx)
}

#[test]
fn prices_and_what_is_known_of_a_venue_outlast_a_change_of_epoch() {
    use tidewater_types::{AccountRange, AssetId, Genesis, Height, VenueId};
    let (config, venue, (mut parcels, _)) = (config(7), VenueId(0), parcels_of_first());
    let range = |count, funder| AccountRange {
        count,
        asset: AssetId(0),
        venue,
        balance: 0,
        mandates: None,
        funder,
    };
    let funded = (0..6000).map(|at| range(1, Some(AccountId(at))));
    let accounts = [range(6000, None)].into_iter().chain(funded).collect();
    let mut state =
        tidewater_ledger::State::genesis(&Genesis { accounts, ..config.chain.genesis().clone() });
    state.root();
    parcels.change_tariff(state.tariff_change().unwrap());
    let (limiter, terms) = (&mut parcels.queue.limiter, *batch(&config.chain, 0, 2).terms());
    limiter.charge(slot(1, 1), venue, MIB);
    limiter.ordered(slot(1, 1), Height(1));
    limiter.certified(Height(1), Round(0), Duration::ZERO);
    parcels.queue.set_apart(venue);

    let amendment = [Transaction::Funder { account: AccountId(9000), from: None }];
    let dear = Batch::sign(&config.chain, &key(0), terms, &amendment).unwrap();
    let known = |Parcels { queue, .. }: &Parcels| {
        (queue.limiter.cost_of(&dear), queue.limiter.carried(venue), queue.sorter.is_apart(venue))
    };
    let before = known(&parcels);
    assert!(before.0 > weight_of(&dear) && before.1 > 0 && before.2, "{before:?}");
    parcels.enter_epoch(&config, Duration::ZERO);
    assert_eq!(known(&parcels), before);
}

#[test]
fn no_more_than_twice_a_carriers_window_is_fetched_early_and_nothing_once_it_is_collected() {
    let (mut parcels, _) = parcels_of_first();
    let heavy = |round| ParcelId { weight: MAX_PARCEL_WEIGHT, ..ParcelId::before(slot(round, 1)) };
    parcels.expect(&Vec::from_iter((1..=30).map(heavy)), &genesis(), Duration::ZERO);
    let wanted = |parcels: &Parcels| parcels.fetcher.wanted_of(ValidatorId(1)).count();
    assert_eq!(wanted(&parcels), (2 * 64usize).div_ceil(7));
    parcels.certified(&record(&config(7).chain, 1, &Bytes::new(), &[]), Round(17), Duration::ZERO);
    assert_eq!(wanted(&parcels), 2);
}

#[test]
fn a_dead_parcel_costs_its_carrier_a_quarter_of_its_weight_and_a_false_one_the_floor_and_its_weight()
 {
    let (chain, waste) = (config(7).chain, config(7).tuning.waste);
    let repeated = vec![batch(&chain, 0, 10_000); 2];
    let (dead, weight) = (parcel(1, 1, &repeated), weight_of(&repeated[0]));
    let unsigned = Parcel::sign(&chain, &key(2), slot(1, 1), [repeated[0].bytes()]);
    for (bad, cost) in [(dead, weight / 2), (unsigned, waste.burst + weight)] {
        let (mut parcels, mut cx) = parcels_of_first();
        let mut expected = cx.peers.get(ValidatorId(1)).waste;
        for _ in 0..3 {
            parcels.admit(bad.clone(), &mut cx);
            expected.spend(cost, cx.now);
        }
        assert_eq!(cx.peers.get(ValidatorId(1)).waste.wait(cx.now), expected.wait(cx.now));
    }
}

#[test]
fn only_copies_that_are_ordered_or_have_just_been_seen_count_against_another() {
    for (ms, is_ordered, is_charged) in [(449, false, true), (450, false, false), (450, true, true)]
    {
        let (mut parcels, _) = parcels_of_first();
        for copy in (1..=5).flat_map(|carrier| parcel(1, carrier, &[small(0)]).open()) {
            parcels.store.put(copy.clone(), true, Duration::ZERO);
            is_ordered.then(|| parcels.store.note_ordered(&copy.id));
        }
        parcels.clock.showed = Duration::from_millis(ms);
        let last = parcel(1, 6, &[small(0)]).open().unwrap();
        assert_eq!(parcels.waste_in(&Contents::of(&last), Duration::ZERO).cost(0) > 0, is_charged);
    }
}

#[test]
fn the_lead_grows_with_each_lapse_then_is_far_by_turns_and_falls_when_a_parcel_is_early() {
    let chain = config(7).chain;
    let at_round_two = Resume::decode(&chain, &resume(&chain, Default::default())).unwrap();
    let mut window = CarrierWindow::new(MIB);
    let leads = [0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 2].map(|round| {
        window.sent(&ParcelId::before(slot(round, 0)), Kind::Plain);
        window.expire(&at_round_two);
        window.ordered(Round(round), &at_round_two);
        window.lead()
    });
    assert_eq!(leads, [2, 4, 6, 8, 32, 8, 64, 8, 8, 7, 6]);
}

#[test]
fn what_a_checkpoint_has_committed_leaves_the_queue() {
    let ((mut parcels, _), mut used) = (parcels_of_first(), UsedNonces::default());
    parcels.submit(Verified::vouch(small(0)), Duration::ZERO, Duration::ZERO).unwrap();
    used.insert(small(0).nonces()).unwrap();
    parcels.jumped([(VenueId(0), used)].into());
    let mut status = Status::default();
    parcels.describe(&mut status, Duration::ZERO);
    assert_eq!(status.queued_bytes, 0);
}

#[test]
fn after_a_start_no_slot_that_has_a_logged_parcel_of_ours_is_used_again() {
    let logged = [5, 6].map(|round| parcel(round, 0, &[small(round)])).to_vec();
    let mut parcels = Parcels::new(&config(7), logged, Duration::ZERO);
    let (genesis, acks) = (genesis(), Acknowledgements::new(config(7).chain.committee()));
    let at = |round| Progress {
        resume: &genesis,
        acks: &acks,
        latest: &[],
        cited_acks: None,
        top: Round(round),
        proposed: Round(round),
    };
    let free = [5, 6, 7].map(|round| parcels.free_slot(at(round)));
    assert_eq!(free, [None, None, Some(slot(7, 0))]);
}

/// Hands validator 0 each batch in a step of its own, after its vertex of `round`. Gives how many
/// batches each parcel has that it then sends.
fn carry_each(
    parcels: &mut Parcels,
    round: u64,
    batches: &[Batch],
    cx: &mut Context,
) -> Vec<usize> {
    let (resume, acks) = (&genesis(), &Acknowledgements::new(config(7).chain.committee()));
    let (top, proposed) = (Round(round), Round(round));
    let at = Progress { resume, acks, latest: &[], cited_acks: None, top, proposed };
    parcels.step(at, cx);
    for batch in batches {
        parcels.submit(Verified::vouch(batch.clone()), Duration::ZERO, cx.now).unwrap();
        parcels.step(at, cx);
    }
    let count = |effect| match effect {
        Effect::Append(Record::Parcel(parcel)) => Some(parcel.batches()?.len()),
        _ => None,
    };
    cx.outbox.take().into_iter().filter_map(count).collect()
}

/// Validator 0 at round 10, with every past round to spare.
fn rested() -> (Parcels, Context) {
    let (mut parcels, mut cx) = parcels_of_first();
    assert!(carry_each(&mut parcels, 1, &[], &mut cx).is_empty());
    (parcels, cx)
}

#[test]
fn a_crowds_batches_share_a_parcel_and_do_not_spend_their_carriers_past_rounds() {
    let crowd = Vec::from_iter((0..20).map(small));
    for (others, at_once) in [(0, 2), (4, 1)] {
        let (mut parcels, mut cx) = rested();
        for other in (1..=others).flat_map(|id| parcel(10, id, &[small(99)]).open()) {
            parcels.store.put(other, true, Duration::ZERO);
        }
        assert_eq!(carry_each(&mut parcels, 10, &crowd, &mut cx), vec![1; at_once]);
        parcels.acknowledge(Round(11), 7, &genesis(), |_| None);
        assert_eq!(carry_each(&mut parcels, 11, &[], &mut cx), [crowd.len() - at_once]);
    }
}

#[test]
fn heavy_parcels_may_still_use_past_rounds() {
    let (chain, (mut parcels, mut cx)) = (config(7).chain, rested());
    // Each turns to another page, so that few bytes weigh much.
    let amend = |at: u32| Transaction::Funder { account: AccountId(at % 2 * 1024), from: None };
    let terms = |nth: u64| *small(nth << 20).terms();
    let heavy =
        |nth| Batch::sign(&chain, &key(0), terms(nth), &Vec::from_iter((0..600).map(amend)));
    let heavy = Vec::from_iter((0..3).flat_map(heavy));
    assert!(weight_of(&heavy[0]) > MIB / 2);
    assert_eq!(carry_each(&mut parcels, 10, &heavy, &mut cx), [1; 3]);
}

#[test]
fn a_standbys_hold_starts_again_while_its_own_parcel_finds_no_room_in_a_vertex() {
    for (room, copies) in [(7, vec![1]), (0, vec![])] {
        let (mut parcels, mut cx) = rested();
        let hold = Duration::from_millis(150);
        parcels.submit(Verified::vouch(small(1)), hold, cx.now).unwrap();
        assert_eq!(carry_each(&mut parcels, 10, &[small(0)], &mut cx), [1]);
        cx.now += 2 * hold / 3;
        carry_each(&mut parcels, 11, &[], &mut cx);
        parcels.acknowledge(Round(11), room, &genesis(), |_| None);
        cx.now += 2 * hold / 3;
        assert_eq!(carry_each(&mut parcels, 12, &[], &mut cx), copies);
        cx.now += hold;
        assert_eq!(carry_each(&mut parcels, 13, &[], &mut cx).len() + copies.len(), 1);
    }
}
