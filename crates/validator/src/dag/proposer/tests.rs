//! The pacemaker, from the point of view of validator `a`.

use std::time::Duration;

use tidewater_consensus::{Citation, Decision, Orderer, Verdict};
use tidewater_types::{Committee, Digest, Protocol, Round, ValidatorId, ValidatorSet};

use tidewater_consensus::testing::{Figure, set, slot};

use super::lockstep::Lockstep;
use super::pacemaker::{Advice, Outlook, Pacemaker, Proposal};
use super::refusals::Refusals;
use super::{Proposer, View, lockstep};
use crate::Waits;
use crate::dag::bounded::{Holdup, Visibility};
use crate::dag::sync::intake::{MAX_UNCERTIFIED_ROUNDS, ROUNDS_FOR_A_LONG_STALL, rounds_for_liars};
use crate::fixture::config;
use crate::outbox::Outbox;
use crate::{Effect, Now, Record, Urgency};

const NOW: Duration = Duration::from_secs(100);
const LATER: Duration = Duration::from_secs(200);

fn outlook(active: &str, convicted: &str) -> Outlook {
    let convicted = set(convicted);
    Outlook { active: set(active), convicted, ..Outlook::default() }
}

fn pacemaker(figure: &Figure, floor: u64) -> Pacemaker {
    let waits = Waits { min_round: Duration::ZERO, ..Waits::default() };
    Pacemaker::new(figure.graph.committee(), ValidatorId(0), Round(floor), waits)
}

/// One whose history shows that everybody accuses `suspect`.
fn suspecting(figure: &Figure, floor: u64, suspect: &str) -> Pacemaker {
    let names = "x ".repeat(figure.graph.committee().size());
    let accusing = Figure::run(&format!(
        "validators {names} \n rounds 1-{floor}: all cite all and accuse {suspect}"
    ));
    let mut pacemaker = pacemaker(figure, floor);
    pacemaker.cited(
        &Vec::from_iter(accusing.graph.upwards_from(Round(floor))),
        Round(floor),
        Round(0),
    );
    pacemaker
}

/// Polls as a validator that holds the whole figure, but for its own vertices that it has yet to sign.
fn poll(pacemaker: &mut Pacemaker, figure: &Figure, outlook: Outlook, now: Duration) -> Advice {
    let (graph, orderer) = (&figure.graph, &figure.orderer);
    let (mut visibility, next) = (Visibility::new(ValidatorId(0)), pacemaker.next_round(orderer));
    for vertex in graph.upwards_from(graph.collected() + 1) {
        if vertex.author() != ValidatorId(0) || vertex.round() < next {
            visibility.accepted(graph, vertex);
        }
    }
    // A figure is collected by the heights that it takes to be certified.
    let certified = graph.collected() + orderer.round().since(orderer.collected());
    let outlook = Outlook { certified, ..outlook };
    let advice = pacemaker.poll(&View { graph, visibility: &visibility, orderer, outlook }, now);
    if let Advice::Propose(Proposal { round, layers, .. }) = &advice {
        let slots =
            layers.iter().flat_map(|it| it.authors.iter().map(|by| slot(it.round.0, by.index())));
        let parents = Vec::from_iter(slots.filter_map(|slot| graph.in_slot(slot).next()));
        pacemaker.cited(&parents, *round, graph.collected());
    }
    advice
}

/// How long a validator that has just started would wait, or `None` if it lacks a quorum.
fn wait(figure: &Figure, floor: u64, outlook: Outlook) -> Option<Duration> {
    match poll(&mut pacemaker(figure, floor), figure, outlook, NOW) {
        Advice::Propose(_) => Some(Duration::ZERO),
        Advice::WaitUntil(deadline) => Some(deadline - NOW),
        Advice::WaitForQuorum => None,
    }
}

/// The next proposal, after whatever wait comes first.
fn proposal(pacemaker: &mut Pacemaker, figure: &Figure, outlook: Outlook) -> Proposal {
    let mut now = NOW;
    loop {
        match poll(pacemaker, figure, outlook, now) {
            Advice::Propose(proposal) => return proposal,
            Advice::WaitUntil(deadline) => now = deadline,
            Advice::WaitForQuorum => panic!("there is no quorum"),
        }
    }
}

fn layers(proposal: &Proposal) -> Vec<(u64, ValidatorSet)> {
    proposal.layers.iter().map(|layer| (layer.round.0, layer.authors)).collect()
}

fn cited(figure: &Figure, round: u64, outlook: Outlook) -> Vec<(u64, ValidatorSet)> {
    layers(&proposal(&mut pacemaker(figure, round), figure, outlook))
}

const NO_WAIT: Option<Duration> = Some(Duration::ZERO);

fn round_wait() -> Option<Duration> {
    Some(Waits::default().round)
}

#[test]
fn nothing_is_proposed_without_a_quorum() {
    assert_eq!(wait(&Figure::run("round 1: a b cite all"), 2, outlook("abcd", "")), None);
}

#[test]
fn an_anchor_is_waited_for_unless_it_is_gone_or_convicted() {
    let figure = Figure::run("rounds 1-2: a b c cite all");
    assert_eq!(wait(&figure, 3, outlook("abcd", "")), round_wait());
    assert_eq!(wait(&figure, 3, outlook("abc", "")), NO_WAIT);
    assert_eq!(wait(&figure, 3, outlook("abcd", "d")), NO_WAIT);
}

#[test]
fn an_anchor_that_has_just_lost_its_link_is_waited_for() {
    let mut figure = Figure::run("round 1: all cite all \n round 2: a b c cite all");
    assert_eq!(wait(&figure, 3, outlook("abc", "")), round_wait());
    figure.extend("round 2: d cites all");
    assert_eq!(cited(&figure, 3, outlook("abc", "")), [(2, set("abcd"))]);
}

