//! The council picks the plan: only one ever verifies, and a quorum and the council can always finish.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_hand_over::{Approval, Consent, Notes, Orders, Planner, Proposal, Refusal, Report};
use tidewater_types::api::CouncilRead;
use tidewater_types::*;

use crate::network::{COUNCILLOR, Network, code, key};

const ALL: [u16; 4] = [0, 1, 2, 3];
const THRESHOLD: u8 = 2;

/// Three councillors, any two of whom decide.
struct Councillors([Notes; 3]);

impl Councillors {
    fn found(size: u16, seed: u64) -> (Self, Network) {
        let members = (0..3).map(|at| key(COUNCILLOR + at).public()).collect();
        let council = Council { threshold: THRESHOLD, notice_s: 0, members };
        let mut network = Network::with_council(Some(council), size, seed);
        network.pay(0, 0);
        network.run_ms(1000);
        (Self(Default::default()), network)
    }

    fn approve(&mut self, at: u16, chain: &Chain, it: &mut Proposal) -> Result<Approval, Refusal> {
        Ok(it.approve(chain, &key(COUNCILLOR + at), &mut self.0[usize::from(at)])?.1)
    }

    fn both(&mut self, chain: &Chain, proposal: &mut Proposal) -> [Approval; 2] {
        [0, 1].map(|at| self.approve(at, chain, proposal).unwrap())
    }
}

fn decree(network: &Network, serial: u64, orders: Vec<Order>) -> Decree {
    let (chain, hand_over) = (network.chain.id(), network.chain.latest().epoch_id());
    let (deadline, (contributions, signatures)) = (Time::MAX, Default::default());
    let mut decree =
        Decree { chain, serial, hand_over, deadline, orders, contributions, signatures };
    (0..THRESHOLD).for_each(|at| decree.sign(at, &key(COUNCILLOR + u16::from(at))));
    decree
}

/// Hands in a decree that needs a new epoch. The network lets no signature on its hand-over through.
fn begin_an_ending(network: &mut Network, carrier: u16) {
    let orders = vec![Order::Set(Parameters([("notice_s".into(), 1)].into()))];
    let passing = Transaction::Decree(decree(network, 1, orders).into());
    let terms =
        BatchTerms { chain: network.chain.id(), first_nonce: Nonce(9), ..Default::default() };
    let batch = Batch::sign(&network.chain, &key(255), terms, &[passing]).unwrap();
    network.validator(carrier).submit(Verified::vouch(batch), Duration::ZERO).unwrap();
}

fn draft(network: &Network, reports: &[Report], gives_up: bool) -> Result<Proposal, Refusal> {
    let mut draft = Planner::new(&network.chain, None, gives_up);
    reports.iter().try_for_each(|it| draft.add(it.clone()))?;
    draft.finish()
}

/// The plans that verify, once the `liars` have added their signatures to all that anyone has made.
fn verified(network: &Network, plans: &[Proposal], liars: &[u16]) -> Vec<Digest> {
    let ending = network.chain.afresh();
    let mut all = Vec::from_iter(plans.iter().map(|it| it.hand_over.clone()));
    let mut digests = Vec::new();
    for at in 0..all.len() {
        let plan = all[at].plan.clone();
        let copies = || all.iter().filter(|it| it.plan == plan);
        let mut validators = Vec::from_iter(copies().flat_map(|it| it.validators.clone()));
        let mut councillors = Vec::from_iter(copies().flat_map(|it| it.councillors.clone()));
        let is_known = network
            .signed_online
            .iter()
            .filter(|(seat, signature)| Plan::is_signed(plan.digest(), &ending, **seat, signature));
        validators.extend(is_known.map(|(seat, signature)| (*seat, *signature)));
        validators.extend(liars.iter().map(|id| (ValidatorId(*id), plan.sign(&ending, &key(*id)))));
        validators.sort_by_key(|it| it.0);
        validators.dedup_by_key(|it| it.0);
        councillors.sort_by_key(|it| it.0);
        councillors.dedup_by_key(|it| it.0);
        all[at] = HandOver { plan, validators, councillors };
        if ending.afresh().follow(all[at].clone().into()).is_ok() {
            digests.push(all[at].plan.digest());
        }
    }
    digests.sort();
    digests.dedup();
    digests
}

