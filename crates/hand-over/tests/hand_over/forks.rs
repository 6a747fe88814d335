//! The repair of a fork keeps the side that was chosen, and the history that both sides share.

use std::sync::Arc;
use std::time::Duration;

use tidewater_hand_over::{Consent, Planner, Proposal, Refusal};
use tidewater_store::Retention;
use tidewater_types::{AccountId, Height, HeightRecord, Transaction, ValidatorId, Verified, Wire};
use tidewater_validator::{Message, Witness};

use crate::network::{Network, code};

struct Fork {
    /// Validator 0 is of the lost side, and the others of the kept one.
    network: Network,
    /// The last payment that both sides have.
    shared: Arc<HeightRecord>,
    /// The kept side's next payment, which is over 256 heights below its last height.
    kept: Arc<HeightRecord>,
}

fn long_fork() -> Fork {
    let [(lost, ..), (mut network, shared, kept)] = [(1, 150), (2, 400)].map(|(nonce, last)| {
        let mut network = Network::of(4, 0);
        let shared = network.pay(0, 0);
        network.run_ms(2000);
        let own = network.pay(0, nonce);
        assert!(network.runs_until(60_000, |it| it.highest() > Height(last)));
        network.stop_all();
        (network, shared, own)
    });
    network.disks[0] = lost.disk(0).clone();
    Fork { network, shared, kept }
}

#[test]
fn a_chosen_height_is_never_taken_from_the_side_that_was_not_listed_first() {
    let Fork { mut network, kept, .. } = long_fork();
    let height = Some(kept.height());
    assert_eq!(code(network.draft_at(height, &[1, 0, 2, 3], true)), "bad_report");

    let mut draft = tidewater_hand_over::Planner::new(&network.chain, height, true);
    draft.add(network.stopped(1).report_up_to(height, [0; 32]).unwrap()).unwrap();
    [0, 2, 3].into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    assert_eq!(draft.finish().unwrap().plan().base, *kept.header());
}

#[test]
fn an_archive_on_the_lost_side_keeps_the_history_that_both_sides_share() {
    let Fork { mut network, shared, kept } = long_fork();
    let mut proposal = network.draft(&[1, 2, 3], true).unwrap();
    network.enact(&mut proposal, &[1, 2, 3]);
    let (archive, base) = (network.disk(0).copy(), *proposal.heights.last().unwrap());

    let mut apply = |proposal: Option<&Proposal>, asks_a_peer: bool, shared_to| {
        network.disks[0] = archive.copy();
        let consent = Consent { shared_to, ..Consent::default() };
        let ask = |header: &_| network.stopped(1).joins(header, &base).filter(|_| asks_a_peer);
        let applied =
            network.stopped(0).apply(proposal, consent, [0; 32], ask, |_| Ok::<_, Refusal>(()));
        applied.map(|_| {
            let reader = network.open(0).unwrap().reader;
            assert_eq!(reader.height(shared.height()).unwrap().header(), shared.header());
            assert_eq!(reader.height(kept.height()), None);
        })
    };
    assert_eq!(code(apply(Some(&proposal), false, None)), "ok");
    assert_eq!(code(apply(None, true, None)), "ok");
    assert_eq!(code(apply(None, false, None)), "side_unknown");
    assert_eq!(code(apply(None, false, Some(shared.height()))), "ok");
}

#[test]
fn a_receipt_that_migrated_images_lack_halts_them_all_until_it_is_given_up() {
    let all = [0, 1, 2, 3];
    let [mut network, mut images] = [(); 2].map(|()| Network::drained(4));
    all.into_iter().for_each(|id| network.start(id));
    network.run_ms(1000);
    let (empty, receipt) = (network.certified.last().unwrap().clone(), network.pay(0, 1));
    images.hand_over(&all, false);
    assert!(Witness::check(&empty.certified, None, &images.chain).is_err());

    let witness = Witness::check(&receipt.certified, None, &images.chain).unwrap().unwrap();
    images.validator(0).witness(witness);
    for _ in 0..2 {
        images.forked = Some([].into());
        images.run_ms(3000);
        assert_eq!(images.forked, Some(all.into()));
        images.stop_all();
        all.into_iter().for_each(|id| images.start(id));
    }
    images.stop_all();
    let shown =
        tidewater_hand_over::Planner::new(&images.chain, None, false).show(&receipt.certified);
    assert_eq!(shown.unwrap_err().hand_over_code(), Some("forked"));
    let mut plain = images.draft(&all, false).unwrap();
    assert_eq!(code(images.stopped(1).sign(&mut plain)), "would_give_up");
    images.forked = None;
    images.hand_over(&all, true);
    assert!(Witness::check(&receipt.certified, None, &images.chain).is_err());
    assert!(images.goes_on());
}