/// Nothing is ordered, as if the first slot were undecided. The leader of the round before is
/// missing, and in these rounds is somebody else.
#[test]
fn the_wait_for_an_anchor_grows_by_half_with_each_round_by_which_a_height_is_overdue() {
    let waits = [4, 6, 7, 8, 12].map(|round| {
        let mut figure = Figure::run(&format!("rounds 1-{}: all cite all", round - 2));
        let leader = figure.orderer.leaders_of(Round(round - 1))[0];
        let others = set("abcd").iter().filter(|id| *id != leader);
        let others = String::from_iter(others.flat_map(|id| [char::from(b'a' + id.0 as u8), ' ']));
        figure.extend(&format!("round {}: {others} cite all", round - 1));
        wait(&figure, round, outlook("abcd", "")).unwrap().as_millis()
    });
    assert_eq!(waits, [2, 3, 4, 5, 9].map(|halves| halves * 170));
}

/// Nothing is ordered, as if the first slot were undecided. A vote for the anchor of two rounds
/// before is still to come, and decides whether the proposal is a certificate.
#[test]
fn the_wait_for_a_vote_never_falls_in_a_stall_and_comes_to_outlast_the_liars() {
    let waits = Vec::from_iter((4..40).map(|round| {
        let mut figure = Figure::run(&format!("rounds 1-{}: all cite all", round - 2));
        let name = |id: ValidatorId| char::from(b'a' + id.0 as u8);
        let leader = figure.orderer.leaders_of(Round(round - 2))[0];
        let others = Vec::from_iter(set("bcd").iter().filter(|id| *id != leader).map(name));
        let (late, abstainer) = (others[0], others[1]);
        for author in "abcd".chars().filter(|it| *it != late) {
            let but =
                if author == abstainer { format!(" but {}", name(leader)) } else { "".into() };
            figure.extend(&format!("round {}: {author} cites all{but}", round - 1));
        }
        let (mut pacemaker, mut now) = (pacemaker(&figure, round), NOW);
        while let Advice::WaitUntil(then) = poll(&mut pacemaker, &figure, outlook("abcd", ""), now)
        {
            now = then;
        }
        (now - NOW).as_millis()
    }));
    assert!(waits.is_sorted() && waits[0] == 340, "{waits:?}");
    assert!(waits[6 - 4] > waits[0] && waits[16 - 4] > 2100 && waits[35] < 3000, "{waits:?}");
}

/// The leader of every round from the second on is cited by nobody, and that of the last is missing.
#[test]
fn skipped_rounds_do_not_lengthen_the_wait() {
    let mut figure = Figure::run("round 1: all cite all");
    let protocol = Protocol { anchors_per_round: 1, ..Protocol::default() };
    figure.orderer = Orderer::genesis(figure.graph.committee(), protocol);
    figure.extend("round 2 lines up d \n round 3 lines up b \n round 2: all cite all");
    for (round, leader) in (3..8).zip("dbdbd".chars()) {
        let authors = if round == 7 { "a c d" } else { "all" };
        figure.extend(&format!("round {round}: {authors} cite all but {leader}"));
    }
    assert_eq!(wait(&figure, 8, outlook("abcd", "")), round_wait());
}

#[test]
fn a_late_quorum_leaves_only_the_grace() {
    let mut figure = Figure::run("round 1: a b c cite all");
    let (mut pacemaker, all) = (pacemaker(&figure, 2), outlook("abcd", ""));
    proposal(&mut pacemaker, &figure, all);
    figure.extend("round 2: a b c cite all");
    let pace = poll(&mut pacemaker, &figure, all, LATER);
    assert_eq!(pace, Advice::WaitUntil(LATER + Waits::default().grace));
}

#[test]
fn f_plus_one_proposals_end_a_wait_and_f_do_not() {
    let mut figure = Figure::run("rounds 1-2: a b c cite all \n round 3: b cites all");
    assert_eq!(wait(&figure, 3, outlook("abcd", "")), round_wait());
    figure.extend("round 3: c cites all");
    assert_eq!(wait(&figure, 3, outlook("abcd", "")), NO_WAIT);
}

/// Each round has its anchor, so that nothing but a vote for d6 is waited for.
#[test]
fn votes_that_may_yet_make_a_quorum_are_waited_for() {
    let figure = Figure::run(
        "validators a b c d e f g
         rounds 1-5: a b c d e cite all
         order all heights
         round 6 lines up d e c a f b g
         round 7 lines up f b g d e c a
         round 6: all cite all
         round 7: a b c d cite all; f cites a b c e f
         order all heights",
    );
    assert_eq!(wait(&figure, 8, outlook("abcdefg", "")), round_wait());
    assert_eq!(wait(&figure, 8, outlook("abcdf", "")), NO_WAIT);
}

/// How long each of seven rounds lasts, and how many of them end in a certificate. The primaries
/// are d and f, and b and g abstain. The anchor comes `anchor_ms` into each round, and the vote
/// of e after `vote_ms(round)`.
fn beside_abstainers(anchor_ms: u64, vote_ms: impl Fn(u64) -> u64) -> (Vec<u64>, usize) {
    let mut figure =
        Figure::run("validators a b c d e f g \n rounds 1-3: all cite all \n order all heights");
    let (mut pacemaker, all) = (pacemaker(&figure, 4), outlook("abcdefg", ""));
    proposal(&mut pacemaker, &figure, all);
    let (mut began, mut lengths, mut certificates) = (NOW, Vec::new(), 0);
    for round in 4..11 {
        let (leader, last) = if round % 2 == 0 { ('d', 'f') } else { ('f', 'd') };
        let mut arrivals = vec![
            (10, format!("round {round}: a c {last} cite all; b g cite all but {last}")),
            (anchor_ms, format!("round {round}: {leader} cites all")),
            (vote_ms(round), format!("round {round}: e cites all")),
        ];
        let signed = (5..2000).step_by(5).find_map(|ms| {
            arrivals.extract_if(.., |(at, _)| *at <= ms).for_each(|(_, it)| figure.extend(&it));
            match poll(&mut pacemaker, &figure, all, began + Duration::from_millis(ms)) {
                Advice::Propose(proposal) => Some((ms, proposal.layers[0].authors)),
                _ => None,
            }
        });
        let (ms, cited) = signed.expect("every wait ends");
        arrivals.iter().for_each(|(_, it)| figure.extend(it));
        figure.extend("order all heights");
        certificates += usize::from((set("acdef") - cited).is_empty());
        lengths.push(ms);
        began += Duration::from_millis(ms);
    }
    (lengths, certificates)
}