/// The chain stops at any moment, in half of the runs around a decree's change of epoch. Operators
/// then report, draft and sign in any order, and each councillor signs whatever it is shown. The
/// liars sign everything, and then go silent. The rest follow the manual, and must get the chain going.
#[test]
fn among_liars_that_sign_everything_one_plan_verifies_and_the_rest_can_always_finish() {
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    let (mut with_rivals, mut endings, mut midway) = (0, 0, 0);
    for (size, seeds) in [(4, 32), (7, 4)] {
        for seed in 0..seeds * times {
            let ((mut council, mut network), run) =
                (Councillors::found(size, seed), format!("{size}, {seed}"));
            let (mut ids, committee) = (Vec::from_iter(0..size), network.chain.committee());
            ids.shuffle(&mut network.rng);
            let (liars, honest) = ids.split_at(committee.max_faulty());
            network.stall_percent = [0, 50, 80][network.rng.random_range(0..3)];
            if seed % 2 == 0 {
                begin_an_ending(&mut network, honest[0]);
                let signers = network.rng.random_range(0..=usize::from(size));
                let is_pending =
                    |it: &Network| it.certified.iter().any(|it| it.header().next_position().0 > 1);
                assert!(network.runs_until(60_000, |it| {
                    is_pending(it) && it.signed_online.len() >= signers
                }));
                midway +=
                    usize::from((1..usize::from(size)).contains(&network.signed_online.len()));
            }
            network.stop_all();
            network.stall_percent = 0;
            let ending = network.chain.afresh();

            // A liar has seen every height, so it can make the decree's own plan if there is one.
            let mut reports = Vec::from_iter(ids.iter().map(|id| network.report(*id).unwrap()));
            let mut plans = vec![draft(&network, &reports, true).unwrap()];
            for _ in 0..30 * size {
                let (nth, id) = (
                    network.rng.random_range(0..plans.len()),
                    *ids.choose(&mut network.rng).unwrap(),
                );
                match network.rng.random_range(0..10) {
                    0 if plans.len() < 4 => {
                        reports.retain(|it| it.validator.0 != id);
                        reports.push(network.report(id).unwrap());
                        reports.shuffle(&mut network.rng);
                        let gives_up = network.rng.random();
                        plans.extend(draft(&network, &reports[..committee.quorum()], gives_up));
                    }
                    // Councillors pass one file along. So only the first to sign has a choice.
                    1..4 => {
                        let picked = plans.iter().position(|it| is_picked(it, &council));
                        let (at, mut copy) = (network.rng.random_range(0..3), plans[nth].clone());
                        let notes = &mut council.0[usize::from(at)].clone();
                        let given = copy.approve(&ending, &key(COUNCILLOR + at), notes);
                        if picked.is_none_or(|it| it == nth)
                            || !matches!(given, Ok((_, Approval::Final)))
                        {
                            _ = council.approve(at, &ending, &mut plans[nth]);
                        }
                    }
                    _ if liars.contains(&id) => {
                        let signature = plans[nth].plan().sign(&ending, &key(id));
                        plans[nth].hand_over.validators.push((ValidatorId(id), signature));
                    }
                    _ => _ = network.stopped(id).sign(&mut plans[nth]),
                }
            }
            assert!(verified(&network, &plans, liars).len() <= 1, "{run}");
            let has_quorum = |it: &&Proposal| {
                let signers = it.hand_over.validators.iter().filter(|it| honest.contains(&it.0.0));
                signers.count() + liars.len() >= committee.quorum()
            };
            with_rivals += usize::from(plans.iter().filter(has_quorum).count() > 1);

            let picked = plans.iter().find(|it| is_picked(it, &council)).cloned();
            let reports = Vec::from_iter(honest.iter().map(|id| network.report(*id).unwrap()));
            let mut last = picked.unwrap_or_else(|| draft(&network, &reports, true).expect(&run));
            council.both(&ending, &mut last);
            if last.enact(&ending.afresh(), false).is_err() {
                honest.iter().for_each(|id| _ = network.stopped(*id).sign(&mut last).expect(&run));
                council.both(&ending, &mut last);
            }
            last.enact(&network.chain, false).expect(&run);
            plans.push(last.clone());

            // No councillor can be brought to sign another, in any order.
            for (plan, at) in (0..plans.len()).flat_map(|plan| (0..3).map(move |at| (plan, at))) {
                _ = council.approve(at, &ending, &mut plans[plan]);
            }
            assert_eq!(verified(&network, &plans, liars), [last.plan().digest()], "{run}");
            endings += usize::from(last.plan().online.is_some());
            for id in honest {
                // The operator of one that has signed nothing vouches for it, as the manual says.
                let never_ran = network.files(*id).keys().all(|name| !name.starts_with("sealed"));
                let (consent, done) =
                    (Consent { never_ran, ..Consent::default() }, |_| Ok::<_, Refusal>(()));
                network
                    .stopped(*id)
                    .apply(Some(&last), consent, [0; 32], |_| Some(true), done)
                    .expect(&run);
                network.start(*id);
            }
            assert!(network.goes_on(), "{run}");
        }
    }
    assert!(with_rivals > 0 && endings > 0 && midway > 0, "{with_rivals}, {endings}, {midway}");
}

