//! Every signer has the state at a plan's base, so no liar is ever its only holder.

use tidewater_hand_over::{Planner, Proposal, Refusal, Report};
use tidewater_store::Disk;
use tidewater_types::{Height, ValidatorId};

use crate::forging;
use crate::network::{Network, code};
use crate::rebuilding::{cut_under_load, hiding, signed};

const ALL: [u16; 4] = [0, 1, 2, 3];

/// Runs until no plan's heights reach back to the present one.
fn run_long(network: &mut Network) {
    let last = network.highest() + 300;
    assert!(network.runs_until(120_000, |it| it.highest() > last));
}

/// Damages every entry of the log that has `mark`, and removes the checkpoints up to `last`.
fn damage(network: &Network, id: u16, mark: &[u8], last: Height) {
    for (name, bytes) in network.files(id) {
        if let Some(rest) = name.strip_prefix("checkpoint-") {
            let digits = String::from_iter(rest.chars().take_while(char::is_ascii_digit));
            if Height(digits.parse().unwrap()) <= last {
                network.disk(id).remove(&name).unwrap();
            }
            continue;
        }
        for (at, _) in bytes.windows(mark.len()).enumerate().filter(|(_, it)| *it == mark) {
            network.disk(id).open(&name).unwrap().write_at(at as u64, b"damage").unwrap();
        }
    }
}

#[test]
fn an_empty_folder_signs_only_a_plan_that_gives_it_the_state() {
    let mut network = Network::of(4, 0);
    network.pay(0, 0);
    run_long(&mut network);
    network.stop_all();
    [2, 3].into_iter().for_each(|id| network.wipe(id));
    let chosen = Some(network.highest() - 20);
    assert_eq!(code(network.draft_at(chosen, &ALL, true)), "no_base");

    for height in [None, chosen] {
        let mut draft = Planner::new(&network.chain, height, true);
        for id in ALL {
            draft.add(network.stopped(id).report_up_to(height, [0; 32]).unwrap()).unwrap();
        }
        let whole = draft.finish().unwrap();
        let answer = |plan| code(network.stopped(2).consider(&plan, None, None, |_| None));
        assert_eq!(answer(Proposal { state: None, ..whole.clone() }), "too_far_behind");
        assert_eq!(answer(whole), "ok");
    }
}

/// Only validator 0 can rebuild the state at the chosen height. The others have later ones.
#[test]
fn nobody_gives_its_state_up_for_a_base_that_only_the_drafter_holds() {
    let mut network = Network::of(4, 0);
    let mark = network.pay(0, 0).header().results.0;
    run_long(&mut network);
    let chosen = network.highest();
    assert!(network.runs_until(60_000, |it| it.highest() > chosen + 100));
    network.stop_all();
    (1..4).for_each(|id| damage(&network, id, &mark, chosen));
    let mut draft = Planner::new(&network.chain, Some(chosen), true);
    for id in ALL {
        draft.add(Report { replays_from: Height(0), ..network.report(id).unwrap() }).unwrap();
    }
    let mut proposal = draft.finish().unwrap();
    let sign =
        |id| code(network.stopped(id).sign_discarding(&mut proposal, Some(Height(u64::MAX))));
    assert_eq!([1, 2, 3].map(sign), ["too_far_behind"; 3]);
}

/// Validator 3 drafts. It keeps the signed reports, but only the newest height and its state.
#[test]
fn an_empty_folder_refuses_a_plan_that_skips_heights_of_a_reporters_graph() {
    let cut = |seed| {
        let mut network = Network::of(4, seed);
        network.stall_percent = 80;
        network.run_ms(2000);
        cut_under_load(&mut network, 0, true);
        let logged = network.report(0).unwrap().heights.last().unwrap().height;
        (logged + 2 == network.highest()).then_some(())?;
        [1, 2].into_iter().for_each(|id| network.wipe(id));
        let newest = network.certified.iter().max_by_key(|it| it.height()).cloned();
        let mut draft = Planner::new(&network.chain, None, true);
        let lie =
            Report { heights: newest.into_iter().collect(), ..hiding(network.report(3).unwrap()) };
        let mut reports = vec![signed(&network, lie.clone())];
        reports.extend((0..3).map(|id| network.report(id).unwrap()));
        reports.iter().for_each(|it| draft.add(it.clone()).unwrap());
        let whole = draft.finish().ok().filter(|it| it.heights.all().len() > 1)?;
        Some((network, reports, whole, lie.heights))
    };
    let (network, reports, whole, heights) = (0..200).find_map(cut).unwrap();
    let state = Some(forging::snapshot(&network, network.highest()));
    let trimmed = Proposal { heights, state, ..whole.clone() };
    let sign = |mut plan| code(network.sign_against((&reports, &[]), 1, &mut plan, None));
    assert_ne!(sign(trimmed.clone()), "ok");
    assert_ne!(sign(Proposal { state: None, ..trimmed }), "ok");
    assert_eq!(sign(whole), "ok");
}