#[test]
fn a_vote_that_is_late_now_and_then_is_waited_for_past_the_timeout() {
    let (lengths, certificates) =
        beside_abstainers(100, |round| [150, 150, 600][round as usize % 3]);
    assert_eq!(certificates, 7, "{lengths:?}");
}

#[test]
fn votes_that_are_always_late_cost_one_timeout_more_in_all() {
    let (lengths, _) = beside_abstainers(100, |round| if round == 4 { 150 } else { 5000 });
    assert_eq!(lengths, [150, 680, 340, 340, 340, 340, 340]);
}

#[test]
fn an_anchor_that_comes_at_the_last_moment_earns_no_longer_wait_for_votes() {
    let (lengths, _) = beside_abstainers(315, |round| if round == 4 { 150 } else { 5000 });
    assert_eq!(lengths, [315, 340, 340, 340, 340, 340, 340]);
}

/// One more would make its vertex invalid. Seven others and it have each stopped in another round.
#[test]
fn a_proposal_cites_eight_rounds_at_most_and_its_own_last_vertex_among_them() {
    let (stopping, running) = ("a b c d e f g h", "i j k l m n o p q r s t u v w x y");
    let mut figure = Figure::run(&format!("validators {stopping} {running}"));
    figure.extend("round 1: all cite all");
    for (round, last) in (2..).zip(stopping.split(' ').skip(1).chain([""])) {
        figure.extend(&format!("round {round}: {last} {running} cite {running}"));
    }
    let cited = cited(&figure, 10, outlook("", ""));
    assert_eq!((cited.len(), cited[7]), (8, (1, set("a"))));
}

/// The others' vertices of round 7 are a quorum, and not a quorum of votes for d6.
#[test]
fn a_suspect_is_cited_if_a_quorum_of_votes_needs_it() {
    for (vote_of_e, expected) in [("all", "abcde"), ("a b c e f", "abcdeg")] {
        let figure = Figure::run(&format!(
            "validators a b c d e f g
             rounds 1-5: a b c d e cite all
             order all heights
             round 6 lines up d e c a f b g
             round 6: a b c d e f cite all
             round 7: a b c d g cite all; e cites {vote_of_e}"
        ));
        let proposal = proposal(&mut suspecting(&figure, 8, "g"), &figure, outlook("abcdeg", ""));
        assert_eq!(layers(&proposal)[0], (7, set(expected)));
    }
}

#[test]
fn a_suspect_is_cited_for_a_quorum_only_if_nobody_else_may_yet_come() {
    let figure = Figure::run("round 1: a b d cite all");
    for (active, is_cited) in [("abd", true), ("abcd", false)] {
        let mut pacemaker = suspecting(&figure, 2, "d");
        let advice = poll(&mut pacemaker, &figure, outlook(active, ""), NOW);
        assert_eq!(matches!(advice, Advice::Propose(_)), is_cited);
        let limited = Holdup::Limited { parents: Round(1), cited: set("ab") };
        assert_eq!(pacemaker.holdup(NOW), if is_cited { Holdup::None } else { limited });
        let late = NOW + Waits::default().round;
        assert_eq!(pacemaker.holdup(late), if is_cited { Holdup::Late } else { limited });
    }
}

#[test]
fn waits_grow_only_when_more_than_f_distinct_anchors_fail() {
    let backoff = |authors: &str| {
        let mut figure = Figure::run("validators a b c d e f g");
        let mut pacemaker = pacemaker(&figure, 1);
        for round in 1..20 {
            proposal(&mut pacemaker, &figure, outlook("abcdefg", ""));
            let authors = if round == 1 { "all cite all" } else { authors };
            figure.extend(&format!("round {round}: {authors}"));
        }
        pacemaker.backoff()
    };
    assert_eq!(backoff("a b c d e cite all"), 1);
    // Each is cited by four, which is too few to commit and too many to skip.
    assert!(
        backoff("a b cite a b c d e; c d cite c d e f g; e f cite a b e f g; g cites a c d f g")
            > 1
    );
}

#[test]
fn every_wait_doubles_once_heights_have_shown_two_leaders_of_four_to_fail() {
    let decided = |(round, author), is_skipped: bool, direct| {
        let slot = slot(round, author);
        let anchor = Citation { slot, digest: Digest::default() };
        let verdict = Some(if is_skipped { Verdict::Skip } else { Verdict::Commit(anchor) });
        Decision { slot, verdict, direct }
    };
    let figure = Figure::run("rounds 1-2: a b c cite all");
    for entered in [NOW, LATER] {
        let (mut pacemaker, waits) = (pacemaker(&figure, 1), Waits::default());
        let outlook = outlook("abcd", "");
        poll(&mut pacemaker, &figure, outlook, NOW);
        pacemaker.decided(&[decided((2, 1), true, true), decided((3, 2), false, false)]);
        proposal(&mut pacemaker, &figure, outlook);
        assert_eq!(pacemaker.backoff(), 2);

        let deadline = (NOW + 2 * waits.round).max(entered + 2 * waits.grace);
        assert_eq!(poll(&mut pacemaker, &figure, outlook, entered), Advice::WaitUntil(deadline));
    }
}