/// Whether some councillor has spent its one choice on the plan.
fn is_picked(proposal: &Proposal, council: &Councillors) -> bool {
    let digest = proposal.plan().digest().to_string();
    council.0.iter().any(|notes| serde_json::to_string(notes).unwrap().contains(&digest))
}

#[test]
fn nobody_seals_before_the_council_calls_and_a_call_is_no_signature() {
    let (mut council, mut network) = Councillors::found(4, 0);
    network.stop_all();
    let mut plan = network.draft(&ALL, false).unwrap();
    for at in 0..2 {
        assert_eq!(code(network.stopped(0).sign(&mut plan)), "too_few");
        assert_eq!(code(network.open(0)), "ok");
        assert_eq!(council.approve(at, &network.chain, &mut plan).unwrap(), Approval::Call);
    }
    (0..2).for_each(|id| _ = network.stopped(id).sign(&mut plan).unwrap());
    assert_eq!(council.both(&network.chain, &mut plan), [Approval::Call; 2]);
    network.stopped(2).sign(&mut plan).unwrap();
    let mut passed_off = plan.hand_over.clone();
    passed_off.councillors.clone_from(&plan.calls);
    assert!(network.chain.follow(passed_off.into()).is_err());
    assert_eq!(council.both(&network.chain, &mut plan), [Approval::Final; 2]);
    plan.enact(&network.chain, false).unwrap();
}

/// Two have signed one plan, one has signed another, and the fourth is gone.
#[test]
fn a_bare_quorum_that_splits_beside_a_lost_validator_comes_to_one_plan() {
    let (mut council, mut network) = Councillors::found(4, 0);
    network.stop_all();
    let mut plans = [(); 2].map(|()| network.draft(&[0, 1, 2], false).unwrap());
    plans.iter_mut().for_each(|plan| _ = council.both(&network.chain, plan));
    (0..3).for_each(|id| _ = network.stopped(id).sign(&mut plans[usize::from(id / 2)]).unwrap());
    (0..2).for_each(|id| _ = network.stopped(id).sign(&mut plans[1]).unwrap());
    network.stopped(2).sign(&mut plans[0]).unwrap();

    let [picked, other] = &mut plans;
    council.both(&network.chain, picked);
    assert_eq!(code(council.approve(0, &network.chain, other)), "already_signed");
    picked.enact(&network.chain, false).unwrap();
    (0..3).for_each(|id| network.join(id, picked));
    assert!(network.goes_on());
}

/// Validator 2 has no part in the plan that is picked, which 3 signs before it goes silent.
#[test]
fn a_folder_that_is_sealed_only_for_another_plan_helps_to_start_the_new_epoch() {
    let (mut council, mut network) = Councillors::found(4, 0);
    network.stop_all();
    let [_, picked] =
        [(&ALL[..], &[2][..]), (&[0, 1, 3], &[0, 1, 3])].map(|(reporters, signers)| {
            let mut plan = network.draft(reporters, false).unwrap();
            council.both(&network.chain, &mut plan);
            signers.iter().for_each(|id| _ = network.stopped(*id).sign(&mut plan).unwrap());
            council.both(&network.chain, &mut plan);
            plan
        });
    picked.enact(&network.chain, false).unwrap();
    (0..3).for_each(|id| network.join(id, &picked));
    assert!(network.goes_on());
}