/// Validator 3 has lost an old parcel, and so its state is old, though its vertices lead to the top.
#[test]
fn a_reporter_that_lacks_an_old_parcel_stops_no_recovery() {
    let mut network = Network::of(4, 0);
    network.run_ms(1000);
    network.stop(3);
    let mut damaged = network.report(3).unwrap();
    damaged.state = Some(forging::snapshot(&network, damaged.heights.last().unwrap().height));
    network.start(3);
    network.pay(0, 0);
    while network.highest() < Height(330) {
        network.run_ms(500);
        damaged.remains.vertices.extend(network.report(0).unwrap().remains.vertices);
    }
    network.pay(0, 1);
    network.stop_all();
    network.wipe(1);
    damaged.remains.vertices.extend(network.report(0).unwrap().remains.vertices);
    damaged.token = network.report(3).unwrap().token;

    let mut draft = Planner::new(&network.chain, None, true);
    draft.add(signed(&network, damaged)).unwrap();
    (1..3).for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    network.enact(&mut draft.finish().unwrap(), &[1, 2, 3]);
}

/// Validator 0 stopped long ago, and 1 and 2 have lost their disks.
#[test]
fn a_liars_lone_height_that_nobody_can_reach_is_refused_by_its_name() {
    let mut network = Network::of(4, 0);
    network.run_ms(1000);
    network.stop(0);
    run_long(&mut network);
    network.stop_all();
    [1, 2].into_iter().for_each(|id| network.wipe(id));
    let mut draft = Planner::new(&network.chain, None, true);
    let lie = hiding(network.report(3).unwrap());
    draft.add(signed(&network, lie)).unwrap();
    (0..3).for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    let refusal = draft.finish().map(drop).unwrap_err();
    assert!(matches!(refusal, Refusal::NoState { holder: ValidatorId(3), .. }), "{refusal}");
    network.hand_over(&[0, 1, 2], true);
    assert!(network.goes_on());
}

/// Validator 0 alone holds the receipt: above the height that it reports, or beyond damage.
#[test]
fn a_payment_that_a_report_shows_beyond_its_heights_needs_consent() {
    let mut network = Network::of(4, 0);
    network.run_ms(1000);
    network.stop(1);
    network.run_ms(1000);
    let receipt = network.pay(0, 0);
    network.run_ms(1000);
    network.stop_all();
    [2, 3].into_iter().for_each(|id| network.wipe(id));
    let others = [1, 2, 3].map(|id| network.report(id).unwrap());
    let height = others[0].heights.last().map(|it| it.height);
    let stranded = [receipt].into_iter().collect();
    let damaged = Report { validator: ValidatorId(0), stranded, ..others[0].clone() };
    for own in
        [network.stopped(0).report_up_to(height, [0; 32]).unwrap(), signed(&network, damaged)]
    {
        let reports = [&[own][..], &others].concat();
        let mut draft = Planner::new(&network.chain, height, true);
        reports.iter().for_each(|it| draft.add(it.clone()).unwrap());
        let answer = network.sign_against((&reports, &[]), 2, &mut draft.finish().unwrap(), None);
        assert_eq!(code(answer), "would_give_up");
    }
}

#[test]
fn an_intact_folder_needs_no_consent_for_a_base_below_its_last_height() {
    let mut network = Network::drained(4);
    let mut proposal = network.draft_at(Some(network.highest() - 6), &ALL, true).unwrap();
    assert_eq!(code(network.sign(0, &mut proposal, None)), "ok");
}

#[test]
fn the_reports_of_an_earlier_attempt_stop_no_honest_plan() {
    let mut network = Network::drained(4);
    let mut reports = Vec::from(ALL.map(|id| network.report(id).unwrap()));
    ALL.into_iter().for_each(|id| network.start(id));
    assert!(network.goes_on());
    cut_under_load(&mut network, 1, true);
    [2, 3].into_iter().for_each(|id| network.wipe(id));
    reports.extend(ALL.map(|id| network.report(id).unwrap()));
    let highest = reports.iter().filter_map(|it| it.heights.last()).map(|it| it.height).max();
    let mut draft = Planner::new(&network.chain, highest, true);
    reports[4..].iter().for_each(|it| draft.add(it.clone()).unwrap());
    let mut proposal = draft.finish().unwrap();
    assert_eq!(code(network.sign_against((&reports, &[]), 0, &mut proposal, None)), "ok");
}

/// Validator 3 lies, and has a certificate for the base. Its copy has that height alone.
#[test]
fn a_liars_copy_takes_no_rebuilt_height_from_the_others() {
    let cut = |seed| {
        let mut network = Network::of(4, seed);
        network.stall_percent = 80;
        network.run_ms(2000);
        cut_under_load(&mut network, 0, true);
        network.wipe(3);
        let proposal = network.draft(&[0, 1, 3], true).unwrap();
        let base =
            network.certified.iter().find(|it| *it.header() == proposal.plan().base).cloned()?;
        (proposal.plan().rebuilt > 1).then_some((network, proposal, base))
    };
    let (mut network, mut honest, base) = (0..200).find_map(cut).unwrap();
    network.enact(&mut honest, &[0, 1, 3]);
    let lie = Proposal {
        heights: [base].into_iter().collect(),
        rebuilt: None,
        state: None,
        ..honest.clone()
    };
    for (id, mut merged, copy) in [(0, honest.clone(), lie.clone()), (1, lie, honest)] {
        merged.merge(copy, &network.chain).unwrap();
        assert!(network.apply(id, &merged).unwrap().unwrap().has_base);
    }
}