#[test]
fn a_round_is_jumped_only_when_its_slots_are_decided() {
    let mut figure = Figure::run("rounds 1-7: b c d cite all");
    let next =
        |figure: &Figure| proposal(&mut pacemaker(figure, 2), figure, outlook("abcd", "")).round;
    assert_eq!(next(&figure), Round(2));
    figure.extend("order all heights");
    assert_eq!(figure.orderer.round(), Round(5));
    assert_eq!(next(&figure), Round(7));
}

#[test]
fn rounds_slow_down_while_nothing_is_certified() {
    let pause = |round: u64| {
        let figure = Figure::run(&format!("rounds 1-{}: all cite all", round - 1));
        wait(&figure, round, outlook("abcd", "")).unwrap()
    };
    assert_eq!(
        [12, 13, 15, 27, 88, 96].map(|round| pause(round).as_millis() / 340),
        [0, 1, 2, 8, 8, 32]
    );
    assert!(pause(159) > Duration::from_secs(40));
}

/// Liars can hold a whole rotation, after the 27 rounds in which the pause grows.
#[test]
fn the_pause_does_not_double_before_every_validator_has_had_its_turn_to_lead() {
    for size in [4, 31, 64, 100, 150, 256] {
        let waits = Waits::default();
        let pause = |round| lockstep::pause(size, Round(0), Round(round), waits).unwrap();
        assert_eq!(pause(27 + size as u64 + 12), 8 * waits.round);
        let usual = MAX_UNCERTIFIED_ROUNDS + rounds_for_liars(size);
        assert!(pause(usual) > Duration::from_secs(40));
        // It reaches a day with hundreds of the graph's rounds to spare.
        assert!(pause(usual + ROUNDS_FOR_A_LONG_STALL - 320) > Duration::from_secs(86_400));
    }
}

/// The pause of each round of a stall that lasts for as long as the graph does, with the stall's
/// age when it begins. Peers link in the rounds for which `links` says so.
fn pauses_of_a_stall(size: usize, links: impl Fn(u64) -> bool) -> Vec<(Duration, Duration)> {
    let last = MAX_UNCERTIFIED_ROUNDS + rounds_for_liars(size) + ROUNDS_FOR_A_LONG_STALL;
    let (mut lockstep, mut outlook) = (Lockstep::new(size, Waits::default()), Outlook::default());
    let pause = |round| {
        let now = outlook.stalled_for;
        outlook.linked_at = if links(round) { now } else { outlook.linked_at };
        let end = lockstep.end_of_pause((Round(round), now), Round(round - 1), outlook, now)?;
        outlook.stalled_for = end;
        Some((now, end - now))
    };
    (1..last).filter_map(pause).collect()
}

#[test]
fn it_would_take_a_century_to_use_up_the_graph_however_often_peers_link() {
    for (size, every) in [4, 150, 256].into_iter().flat_map(|n| [1, 13, 50, 999].map(|m| (n, m))) {
        let (age, _) = *pauses_of_a_stall(size, |round| round % every == 0).last().unwrap();
        assert!(age.as_secs() > 100 * 366 * 86_400, "{age:?} at {size}, linking every {every}");
    }
}

/// Liars can spend the quick rounds, which leaves the next ones as slow as they can be.
#[test]
fn no_round_takes_over_a_seventh_of_a_stall_once_that_has_lasted_for_a_minute() {
    for (size, from) in [4, 150].into_iter().flat_map(|n| (60..400).map(move |from| (n, from))) {
        for links in [0, 1, 13, 100] {
            let pauses = pauses_of_a_stall(size, |round| (from..from + links).contains(&round));
            let mut late = pauses.into_iter().filter(|(age, _)| age.as_secs() >= 60);
            let slow = late.find(|(age, pause)| *pause > *age / 7);
            assert_eq!(slow, None, "at {size}, with {links} links from round {from}");
        }
    }
}

#[test]
fn no_timer_shortens_the_pause() {
    let least = Duration::from_millis(1);
    let hasty = Waits { min_round: Duration::ZERO, round: least, grace: least, ..Waits::default() };
    let pauses = |waits| [13, 88, 159].map(|at| lockstep::pause(4, Round(0), Round(at), waits));
    assert_eq!(pauses(hasty), pauses(Waits::default()));
}

/// Liars can have it order heights that most cannot (`estrange`), and make any honest peer seem to have gone.
#[test]
fn neither_uncertified_heights_nor_silent_peers_shorten_the_pause() {
    let mut figure = Figure::run("rounds 1-45: all cite all \n order all heights");
    let certified = figure.graph.collected();
    figure.extend("rounds 46-69: all cite all");
    while figure.orderer.next(&figure.graph).is_some() {}
    assert_eq!((figure.orderer.round(), figure.graph.collected()), (Round(67), certified));
    assert_eq!(wait(&figure, 70, outlook("a", "")), Some(8 * Waits::default().round));
}

/// No round is collected yet, so the graph does not show how far certification has come.
#[test]
fn uncertified_heights_do_not_shorten_the_pause_in_the_first_rounds_of_an_epoch() {
    let mut figure = Figure::run("rounds 1-29: all cite all");
    while figure.orderer.next(&figure.graph).is_some() {}
    let (graph, orderer) = (&figure.graph, &figure.orderer);
    let visibility = &Visibility::new(ValidatorId(0));
    let view = View { graph, visibility, orderer, outlook: outlook("abcd", "") };
    let advice = pacemaker(&figure, 30).poll(&view, NOW);
    assert_eq!(advice, Advice::WaitUntil(NOW + 8 * Waits::default().round));
}