/// The emptied folders have reported again, and signed a second plan, when the first is picked.
#[test]
fn emptied_folders_start_whichever_of_their_plans_is_picked() {
    for picked in 0..2 {
        let (mut council, mut network) = Councillors::found(4, 0);
        network.stop_all();
        [2, 3].into_iter().for_each(|id| network.wipe(id));
        let mut plans = [&ALL[..], &ALL[1..]].map(|ids| {
            network.run_ms(10);
            let mut plan = network.draft(ids, true).unwrap();
            council.both(&network.chain, &mut plan);
            ids.iter().for_each(|id| _ = network.sign(*id, &mut plan, None).unwrap());
            plan
        });
        let plan = &mut plans[picked];
        council.both(&network.chain, plan);
        plan.enact(&network.chain, false).unwrap();
        ALL.into_iter().for_each(|id| network.join(id, plan));
        assert!(network.goes_on());
    }
}

/// All four have signed the decree's hand-over, and two have lost their disks since.
#[test]
fn a_change_of_epoch_that_lost_disks_cut_short_is_finished_before_the_restart() {
    let (mut council, mut network) = Councillors::found(4, 0);
    let earlier = {
        network.stop_all();
        let reports = ALL.map(|id| network.report(id).unwrap());
        ALL.into_iter().for_each(|id| network.start(id));
        assert!(network.goes_on());
        reports
    };
    begin_an_ending(&mut network, 0);
    assert!(network.runs_until(10_000, |it| it.signed_online.len() == 4));
    network.stop_all();
    (1..4).for_each(|id| network.wipe(id));
    let reports = ALL.map(|id| network.report(id).unwrap());

    let hiding = [&earlier[..1], &reports[1..]].concat();
    let mut rival = draft(&network, &hiding, true).unwrap();
    council.both(&network.chain, &mut rival);
    for id in ALL {
        let signed = network.sign_against((&reports, &[]), id, &mut rival, Some(Height(u64::MAX)));
        assert_eq!(code(signed), "epoch_ending");
    }

    let mut ending = draft(&network, &reports, true).unwrap();
    let is_its_own = |(seat, signature): (&_, &_)| {
        Plan::is_signed(ending.plan().digest(), &network.chain, *seat, signature)
    };
    assert!(network.signed_online.iter().all(is_its_own));
    let mut stateless = Proposal { state: None, ..ending.clone() };
    assert_eq!(code(council.approve(0, &network.chain, &mut stateless)), "bad_plan");
    assert_eq!(council.both(&network.chain, &mut ending), [Approval::Final; 2]);
    ALL.into_iter().for_each(|id| _ = network.stopped(id).sign(&mut ending).unwrap());
    ending.enact(&network.chain, false).unwrap();
    ALL.into_iter().for_each(|id| _ = network.apply(id, &ending).unwrap());

    let mut restart = network.draft(&ALL, true).unwrap();
    council.both(&network.chain, &mut restart);
    ALL.into_iter().for_each(|id| _ = network.sign(id, &mut restart, None).unwrap());
    council.both(&network.chain, &mut restart);
    restart.enact(&network.chain, false).unwrap();
    ALL.into_iter().for_each(|id| network.join(id, &restart));
    assert!(network.goes_on());
    assert_eq!(network.chain.latest().charter().notice_s(), 1);
}