#[test]
fn a_peer_that_shows_a_rival_hand_over_stops_a_validator_only_if_a_quorum_signed_it() {
    let [mut network, mut images] = [(); 2].map(|()| Network::drained(4));
    let rival = network.hand_over(&[0, 1, 2], false).hand_over;
    images.hand_over(&[0, 1, 2, 3], false);
    images.forked = Some([].into());
    for (signers, stopped) in [(2, 0), (3, 1)] {
        let mut shown = rival.clone();
        shown.validators.truncate(signers);
        images.validator(0).receive(ValidatorId(3), Message::HandOver(shown.into()).encode());
        images.run_ms(100);
        assert_eq!(images.forked.as_ref().unwrap().len(), stopped);
    }
}

#[test]
fn a_receipt_of_the_other_side_is_noticed_however_far_below_the_base_it_lies() {
    let Fork { mut network, shared, kept } = long_fork();
    let lost = network.open(0).unwrap().reader.height(kept.height()).unwrap();
    for gives_up in [false, true] {
        for (receipt, expected) in [(&lost, "would_give_up"), (&shared, "ok")] {
            let mut draft = tidewater_hand_over::Planner::new(&network.chain, None, gives_up);
            draft.show(&receipt.certified).unwrap();
            (1..4).for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
            let proposal = draft.finish().unwrap();
            assert_eq!(
                code(network.stopped(1).consider(&proposal, None, None, |_| None)),
                expected
            );
        }
    }
}

/// Validator 0 stops early on the side that is lost, and 1 earlier still on the side that is kept.
/// Every disk with the base is then lost.
#[test]
fn going_back_never_takes_a_side_that_is_known_to_have_been_given_up() {
    for lost_payments in [1, 5] {
        let [mut lost, mut network] = [(); 2].map(|()| Network::of(4, 0));
        (0..lost_payments).for_each(|nonce| _ = lost.pay(0, 10 + nonce));
        lost.run_ms(2000);
        lost.stop_all();
        let kept = network.pay(0, 0);
        network.run_ms(1000);
        network.stop(1);
        assert!(network.runs_until(120_000, |it| it.highest() > lost.highest() + 300));
        network.stop_all();
        let first = network.hand_over(&[0, 2, 3], true);
        network.stop_all();
        let stays_behind = Proposal { state: None, ..first };
        network.apply(1, &stays_behind).unwrap();
        [2, 3].into_iter().for_each(|id| network.wipe(id));
        network.disks[0] = lost.disk(0).clone();

        let mut back = network.draft(&[0, 1, 2, 3], true).unwrap();
        let is_of_kept_side =
            network.stopped(1).joins(kept.header(), &back.plan().base) == Some(true);
        assert_eq!(is_of_kept_side, lost_payments == 5, "the base shows only a longer side");
        let signed = network.stopped(1).sign_discarding(&mut back, Some(Height(u64::MAX)));
        assert_eq!(code(signed), if is_of_kept_side { "ok" } else { "bad_plan" });
    }
}