/// Echoes would add to the load of a network that cannot keep up.
#[test]
fn nothing_is_echoed_while_only_certification_lags() {
    let mut figure = Figure::run("rounds 1-45: all cite all \n order all heights");
    figure.extend("rounds 46-69: all cite all");
    while figure.orderer.next(&figure.graph).is_some() {}
    let mut pacemaker = pacemaker(&figure, 70);
    assert!(matches!(
        poll(&mut pacemaker, &figure, outlook("abcd", ""), NOW),
        Advice::WaitUntil(_)
    ));
    assert_eq!(pacemaker.holdup(NOW), Holdup::None);
}

/// Nothing is missing, and nothing is too heavy. Liars could change the latter at the last moment.
#[test]
fn in_lockstep_every_vertex_takes_the_slow_path_and_only_an_honest_proposal_ends_the_pause() {
    let mut figure = Figure::run("rounds 1-19: all cite all \n round 20: b cites all");
    let (mut pacemaker, all) = (suspecting(&figure, 20, "c"), outlook("abcd", ""));
    assert!(matches!(poll(&mut pacemaker, &figure, all, NOW), Advice::WaitUntil(_)));
    assert_eq!(pacemaker.holdup(NOW), Holdup::Limited { parents: Round(19), cited: set("") });
    figure.extend("round 20: c cites all");
    assert!(matches!(poll(&mut pacemaker, &figure, all, NOW), Advice::Propose(_)));
}

#[test]
fn suspicion_leaves_out_neither_the_quorum_nor_the_only_anchor() {
    let first = Figure::run("round 1: all cite all");
    assert_eq!(cited(&first, 2, outlook("abcd", "d")), [(1, set("abc"))]);
    let mut alone = Figure::run("rounds 1-4: all cite all");
    let protocol = Protocol { anchors_per_round: 1, ..Protocol::default() };
    alone.orderer = Orderer::genesis(alone.graph.committee(), protocol);
    alone.extend("round 4 lines up d");
    for (convicted, parents) in [("", "abcd"), ("d", "abc")] {
        let proposal =
            proposal(&mut suspecting(&alone, 5, "d"), &alone, outlook("abcd", convicted));
        assert_eq!(layers(&proposal), [(4, set(parents))]);
    }
}

/// Liveness rests on the latter, since lockstep makes every honest vertex public.
#[test]
fn a_suspect_that_leads_in_the_rotation_is_passed_over_unless_its_anchor_is_public() {
    let mut far = Figure::run("rounds 1-11: all cite all");
    let is_ds = |round: &u64| far.orderer.leaders_of(Round(*round))[0] == ValidatorId(3);
    let round = (12..16).find(is_ds).unwrap();
    far.extend(&format!("rounds 12-{round}: all cite all"));
    let cited = |far: &Figure| {
        layers(&proposal(&mut suspecting(far, round + 1, "d"), far, outlook("abcd", "")))
    };
    assert_eq!(cited(&far), [(round, set("abc"))]);
    far.extend(&format!("round {}: b c d cite all", round + 1));
    assert_eq!(cited(&far), [(round, set("abcd"))]);
}

/// A parcel needs three acknowledgements of four. If `d` is left out and `c` lies, it has two.
#[test]
fn a_suspect_is_cited_once_a_parcel_has_waited_for_its_acknowledgement() {
    for (last, by_c, parents) in [(7, "", "abcd"), (6, "", "abc"), (7, " and ack a1", "abc")] {
        let mut figure = Figure::run("round 1: all cite all");
        figure.orderer = Orderer::genesis(figure.graph.committee(), Protocol::default());
        figure.extend(&format!(
            "round 2: a b cite a b c and ack a1; c cites a b c{by_c}; d cites all and ack a1
             rounds 3-{last}: a b c cite a b c; d cites all
             order all heights"
        ));
        let mut pacemaker = suspecting(&figure, last + 1, "d");
        let history = figure.graph.upwards_from(Round(1)).filter(|it| it.author().0 < 3);
        pacemaker.cited(&Vec::from_iter(history), Round(last), Round(0));
        let proposal = proposal(&mut pacemaker, &figure, outlook("abcd", ""));
        assert_eq!(layers(&proposal), [(last, set(parents))], "{last}{by_c}");
    }
}

#[test]
fn a_suspect_is_passed_over_for_its_backup() {
    let mut figure = Figure::run("round 2 lines up d c b a \n round 1: a b c cite all");
    figure.extend("round 2: a b d cite all");
    assert_eq!(wait(&figure, 3, outlook("abcd", "d")), None);
    figure.extend("round 2: c cites all");
    assert_eq!(cited(&figure, 3, outlook("abcd", "d")), [(2, set("abc"))]);
}

/// Follows a figure of four round by round, one in each `round_ms`, and returns the last proposal.
fn follow(
    figure: &mut Figure,
    pacemaker: &mut Pacemaker,
    rounds: &[&str],
    round_ms: u64,
) -> Proposal {
    let mut last = Proposal::default();
    for (round, line) in (1..).zip(rounds) {
        figure.extend(&format!("round {round}: {line}"));
        let mut now = Duration::from_millis(round * round_ms);
        last = loop {
            match poll(pacemaker, figure, outlook("abcd", ""), now) {
                Advice::Propose(proposal) => break proposal,
                Advice::WaitUntil(deadline) => now = deadline,
                Advice::WaitForQuorum => panic!("there is no quorum"),
            }
        };
        figure.extend("order all heights");
    }
    last
}