#[test]
fn a_hand_over_gives_a_venue_the_new_key_that_was_waiting_out_its_notice() {
    let members = (0..2).map(|at| key(COUNCILLOR + at).public()).collect();
    let council = Council { threshold: THRESHOLD, notice_s: 3600, members };
    let mut network = Network::with_council(Some(council), 4, 0);
    let contributions = vec![Contribution::sign(&key(200), KeyUse::Test, Role::Venue)];
    let unsigned = decree(&network, 1, vec![Order::Rekey(VenueId(0))]);
    let mut rekey = Decree { contributions, signatures: Vec::new(), ..unsigned };
    (0..THRESHOLD).for_each(|at| rekey.sign(at, &key(COUNCILLOR + u16::from(at))));
    network.commit(0, 0, Transaction::Decree(rekey.into()));
    network.run_ms(1000);
    network.stop_all();

    for gives_up in [false, true] {
        let mut plan = network.draft(&ALL, gives_up).unwrap();
        assert_eq!(plan.plan().charter.venue_key(VenueId(0)), Some(&key(200).public()));
        assert_eq!(plan.drops_pending, Some(1));
        assert_eq!(code(network.stopped(0).consider(&plan, None, None, |_| None)), "ok");

        plan.orders = Orders::default();
        let bare = &mut plan.hand_over.plan;
        bare.charter = Plan::after(&network.chain, bare.base).charter;
        bare.retires_below = bare.due_to_retire(&network.chain);
        let refusal = network.stopped(0).consider(&plan, None, None, |_| None).unwrap_err();
        assert!(refusal.to_string().contains("a pending decree replaces"), "{refusal}");
    }
}

/// Venue 1 issues the asset at the base, and a later decree has replaced it.
#[test]
fn a_restart_suspends_an_issuer_to_which_it_would_give_its_power_back() {
    let (mut network, mut notes) = (Network::with_a_ledger(), Notes::default());
    let mut appoint = |network: &mut Network, serial, issuer| {
        let order = Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(issuer)) };
        let mut appointing = decree(network, serial, vec![order]);
        appointing.signatures.truncate(1);
        notes.add_decree(&appointing, Epoch(0));
        network.commit(0, serial, Transaction::Decree(appointing.into()));
        network.run_ms(1000);
        network.stop_all();
        ALL.map(|id| network.report(id).unwrap())
    };
    let earlier = appoint(&mut network, 1, 1);
    ALL.into_iter().for_each(|id| network.start(id));
    assert!(network.goes_on());
    let reports = appoint(&mut network, 2, 0);
    let base = earlier[0].heights.last().map(|it| it.height);

    let mut blind = draft(&network, &earlier, true).unwrap();
    assert_eq!(code(blind.approve(&network.chain, &key(COUNCILLOR), &mut notes)), "bad_orders");
    network.wipe(3);
    let hiding = [&earlier[..3], &[network.report(3).unwrap()]].concat();
    let (mut blind, sent) =
        (draft(&network, &hiding, true).unwrap(), [&hiding, &reports[..3]].concat());
    let signed = network.sign_against((&sent, &[]), 3, &mut blind, Some(Height(u64::MAX)));
    assert_eq!(code(signed), "bad_orders");

    let mut draft = Planner::new(&network.chain, base, true);
    (0..3).for_each(|id| {
        draft.add(network.stopped(id).report_up_to(base, [0; 32]).unwrap()).unwrap()
    });
    let mut plan = draft.finish().unwrap();
    let mild = Suspension { venue: VenueId(1), pledgees: Pledgees::Keep };
    assert_eq!(Vec::from_iter(plan.plan().suspensions()), [mild]);
    assert_eq!(plan.undone_decrees(&network.chain), Some((2, 2)));
    assert_eq!(code(plan.approve(&network.chain, &key(COUNCILLOR), &mut notes)), "ok");

    // A drafter cannot keep that from a review.
    plan.last_decree = None;
    assert_eq!(plan.undone_decrees(&network.chain), Some((2, 2)));
    plan.lost_council = None;
    let signed = network.sign_against((&reports, &[]), 0, &mut plan, Some(Height(u64::MAX)));
    assert!(matches!(signed, Err(Refusal::HidesDecree(2))), "{signed:?}");
}