#[test]
fn a_plan_disputes_the_numbers_that_its_side_gave_out_since_a_fork() {
    let open: Transaction = serde_json::from_str(r#"{"open": {"asset": 0}}"#).unwrap();
    // After over 256 heights, no report shows where the sides parted.
    for (last_lost, disputed) in [(30, 2), (400, 1)] {
        let [lost, mut network] = [(0, last_lost), (1, 40)].map(|(venue, last)| {
            let mut network = Network::with_a_ledger();
            network.commit(0, 0, open.clone());
            network.run_ms(2000);
            let opened_at = network.commit(venue, 1, open.clone()).height();
            assert!(network.runs_until(60_000, |it| it.highest() > opened_at + last));
            network.stop_all();
            network
        });
        assert_eq!(network.draft(&[0, 1, 2, 3], true).unwrap().plan().disputes_from, None);
        network.disks[0] = lost.disk(0).clone();
        let height = network.report(1).unwrap().heights.last().map(|it| it.height);
        let proposal = network.draft_at(height, &[1, 2, 3, 0], true).unwrap();
        assert_eq!(proposal.plan().disputes_from, Some(AccountId(disputed)));
    }
}

#[test]
fn a_liar_cannot_have_a_batch_from_before_a_give_up_run_again() {
    let mut network = Network::of(4, 0);
    let (base, lost) = (network.pay(0, 0).height(), network.pay(0, 1).batches[0].clone());
    network.run_ms(2000);
    network.stop_all();
    let mut proposal = network.draft_at(Some(base), &[0, 1, 2, 3], true).unwrap();
    for id in 0..4 {
        network.stopped(id).sign_discarding(&mut proposal, Some(Height(u64::MAX))).unwrap();
    }
    network.enact(&mut proposal, &[0, 1, 2, 3]);
    (0..4).for_each(|id| network.join(id, &proposal));
    network.pay(3, 2);
    let earlier = network.certified.len();
    network.validator(3).submit(Verified::vouch(lost), Duration::ZERO).unwrap();
    network.run_ms(10_000);
    assert!(
        network.certified[earlier..].iter().all(|it| it.batches.iter().all(|it| it
            .terms()
            .first_nonce
            .0
            != 1))
    );
    network.pay(0, 1);
}

#[test]
fn an_archive_drops_no_shared_history_on_landmarks_that_a_liar_has_thinned() {
    let Fork { mut network, .. } = long_fork();
    let mut proposal = network.draft(&[1, 2, 3], true).unwrap();
    network.enact(&mut proposal, &[1, 2, 3]);
    let mut landmarks = serde_json::to_value(&proposal.landmarks).unwrap();
    landmarks.as_array_mut().unwrap().truncate(1);
    proposal.landmarks = serde_json::from_value(landmarks).unwrap();
    let (consent, done) = (Consent::default(), |_| Ok::<_, Refusal>(()));
    let applied = network.stopped(0).apply(Some(&proposal), consent, [0; 32], |_| None, done);
    assert_eq!(code(applied), "side_unknown");
}

/// Validator 0 is gone, 1 has lost its disk, and no peer can say which side 3 is on.
#[test]
fn a_bare_quorum_starts_although_one_signer_had_long_been_down() {
    for is_archive in [false, true] {
        let mut network = Network::of(4, 0);
        network.run_ms(1000);
        network.stop(3);
        assert!(network.runs_until(120_000, |it| it.highest() > Height(320)));
        network.pay(2, 0);
        network.stop_all();
        network.wipe(1);
        let last = network.report(3).unwrap().heights.last().map(|it| it.height);
        let mut proposal = network.draft(&[1, 2, 3], true).unwrap();
        network.enact(&mut proposal, &[1, 2, 3]);
        let (mut seat, mut consent) = (network.stopped(3), Consent::default());
        match is_archive {
            true => consent.shared_to = last,
            false => seat.options.retention = Retention::Bytes(u64::MAX),
        }
        seat.apply(Some(&proposal), consent, [0; 32], |_| None, |_| Ok::<_, Refusal>(())).unwrap();
        (1..4).for_each(|id| network.join(id, &proposal));
        assert!(!is_archive || network.logged(3, last.unwrap()).is_some());
        assert!(network.goes_on());
    }
}

/// The images are from just after `apply`, so they have signed nothing in their epoch.
#[test]
fn images_from_a_hand_over_wait_for_its_silent_signers_and_for_no_others() {
    for signers in [&[0, 1, 2, 3][..], &[0, 1, 2]] {
        let mut network = Network::drained(4);
        network.hand_over(signers, false);
        network.stop_all();
        network.run_ms(61_000);
        network.operators_are_hasty = false;
        (0..3).for_each(|id| network.start(id));
        assert_eq!(network.goes_on(), !signers.contains(&3));
    }
}

#[test]
fn a_plan_from_old_images_ends_the_read_keys() {
    let [mut network, mut images] = [(); 2].map(|()| Network::drained(4));
    (0..4).for_each(|id| network.start(id));
    let lost = network.pay(0, 9);
    let proposal = images.draft(&[0, 1, 2, 3], true).unwrap();
    assert!(proposal.plan().base.next_position() < lost.header().next_position());
    assert!(proposal.plan().restarts(&images.chain));
}

/// The plan's digest does not cover its landmarks, and those of both sides are truly certified.
#[test]
fn a_liars_landmarks_have_no_archive_keep_the_lost_side() {
    let Fork { mut network, kept, .. } = long_fork();
    let lost = serde_json::to_value(network.report(0).unwrap().landmarks).unwrap();
    let mut proposal = network.draft(&[1, 2, 3], true).unwrap();
    network.enact(&mut proposal, &[1, 2, 3]);
    let (archive, mut lost) = (network.disk(0).copy(), lost.as_array().unwrap().clone());
    for _ in 0..10 {
        lost.pop();
        proposal.landmarks = serde_json::from_value(lost.clone().into()).unwrap();
        network.disks[0] = archive.copy();
        network.apply(0, &proposal).unwrap();
        assert!(network.open(0).unwrap().reader.height(kept.height()).is_none());
    }
}

#[test]
fn a_validator_of_a_forks_kept_side_does_not_say_that_it_gave_a_certificate_up() {
    let [(_, rival), (mut network, _)] = [1, 2].map(|nonce| {
        let mut network = Network::of(4, 0);
        let paid = network.pay(0, nonce);
        network.run_ms(2000);
        (network, paid)
    });
    let ours = network.logged(0, rival.height()).map(|it| it.certified.clone());
    let witness = Witness::check(&rival.certified, ours, &network.chain).unwrap().unwrap();
    network.validator(0).witness(witness);
    network.forked = Some([].into());
    network.run_ms(3000);
    network.stop_all();
    let mut proposal = network.draft(&[0, 1, 2, 3], true).unwrap();
    for id in 0..4 {
        network.stopped(id).sign_discarding(&mut proposal, Some(Height(u64::MAX))).unwrap();
    }
    network.chain.follow(proposal.hand_over.clone().into()).unwrap();
    assert_eq!(network.apply(0, &proposal).unwrap().unwrap().gave_up, None);
}

/// Has validator 1 sign the repair of a fork, once its drafter has made this `change`.
fn sign_a_forks_repair_after(change: impl Fn(&mut Proposal)) -> Result<(), Refusal> {
    let open: Transaction = serde_json::from_str(r#"{"open": {"asset": 0}}"#).unwrap();
    let [lost, mut network] = [(0, 30), (1, 40)].map(|(venue, last)| {
        let mut network = Network::with_a_ledger();
        let opened_at = network.commit(venue, 0, open.clone()).height();
        assert!(network.runs_until(60_000, |it| it.highest() > opened_at + last));
        network.stop_all();
        network
    });
    network.disks[0] = lost.disk(0).clone();
    let reports = [1, 2, 3, 0].map(|id| network.report(id).unwrap());
    let mut draft =
        Planner::new(&network.chain, reports[0].heights.last().map(|it| it.height), true);
    reports.iter().for_each(|it| draft.add(it.clone()).unwrap());
    let mut proposal = draft.finish().unwrap();
    assert!(proposal.plan().disputes_from.is_some_and(|first| first.0 < u32::MAX));
    change(&mut proposal);
    network.sign_against((&reports, &[]), 1, &mut proposal, Some(Height(u64::MAX))).map(drop)
}

#[test]
fn nobody_signs_a_forks_repair_that_disputes_too_few_numbers() {
    assert_eq!(code(sign_a_forks_repair_after(|_| ())), "ok");
    let hidings: [fn(&mut Proposal); 4] = [
        |_| (),
        |it| (it.fork, it.landmarks) = Default::default(),
        |it| {
            (it.heights, it.state) = (it.heights.all().last().cloned().into_iter().collect(), None)
        },
        |it| {
            let bare =
                |it: &Arc<_>| HeightRecord { results: Vec::new(), ..HeightRecord::clone(it) };
            it.heights = it.heights.all().iter().map(bare).map(Arc::new).collect();
        },
    ];
    for hide in hidings {
        for said in [None, Some(AccountId(u32::MAX))] {
            let signed = sign_a_forks_repair_after(|proposal| {
                hide(proposal);
                proposal.hand_over.plan.disputes_from = said;
            });
            assert!(matches!(signed, Err(Refusal::MisstatesFork)), "{signed:?}");
        }
    }
}

/// Clients that hold a receipt of the lost side would then doubt no number.
#[test]
fn nobody_signs_a_plan_that_says_it_has_looked_into_a_fork_which_nothing_shows() {
    let mut network = Network::drained(4);
    let reports = [0, 1, 2, 3].map(|id| network.report(id).unwrap());
    let mut proposal = network.draft(&[0, 1, 2, 3], true).unwrap();
    proposal.hand_over.plan.disputes_from = Some(AccountId(u32::MAX));
    assert_eq!(code(network.sign_against((&reports, &[]), 1, &mut proposal, None)), "bad_plan");
}

#[test]
fn a_forks_repair_is_signed_although_only_its_drafter_was_sent_the_lost_sides_report() {
    let Fork { mut network, .. } = long_fork();
    let reports = [1, 2, 3].map(|id| network.report(id).unwrap());
    let mut proposal = network.draft(&[1, 2, 3, 0], true).unwrap();
    assert!(proposal.plan().disputes_from.is_some());
    assert_eq!(code(network.sign_against((&reports, &[0]), 1, &mut proposal, None)), "ok");
}

#[test]
fn a_forks_repair_is_signed_as_it_was_drafted() {
    sign_a_forks_repair_after(|_| ()).unwrap();
}

#[test]
fn nobody_signs_a_plan_that_hides_the_fork_which_its_own_folder_is_of() {
    let Fork { mut network, .. } = long_fork();
    let height = network.report(0).unwrap().heights.last().map(|it| it.height);
    let mut draft = Planner::new(&network.chain, height, true);
    let report = |id| network.stopped(id).report_up_to(height, [0; 32]).unwrap();
    let reports = [1, 2, 3, 0].map(|id| network.of_this_attempt(report(id)));
    reports.iter().for_each(|it| draft.add(it.clone()).unwrap());
    let honest = draft.finish().unwrap();
    let mut hiding = Proposal { fork: Vec::new(), ..honest.clone() };
    hiding.hand_over.plan.disputes_from = None;
    for (mut plan, answer) in [(hiding, "bad_plan"), (honest, "ok")] {
        let signed =
            network.sign_against((&reports[..3], &[]), 0, &mut plan, Some(Height(u64::MAX)));
        assert_eq!(code(signed), answer);
    }
}

/// The signer is of the kept side, so its own folder shows nothing amiss.
#[test]
fn a_whole_folder_needs_every_report_since_its_drafter_may_hide_a_fork() {
    let Fork { mut network, .. } = long_fork();
    let reports = [1, 2, 3, 0].map(|id| network.report(id).unwrap());
    let mut draft = Planner::new(&network.chain, None, true);
    reports[..3].iter().for_each(|it| draft.add(it.clone()).unwrap());
    let mut hiding = draft.finish().unwrap();
    assert_eq!(hiding.plan().disputes_from, None);
    let mut sign =
        |sent| code(network.sign_against((sent, &[]), 1, &mut hiding, Some(Height(u64::MAX))));
    let sent: [&[_]; 3] = [&[], &reports[..3], &reports];
    assert_eq!(sent.map(&mut sign), ["reports_missing", "reports_missing", "bad_plan"]);
}

/// Only one reporter is of the kept side, so nothing vouches for its landmarks.
#[test]
fn an_archive_whose_fork_cannot_be_placed_is_refused_before_anything_is_sealed() {
    let Fork { mut network, shared, .. } = long_fork();
    [2, 3].into_iter().for_each(|id| network.wipe(id));
    let mut proposal = network.draft(&[1, 2, 3, 0], true).unwrap();
    let consider = |shared_to| {
        code(network.stopped(0).consider(&proposal, Some(Height(u64::MAX)), shared_to, |_| None))
    };
    assert_eq!([None, Some(shared.height())].map(consider), ["side_unknown", "ok"]);

    network.enact_discarding(&mut proposal, &[0, 1, 2, 3]);
    let apply = |shared_to| {
        let (consent, done) =
            (Consent { shared_to, ..Consent::default() }, |_| Ok::<_, Refusal>(()));
        code(network.stopped(0).apply(Some(&proposal), consent, [0; 32], |_| None, done))
    };
    assert_eq!([None, Some(shared.height())].map(apply), ["side_unknown", "ok"]);
}