/// d2 has three votes. In the first case only two of round 4 cite them all, and in the second the third is
/// d's own, which it holds back until its anchor of round 8.
#[test]
fn a_leader_whose_anchor_is_not_committed_directly_in_good_time_is_complained_of() {
    let (all, votes) = ("all cite all", "a b d cite all; c cites a b c");
    for (certificates, complaints) in [
        ("a b cite all; c cites a b c; d cites b c d", "d"),
        ("a b cite all; c cites a b c", "d"),
        ("a b d cite all; c cites a b c", ""),
    ] {
        let mut figure = Figure::run("round 2 lines up d c b a");
        let mut pacemaker = pacemaker(&figure, 2);
        let last =
            follow(&mut figure, &mut pacemaker, &[all, all, votes, certificates, all, all], 100);
        assert_eq!(last.complaints, set(complaints));
    }
}

/// Two of four pass over d2, so it can be neither committed nor skipped.
#[test]
fn a_leader_that_splits_the_votes_is_refused_at_once_and_never_more_than_f_are() {
    let refusals = |rounds: usize| {
        let mut lines = vec!["all cite all"; 2];
        // The other primary is passed over likewise.
        lines.resize(rounds, "a b cite a b c; c d cite a c d");
        let mut figure = Figure::run("round 2 lines up d c b a");
        let mut pacemaker = pacemaker(&figure, 2);
        follow(&mut figure, &mut pacemaker, &lines, 1000).refusals
    };
    assert_eq!([2, 3].map(refusals), [set(""), set("d")]);
    assert!((4..9).all(|rounds| refusals(rounds).len() == 1));
}

#[test]
fn nobody_is_refused_once_lockstep_has_gone_on_for_long() {
    let figure = Figure::run("rounds 1-2: all cite all \n round 3: a b cite a b c; c d cite all");
    let mut refusals = Refusals::default();
    refusals.proposed(Round(3), figure.orderer.leaders_of(Round(2)));
    let judged =
        [4, 27, 28].map(|at| refusals.judge(&figure.graph, &figure.orderer, Round(0), Round(at)));
    assert_eq!(judged, [set("d"), set("d"), set("")]);
}

/// The third certificate for d2 comes only after its commit was due.
#[test]
fn a_late_certificate_clears_a_leader() {
    let mut figure = Figure::run(
        "rounds 1-2: all cite all
         round 3: a b d cite all; c cites a b c
         round 4: a b cite all; c cites a b c",
    );
    let mut refusals = Refusals::default();
    refusals.proposed(Round(3), figure.orderer.leaders_of(Round(2)));
    assert_eq!(refusals.judge(&figure.graph, &figure.orderer, Round(0), Round(6)), set(""));
    assert_eq!(refusals.judge(&figure.graph, &figure.orderer, Round(0), Round(7)), set("d"));
    figure.extend("round 4: d cites all");
    assert_eq!(refusals.judge(&figure.graph, &figure.orderer, Round(0), Round(8)), set(""));
}

#[test]
fn both_primaries_are_complained_of_if_their_rounds_are_slow() {
    let slow_ms = Waits::default().slow_round.as_millis() as u64;
    for (round_ms, complaints) in [(slow_ms, ""), (slow_ms + 1, "bd")] {
        let mut figure = Figure::run("");
        let mut pacemaker = pacemaker(&figure, 2);
        let last = follow(&mut figure, &mut pacemaker, &["all cite all"; 11], round_ms);
        assert_eq!(last.complaints, set(complaints));
    }
}

#[test]
fn a_suspect_with_no_backup_is_not_waited_for_in_a_named_round() {
    let mut figure = Figure::run(
        "rounds 1-2: all cite all and accuse d \n rounds 3-4: a b c cite all and accuse d",
    );
    let protocol = Protocol { anchors_per_round: 1, ..Protocol::default() };
    figure.orderer = Orderer::genesis(figure.graph.committee(), protocol);
    figure.extend("round 4 lines up d");
    let (mut pacemaker, outlook) = (pacemaker(&figure, 4), outlook("abcd", ""));
    proposal(&mut pacemaker, &figure, outlook);
    let pace = poll(&mut pacemaker, &figure, outlook, NOW);
    assert!(matches!(pace, Advice::Propose(_)));
}

#[test]
fn a_backup_is_waited_for_only_if_those_before_it_are_gone() {
    let mut figure = Figure::run("validators a b c d e f g \n round 2 lines up d e c a f b g");
    figure.extend("round 1: a b c e f g cite all \n round 2: a b c f g cite all");
    assert_eq!(wait(&figure, 3, outlook("abcefg", "")), round_wait());
    figure.extend("round 2: d cites all");
    assert_eq!(wait(&figure, 3, outlook("abcdefg", "")), NO_WAIT);
}

#[test]
fn a_leader_that_has_failed_is_not_waited_for_in_its_remaining_rounds() {
    let mut figure = Figure::run("round 2 lines up d c b a \n round 4 lines up d c b a");
    let mut pacemaker = pacemaker(&figure, 2);
    follow(&mut figure, &mut pacemaker, &["a b c cite all"; 3], 1000);
    figure.extend("round 4: a b c cite all \n order all heights");
    assert_eq!(wait(&figure, 5, outlook("abcd", "")), round_wait());
    assert!(matches!(poll(&mut pacemaker, &figure, outlook("abcd", ""), NOW), Advice::Propose(_)));
}