/// Only one folder's note is left of a fork's other side, and the kept side has gone far beyond it.
#[test]
fn a_restart_repeats_a_suspension_that_is_proved_far_below_its_base() {
    let (mut lost, mut kept) = (Network::with_a_ledger(), Network::with_a_ledger());
    let mut suspending = decree(&lost, 1, vec![Order::Suspend(Suspension::blocking(VenueId(1)))]);
    suspending.signatures.truncate(1);
    lost.commit(0, 0, Transaction::Decree(suspending.into()));
    lost.run_ms(1000);
    lost.stop_all();
    let (certified, proof) = lost.report(3).unwrap().council.unwrap();
    (0..2).for_each(|nonce| drop(kept.pay(0, nonce)));
    assert!(kept.runs_until(600_000, |it| it.highest() > certified.header.height + 300));
    kept.stop_all();
    kept.wipe(3);

    let mut reports = ALL.map(|id| kept.report(id).unwrap());
    let mut blind = draft(&kept, &reports, true).unwrap();
    reports[3].remembered = Some(CouncilRead { certified, proof });
    let signed = kept.sign_against((&reports, &[]), 0, &mut blind, Some(Height(u64::MAX)));
    assert_eq!(code(signed), "bad_orders");
    assert!(draft(&kept, &reports, true).unwrap().plan().suspends.contains(VenueId(1)));
}

fn suspend() -> Vec<Order> {
    vec![Order::Suspend(Suspension::blocking(VenueId(1)))]
}

/// A chain that has passed these decrees, and has stopped.
fn having_passed(decrees: &[Vec<Order>]) -> Network {
    let mut network = Network::with_a_ledger();
    pass_from(&mut network, 1, decrees);
    network.stop_all();
    network
}

fn pass_from(network: &mut Network, first: u64, decrees: &[Vec<Order>]) {
    for (serial, orders) in (first..).zip(decrees) {
        let mut passing = decree(network, serial, orders.clone());
        passing.signatures.truncate(1);
        network.commit(0, serial - 1, Transaction::Decree(passing.into()));
        network.run_ms(1000);
    }
}

/// Runs the stopped `kept` far beyond the last state of `earlier`, or else its own, and passes `more`.
/// Validator 3 then loses its folder, and remembers that state.
fn remembering(
    earlier: Option<Network>,
    mut kept: Network,
    more: &[Vec<Order>],
) -> (Network, [Report; 4]) {
    let (_, own) = kept.report(3).unwrap().council.unwrap();
    let report = earlier.map_or_else(|| kept.report(3), |mut it| it.report(3));
    let (certified, proof) = report.unwrap().council.unwrap();
    ALL.into_iter().for_each(|id| kept.start(id));
    assert!(kept.goes_on());
    pass_from(&mut kept, own.state.serial + 1, more);
    assert!(kept.runs_until(600_000, |it| it.highest() > certified.header.height + 600));
    kept.stop_all();
    kept.wipe(3);
    let mut reports = ALL.map(|id| kept.report(id).unwrap());
    reports[3].remembered = Some(CouncilRead { certified, proof });
    (kept, reports)
}

/// The same, but the kept side has passed more decrees than the lost one.
#[test]
fn a_restart_repeats_a_suspension_from_a_side_with_fewer_decrees() {
    let mild = vec![Order::Suspend(Suspension { venue: VenueId(1), pledgees: Pledgees::Keep })];
    for first in [Vec::new(), mild] {
        let (lost, kept) = (having_passed(&[suspend()]), having_passed(&[first]));
        let (kept, mut reports) = remembering(Some(lost), kept, &[Vec::new()]);
        // No landmark happens to be of the proof's height.
        reports.iter_mut().for_each(|it| it.landmarks = Default::default());
        let plan = draft(&kept, &reports, true).unwrap();
        let repeated = Vec::from_iter(plan.plan().suspensions());
        assert_eq!(repeated, [Suspension::blocking(VenueId(1))]);
    }
}

#[test]
fn an_old_proof_of_the_kept_side_suspends_no_venue_that_was_resumed() {
    let resume = vec![Order::Resume(VenueId(1))];
    let (kept, reports) = remembering(None, having_passed(&[suspend()]), &[resume]);
    let mut plan = draft(&kept, &reports, true).unwrap();
    assert_eq!((plan.plan().suspensions().count(), plan.leaves_out), (0, None));
    plan.approve(&kept.chain, &key(COUNCILLOR), &mut Notes::default()).unwrap();
    for id in [0, 3] {
        kept.sign_against((&reports, &[]), id, &mut plan, None).unwrap();
    }
}

/// What `signer` says to the plan, if the kept side has since suspended and resumed the same venue.
/// The two states could then be of one history.
fn answer_where_no_state_shows_the_fork(signer: u16) -> &'static str {
    let (lost, kept) = (having_passed(&[suspend()]), having_passed(&[Vec::new()]));
    let more = [suspend(), vec![Order::Resume(VenueId(1))]];
    let (kept, reports) = remembering(Some(lost), kept, &more);
    let [blind, mended] = [Vec::new(), suspend()].map(|orders| {
        let mut draft = Planner::new(&kept.chain, None, true);
        reports.iter().for_each(|it| draft.add(it.clone()).unwrap());
        let mut plan = draft.finish_with(Orders { orders, ..Orders::default() }).unwrap();
        plan.approve(&kept.chain, &key(COUNCILLOR), &mut Notes::default()).unwrap();
        code(kept.sign_against((&reports, &[]), signer, &mut plan, Some(Height(u64::MAX))))
    });
    assert_eq!(mended, "ok");
    blind
}

#[test]
fn a_signer_whose_folder_refutes_a_proof_demands_its_suspension() {
    assert_eq!(answer_where_no_state_shows_the_fork(0), "bad_orders");
}

#[test]
#[should_panic(expected = "known issue a-proof-from-a-long-fork-was-ignored")]
fn a_signer_that_lacks_the_height_of_a_lost_proof_demands_its_suspension() {
    let answer = answer_where_no_state_shows_the_fork(3);
    assert_eq!(answer, "bad_orders", "known issue a-proof-from-a-long-fork-was-ignored");
}

/// The councillor has signed two decrees of one serial, one on each side of a fork that no report shows.
#[test]
fn a_suspension_is_demanded_although_the_base_has_used_its_serial_unless_it_is_waived() {
    let (mut network, mut notes) = (Network::with_a_ledger(), Notes::default());
    let suspension = Order::Suspend(Suspension::blocking(VenueId(1)));
    notes.add_decree(&decree(&network, 1, vec![suspension]), Epoch(0));
    let mut rival = decree(&network, 1, Vec::new());
    rival.signatures.truncate(1);
    notes.add_decree(&rival, Epoch(0));
    network.commit(0, 0, Transaction::Decree(rival.into()));
    network.run_ms(1000);
    network.stop_all();
    let mut plan = network.draft(&ALL, true).unwrap();
    assert_eq!(code(plan.approve(&network.chain, &key(COUNCILLOR), &mut notes)), "bad_orders");
    notes.waive(1);
    assert_eq!(code(plan.approve(&network.chain, &key(COUNCILLOR), &mut notes)), "ok");
}

/// No report can show the suspension, since every disk that had it is lost.
#[test]
fn a_councillor_calls_for_no_plan_that_drops_a_suspension_which_it_has_signed() {
    let suspension = || Order::Suspend(Suspension::blocking(VenueId(1)));
    // A `resume` that it has signed may never have passed.
    for (is_lost, is_lifted, answer) in
        [(true, false, "bad_orders"), (true, true, "bad_orders"), (false, false, "ok")]
    {
        let (mut network, mut notes) = (Network::with_a_ledger(), Notes::default());
        network.run_ms(1000);
        let mut suspending = decree(&network, 1, vec![suspension()]);
        suspending.signatures.truncate(1);
        notes.add_decree(&suspending, Epoch(0));
        if is_lifted {
            notes.add_decree(&decree(&network, 2, vec![Order::Resume(VenueId(1))]), Epoch(0));
        }
        if !is_lost {
            network.commit(0, 0, Transaction::Decree(suspending.into()));
        }
        network.stop_all();
        [2, 3].into_iter().for_each(|id| network.wipe(id));
        let milder = Order::Suspend(Suspension { venue: VenueId(1), pledgees: Pledgees::Keep });
        for (orders, answer) in
            [(vec![], answer), (vec![milder], "bad_orders"), (vec![suspension()], "ok")]
        {
            let mut draft = Planner::new(&network.chain, None, true);
            ALL.into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
            let mut plan = draft.finish_with(Orders { orders, ..Orders::default() }).unwrap();
            assert_eq!(code(plan.approve(&network.chain, &key(COUNCILLOR), &mut notes)), answer);
        }
    }
}