/// Of 64 validators, c fills three vertices with acknowledgements, and shows them all at once. Each
/// takes a whole share, so the next is cited only when the one before is public.
#[test]
fn outsize_vertices_are_brought_in_one_at_a_time() {
    let names = |round| ('a'..='h').map(move |carrier| format!("{carrier}{round} "));
    let acks: String = (1..=8).flat_map(names).collect();
    for (citers_of_the_first, expected) in [("c", Some(8)), ("a c", None), ("all", Some(9))] {
        let mut figure = Figure::run(&format!("validators {}", "x ".repeat(64)));
        figure.extend("rounds 1-7: all cite all \n order all heights");
        for round in 8..11 {
            figure.extend(&format!("round {round}: c cites all and ack {acks}"));
            match (round, citers_of_the_first) {
                (9, "all") => figure.extend("round 9: others cite all"),
                (9, "a c") => figure.extend("round 9: a cites all; others cite all but c"),
                _ => figure
                    .extend(&format!("round {round}: a cites all but c; others cite all but ac")),
            }
        }
        let layers = cited(&figure, 11, Outlook::default());
        let of_c = layers.iter().find(|(_, authors)| authors.contains(ValidatorId(2)));
        assert_eq!(of_c.map(|(round, _)| *round), expected);
    }
}

#[test]
fn late_vertices_are_cited() {
    let figure = Figure::run("round 1: all cite all \n rounds 2-3: b c d cite b c d");
    assert_eq!(cited(&figure, 4, outlook("abcd", "")), [(3, set("bcd")), (1, set("a"))]);
    let figure = Figure::run("round 1: all cite all \n rounds 2-3: a b c cite a b c");
    assert_eq!(cited(&figure, 4, outlook("abc", "")), [(3, set("abc")), (1, set("d"))]);
}

/// Seven validators, of whom f and g have been away, and `a`'s pacemaker as of round 8.
fn with_accusations(accusations: &str) -> (Figure, Pacemaker) {
    let mut figure = Figure::run("validators a b c d e f g \n rounds 1-5: a b c d e cite all");
    figure.extend(&format!("order all heights \n round 6: {accusations}"));
    let mut pacemaker = pacemaker(&figure, 7);
    proposal(&mut pacemaker, &figure, outlook("abcde", ""));
    (figure, pacemaker)
}

#[test]
fn it_takes_an_honest_accusation_to_make_a_suspect_and_that_lapses() {
    let (_, pacemaker) = with_accusations("a b c cite all; d e cite all and accuse g");
    assert_eq!(pacemaker.suspects(set("")), set(""));
    let (mut figure, mut pacemaker) =
        with_accusations("a b cite all; c d e cite all and accuse a g");
    assert_eq!(pacemaker.suspects(set("")), set("g"));
    for round in 7..14 {
        figure.extend(&format!("round {round}: a b c d e cite all"));
        proposal(&mut pacemaker, &figure, outlook("abcde", ""));
    }
    assert_eq!(pacemaker.suspects(set("")), set(""));
}

#[test]
fn an_accomplice_that_cites_a_suspect_is_not_cited() {
    let (mut figure, mut pacemaker) = with_accusations("a b c d e cite all and accuse f");
    figure.extend("round 6: f cites all \n round 7: a b c d e cite a b c d e; g cites all");
    let proposal = proposal(&mut pacemaker, &figure, outlook("abcdefg", ""));
    assert_eq!(layers(&proposal), [(7, set("abcde"))]);
}

#[test]
fn nor_is_one_that_cites_a_suspects_later_twin() {
    let figure = Figure::run(
        "validators a b c d e f g
         round 1: a b c d e f g g' cite all
         round 2: a b c d e cite a b c d e; f cites a b c d g'",
    );
    let cited = cited(&figure, 3, outlook("abcdef", "g"));
    assert_eq!(cited[0], (2, set("abcde")));
}

/// Only e has cited g, and every quorum needs e unless f has signed.
#[test]
fn a_vertex_that_rests_on_a_fresh_convict_is_cited_only_if_it_is_needed() {
    for (by_f, fresh, expected) in
        [("", "g", Some("abcde")), ("; f cites a b c d e", "g", Some("abcdf")), ("", "", None)]
    {
        let figure = Figure::run(&format!(
            "validators a b c d e f g
             round 1: all cite all
             round 2: a b c d cite a b c d e; e g cite all{by_f}"
        ));
        let outlook = Outlook { fresh_convicts: set(fresh), ..outlook("abcde", "g") };
        let mut pacemaker = pacemaker(&figure, 3);
        let cited = [NOW, LATER].into_iter().find_map(|now| {
            match poll(&mut pacemaker, &figure, outlook, now) {
                Advice::Propose(proposal) => Some(proposal.layers[0].authors),
                _ => None,
            }
        });
        assert_eq!(cited, expected.map(set), "{by_f} {fresh}");
    }
}

/// The vertex of c rests on a convict, and completes a quorum before the vote of e has come.
#[test]
fn the_slow_path_begins_at_once_for_a_vote_and_only_once_late_for_an_abstention() {
    for (by_c, active, is_limited) in
        [("all", "abcdef", true), ("all but d", "abcdef", false), ("all but d", "abcdf", true)]
    {
        let figure = Figure::run(&format!(
            "validators a b c d e f g
             rounds 1-5: a b c d e cite all
             order all heights
             round 6 lines up d e c a f b g
             round 7 lines up f b g d e c a
             round 6: all cite all
             round 7: a b d f cite all but g; c cites {by_c}"
        ));
        let mut pacemaker = pacemaker(&figure, 8);
        let advice = poll(&mut pacemaker, &figure, outlook(active, "g"), NOW);
        assert_eq!(advice, Advice::WaitForQuorum);
        let limited = Holdup::Limited { parents: Round(7), cited: set("abdf") };
        assert_eq!(pacemaker.holdup(NOW) == limited, is_limited, "{by_c}, {active}");
        assert_eq!(pacemaker.holdup(NOW + Duration::from_secs(2)), limited);
    }
}

#[test]
fn a_fresh_convicts_own_vertex_is_not_cited_even_for_a_quorum() {
    let figure = Figure::run("round 1: a b d cite all");
    let outlook = Outlook { fresh_convicts: set("d"), ..outlook("abd", "d") };
    assert_eq!(wait(&figure, 2, outlook), None);
}

/// Liars halted two earlier designs, each of which cited whatever a quorum needed.
#[test]
fn neither_a_hoard_nor_a_convict_is_cited_even_for_a_quorum() {
    for (hidden_rounds, convicted, is_cited) in [(8, "", true), (9, "", false), (1, "d", false)] {
        let mut figure = Figure::run("rounds 1-5: a b c cite all");
        let last = 5 + hidden_rounds;
        for round in 6..=last {
            let honest = if round < last { "a b c" } else { "a b" };
            figure.extend(&format!("round {round}: {honest} cite a b c; d cites all"));
        }
        let (mut pacemaker, outlook) = (pacemaker(&figure, last + 1), outlook("abd", convicted));
        let advice = [NOW, LATER].map(|now| poll(&mut pacemaker, &figure, outlook, now));
        let has_proposed = advice.iter().any(|advice| matches!(advice, Advice::Propose(_)));
        assert_eq!(has_proposed, is_cited, "{hidden_rounds} rounds");

        let lifted = Outlook { is_bound_lifted: true, ..outlook };
        assert_eq!(cited(&figure, last + 1, lifted)[0], (last, set("abd")));
    }
}

#[test]
fn convicts_that_may_be_cited_are_cited_only_within_their_allowance() {
    for (hidden_rounds, is_cited) in [(16, true), (17, false)] {
        let mut figure = Figure::run("rounds 1-5: a b c cite all");
        let last = 5 + hidden_rounds;
        for round in 6..=last {
            let honest = if round < last { "a b c" } else { "a b" };
            figure.extend(&format!("round {round}: {honest} cite a b c; d cites all"));
        }
        let bytes_for_convicts = Some(2 * crate::dag::bounded::share(Committee::of(4)));
        let outlook = Outlook { bytes_for_convicts, ..outlook("abd", "d") };
        let mut pacemaker = pacemaker(&figure, last + 1);
        let advice = [NOW, LATER].map(|now| poll(&mut pacemaker, &figure, outlook, now));
        assert_eq!(advice.iter().any(|advice| matches!(advice, Advice::Propose(_))), is_cited);
    }
}

#[test]
fn a_hoard_is_brought_in_a_few_vertices_at_a_time() {
    let mut figure = Figure::run("rounds 1-5: a b c cite all \n order all heights");
    let mut pacemaker = pacemaker(&figure, 6);
    for round in 6..20 {
        proposal(&mut pacemaker, &figure, outlook("abc", ""));
        figure.extend(&format!("round {round}: a b c cite a b c \n order all heights"));
    }
    figure.extend("rounds 6-19: d cites all");
    let proposal = proposal(&mut pacemaker, &figure, outlook("abcd", ""));
    assert_eq!(layers(&proposal), [(19, set("abc")), (13, set("d"))]);
}

/// No height has yet shown how few the votes for d6 are.
#[test]
fn a_vertex_is_sent_in_copies_as_soon_as_many_abstain_unless_the_committee_lags() {
    for (abstention, lags_heavily, expected) in [
        ("", false, Urgency::Now),
        (" but d", false, Urgency::Critical),
        (" but d", true, Urgency::Now),
    ] {
        let figure = Figure::run(&format!(
            "validators a b c d e f g
             rounds 1-5: a b c d e cite all
             order all heights
             round 6 lines up d e c a f b g
             round 6: all cite all
             round 7: a b d e f cite all; c g cite all{abstention}"
        ));
        let (graph, orderer) = (&figure.graph, &figure.orderer);
        let mut visibility = Visibility::new(ValidatorId(0));
        graph.upwards_from(Round(1)).for_each(|it| _ = visibility.accepted(graph, it));
        let outlook = Outlook { lags_heavily, ..outlook("abcdefg", "") };
        let view = View { graph, visibility: &visibility, orderer, outlook };
        let (mut proposer, mut outbox) = (Proposer::new(config(7), None), Outbox::default());
        let now = Some(Now { elapsed: NOW, timestamp: Default::default() });
        proposer.allow(Round(8));
        proposer.poll(&view, set(""), |_| Default::default(), now, &mut outbox).unwrap();
        let Effect::Append(Record::Signed(signed)) = outbox.take().remove(0) else { panic!() };
        proposer.synced(signed.vertex, &mut outbox);
        let Effect::Broadcast(_, urgency) = outbox.take().remove(0) else { panic!() };
        assert_eq!(urgency, expected, "{abstention}, {lags_heavily}");
    }
}

/// The vertex may be a twin of one that was signed from a newer copy of the disk.
#[test]
fn a_vertex_that_awaits_its_sync_is_never_sent_once_the_disk_is_known_to_be_old() {
    for is_old in [false, true] {
        let (figure, visibility) = (Figure::run(""), Visibility::new(ValidatorId(0)));
        let (graph, orderer, outlook) = (&figure.graph, &figure.orderer, Outlook::default());
        let view = View { graph, visibility: &visibility, orderer, outlook };
        let (mut proposer, mut outbox) = (Proposer::new(config(4), None), Outbox::default());
        let now = Some(Now { elapsed: NOW, timestamp: Default::default() });
        proposer.allow(Round(1));
        proposer
            .poll(&view, ValidatorSet::EMPTY, |_| Default::default(), now, &mut outbox)
            .unwrap();
        let Effect::Append(Record::Signed(signed)) = outbox.take().remove(0) else { panic!() };
        if is_old {
            proposer.forbid();
        }
        proposer.synced(signed.vertex, &mut outbox);
        assert_eq!(outbox.take().is_empty(), is_old);
    }
}