/// Both were signed in advance, and another decree has passed after each. So either can still pass.
#[test]
fn a_mild_suspension_that_never_passed_silences_no_earlier_one() {
    let (mut network, mut notes) = (Network::with_a_ledger(), Notes::default());
    let suspend = |pledgees| vec![Order::Suspend(Suspension { venue: VenueId(1), pledgees })];
    for (serial, pledgees) in [(1, Pledgees::Block), (2, Pledgees::Keep)] {
        notes.add_decree(&decree(&network, serial, suspend(pledgees)), Epoch(0));
        let other = Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(0)) };
        let mut passing = decree(&network, serial, vec![other]);
        passing.signatures.truncate(1);
        network.commit(0, serial, Transaction::Decree(passing.into()));
    }
    network.run_ms(1000);
    network.stop_all();
    for (pledgees, answer) in [(Pledgees::Keep, "bad_orders"), (Pledgees::Block, "ok")] {
        let mut draft = Planner::new(&network.chain, None, true);
        ALL.into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
        let orders = Orders { orders: suspend(pledgees), ..Orders::default() };
        let mut plan = draft.finish_with(orders).unwrap();
        assert_eq!(code(plan.approve(&network.chain, &key(COUNCILLOR), &mut notes)), answer);
    }
}

#[test]
fn a_councillor_demands_nothing_that_a_decree_below_the_base_has_replaced() {
    let (mut network, mut notes) = (Network::with_a_ledger(), Notes::default());
    let issuer =
        |venue| Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(venue)) };
    let taking = vec![Order::Suspend(Suspension::blocking(VenueId(1))), issuer(0)];
    for (serial, orders) in [(1, taking), (2, vec![Order::Resume(VenueId(1)), issuer(1)])] {
        let mut passing = decree(&network, serial, orders);
        passing.signatures.truncate(1);
        notes.add_decree(&passing, Epoch(0));
        network.commit(0, serial, Transaction::Decree(passing.into()));
    }
    network.run_ms(1000);
    network.stop_all();
    let mut plan = network.draft(&ALL, true).unwrap();
    assert_eq!(code(plan.approve(&network.chain, &key(COUNCILLOR), &mut notes)), "ok");

    // The first of these may have passed in lost heights, and the second not.
    for (serial, venue) in [(3, 0), (4, 1)] {
        notes.add_decree(&decree(&network, serial, vec![issuer(venue)]), Epoch(0));
    }
    assert_eq!(code(plan.approve(&network.chain, &key(COUNCILLOR), &mut notes)), "bad_orders");
}

#[test]
#[should_panic(expected = "known limit last-signers-split")]
fn with_no_council_validators_that_split_evenly_come_to_one_plan() {
    let mut network = Network::drained(4);
    let mut plans = [(); 2].map(|()| network.draft(&ALL, false).unwrap());
    for id in ALL {
        network.stopped(id).sign(&mut plans[usize::from(id / 2)]).unwrap();
    }
    let is_complete = plans.iter_mut().any(|plan| {
        let codes = ALL.map(|id| code(network.stopped(id).sign(plan)));
        assert!(codes.iter().all(|it| ["ok", "already_signed"].contains(it)), "{codes:?}");
        plan.enact(&network.chain, false).is_ok()
    });
    assert!(is_complete, "known limit last-signers-split");
}

/// With one liar, the plan of the two can never have the four signatures that it needs.
#[test]
#[should_panic(expected = "known issue a-minority-of-signers-cannot-move")]
fn with_no_council_two_validators_of_five_move_to_the_plan_of_the_other_three() {
    let (mut network, all) = (Network::drained(5), [0, 1, 2, 3, 4]);
    let mut plans = [(); 2].map(|()| network.draft(&all, false).unwrap());
    for id in all {
        network.stopped(id).sign(&mut plans[usize::from(id / 3)]).unwrap();
    }
    let codes = all.map(|id| code(network.stopped(id).sign(&mut plans[0])));
    assert!(codes.iter().all(|it| ["ok", "already_signed"].contains(it)), "{codes:?}");
    let is_complete = plans[0].enact(&network.chain, false).is_ok();
    assert!(is_complete, "known issue a-minority-of-signers-cannot-move");
}
