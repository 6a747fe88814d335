//! Liars that plan together against the timers and the fetcher.
//!
//! `VALIDATORS=64` runs them on a larger committee, `FROM` and `TO` on other seeds, and
//! `--nocapture` shows each seed's result.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;
use std::ops::Range;
use std::time::Duration;

use tidewater_ordering::{
    Body, Decision, EDGES, Marks, Message, Proof, Rank, Resume, Rounds, SignedHead, Want, Wishes,
};
use tidewater_types::{Round, Ticket, ValidatorSet};

use crate::fixture::epoch_with_id_of;
use crate::gang::{Gang, head, set};
use crate::liars::{Liar, Lie};
use crate::padding::setting;
use crate::world::World;
use crate::{key, ms};

fn on_seeds<T: Debug>(seeds: Range<u64>, leader_lies: bool, plot: impl Fn(Gang) -> T) -> Vec<T> {
    let size = std::env::var("VALIDATORS").map_or(16, |it| it.parse().unwrap());
    let seeds = setting("FROM", seeds.start)..setting("TO", seeds.end);
    let results = seeds.map(|seed| plot(Gang::new(size, seed, leader_lies))).collect();
    println!("{results:?}");
    results
}

fn wish() -> Marks {
    Marks { term: 1, wish: true, ..Marks::default() }
}

/// Marks that claim to have every anchor and pin.
pub fn claim() -> Marks {
    Marks { commit: Rank { term: 1, round: Round(1 << 29) }, ..wish() }
}

/// The liars show a few old slots to some at a middle distance, and cite them in the parents of the
/// next anchors, but not in their latest vertices. Gives the term after that.
fn indebt(mut gang: Gang) -> u64 {
    gang.seize();
    gang.wait(2000);
    let (honest, size, first) = (gang.honest.clone(), gang.world.nodes.len(), gang.frontier + 1);
    let (hidden, liars) = (first - 4..first, set(&gang.liars));
    for round in (hidden.start.0..=first.0 + EDGES).map(Round) {
        let cited =
            |back| if hidden.contains(&(round - back)) { liars } else { ValidatorSet::EMPTY };
        let body = Body { edges: Rounds((1..=EDGES).map(cited).collect()), ..Body::default() };
        let to = if round < first { &honest[size * 5 / 16..size / 2] } else { &honest };
        gang.all_show(round, wish(), &body, to);
    }
    gang.wait(2500);
    gang.term
}

#[test]
fn a_leader_stays_though_it_owes_slots_that_were_hidden_from_it() {
    let terms = on_seeds(0..10, false, indebt);
    assert!(terms.iter().all(|&term| term == 1));
}

/// A leader of long standing falls silent towards a few. The liars show their wishes to the nearer
/// half, and sign parents in the next term, but no ticket. Gives the next term that commits.
///
/// With `skews`, they open that term for the nearer half alone, and sign wishes and no parents.
fn hasten(mut gang: Gang, skews: bool) -> u64 {
    gang.world.run(9000);
    let (honest, size) = (gang.honest.clone(), gang.world.nodes.len());
    let leader = gang.liars.remove(0);
    let enough = size / 2 + 1 - gang.liars.len();
    gang.world.nodes[leader].liar = Some(Liar::new(Lie::Hide, set(&honest[..enough])));
    gang.seize();
    let (near, far) = honest.split_at(size * 3 / 8 + 1);
    if skews {
        let entered = Marks { term: 2, ..Marks::default() };
        gang.all_show(Round(1 << 31), entered, &Body::default(), near);
        gang.boast(Marks { term: 1, ..entered }, far);
    } else {
        gang.boast(Marks::default(), &honest);
    }
    let wished = (0..5000).find_map(|_| {
        gang.tick();
        let wishes = |round| gang.row(round).filter(|it| it.head.marks.wish).count();
        (0..4).map(|back| gang.frontier - back).find(|&round| wishes(round) >= enough)
    });
    let mut last = wished.unwrap_or(gang.frontier);
    gang.all_show(last, wish(), &Body::default(), near);
    for _ in 0..30_000 {
        gang.tick();
        if gang.term > 1 || wished.is_none() {
            gang.world.nodes[leader].core = None;
        }
        if last <= gang.frontier + 3 {
            last = last + 1;
            let marks = Marks { term: gang.term.max(2), ..Marks::default() };
            let unfit = Marks { lock: Rank { term: 2, round: Round(1) }, wish: true, ..marks };
            gang.all_show(last, if skews { unfit } else { marks }, &Body::default(), &honest);
        }
        let term = gang.world.judge.chain.last().unwrap().0.resume.rank().term;
        if term > 1 {
            return term;
        }
    }
    panic!("no later term commits")
}

#[test]
fn a_winner_leads_though_it_has_parents_before_its_term_opens() {
    let terms = on_seeds(0..8, true, |gang| hasten(gang, false));
    assert!(terms.iter().all(|&term| term == 2));
}

#[test]
fn a_winner_leads_though_its_term_opens_sooner_for_others() {
    let terms = on_seeds(32..40, true, |gang| hasten(gang, true));
    assert!(terms.iter().all(|&term| term == 2));
}

/// A lying leader shows its anchors to too few to prove them, and the liars keep their own votes
/// back. So they alone have a proof of each.
struct Secrets {
    gang: Gang,
    /// Whether those who get no anchors get twins of what they pin.
    has_twins: bool,
    last: Round,
    term: u64,
    winner: usize,
    tickets: Vec<Ticket>,
    tip: Resume,
    unproved: VecDeque<SignedHead>,
    proofs: VecDeque<Proof>,
    /// What they claim to have committed.
    commit: Rank,
}

impl Secrets {
    fn new(mut gang: Gang, has_twins: bool) -> Self {
        gang.seize();
        let (last, term, winner, tickets, tip, unproved, proofs, commit) = Default::default();
        Self { gang, has_twins, last, term, winner, tickets, tip, unproved, proofs, commit }
    }

    fn liar_leads(&self) -> bool {
        self.gang.liars.contains(&self.winner)
    }

    /// Lets a millisecond pass, and says whether there is still no height.
    fn tick(&mut self) -> bool {
        let gang = &mut self.gang;
        gang.tick();
        assert!(gang.world.now < ms(300_000), "the chain has halted");
        if gang.term > self.term {
            (self.term, self.winner, self.tip) = (gang.term, gang.winner(), Resume::default());
            self.tickets = gang.liars.iter().map(|&liar| gang.ticket(liar)).collect();
            self.unproved.clear();
        }
        let is_full = gang.row(self.last).count() >= gang.world.epoch.committee().quorum();
        if gang.frontier > self.last && (is_full || self.last == Round(0)) {
            self.sign();
            while let Some(proof) = self.prove() {
                self.proofs.push_back(proof);
            }
        }
        self.gang.world.judge.certifiable().0 == 0
    }

    fn sign(&mut self) {
        let (term, lies) = (self.term, self.liar_leads());
        let ((voters, dupes), honest) = (self.gang.voters_and_dupes(), self.gang.honest.clone());
        let blank = Marks { term, commit: self.commit, ..Marks::default() };
        // A false lock gets them asked for certificates, and makes them no honest winner's parents.
        let locked = Marks { lock: Rank { term, round: self.last }, wish: !lies, ..blank };
        let needs_no_lock = self.tip.rank().term < term || self.commit.term > 0;
        let marks = if lies && needs_no_lock { blank } else { locked };
        self.last = self.last + 1;
        for (liar, &ticket) in self.gang.liars.clone().into_iter().zip(&self.tickets) {
            let head = head(liar, self.last, marks);
            let body = Body { ticket: Some(ticket), ..Body::default() };
            if liar == self.winner
                && let Some(tip) = self.gang.lead(head.clone(), body.clone(), &self.tip, &voters)
            {
                self.tip = tip;
                self.unproved.push_back(self.gang.vertices[&(self.last, liar)].head.clone());
            } else if lies && self.has_twins {
                let payload = vec![1; self.gang.world.epoch.params.max_payload].into();
                self.gang.show(head.clone(), body.clone(), None, &dupes);
                self.gang.show(head, Body { payload, ..body }, None, &voters);
            } else {
                self.gang.show(head, body, None, &honest);
            }
        }
    }

    /// The proof of the oldest anchor that has none, once all its voters hold it.
    fn prove(&mut self) -> Option<Proof> {
        let (gang, term, anchor) = (&self.gang, self.term, self.unproved.front()?.name());
        let ballot = |voter| {
            let signed = |round| Some(&gang.vertices.get(&(Round(round), voter))?.head);
            let mut heads = (anchor.round.0..=self.last.0).filter_map(signed);
            heads.find(|it| it.marks.term == term && it.marks.hold >= anchor.round).cloned()
        };
        let mut heads: Vec<_> =
            gang.voters_and_dupes().0.into_iter().map(ballot).collect::<Option<_>>()?;
        let marks = Marks { term, vote: Some(anchor), hold: anchor.round, ..Marks::default() };
        let vote = |at| SignedHead::sign(&gang.world.epoch, &key(at), head(at, self.last, marks));
        heads.extend(gang.liars.iter().copied().map(vote));
        self.unproved.pop_front();
        let links = self.unproved.iter().cloned().collect();
        Some(Proof { anchor, links, heads })
    }

    fn reveal(&mut self, proof: Option<Proof>, to: &[usize]) {
        let message = Message::Certificates { wishes: None, proof, decision: None };
        for liar in self.gang.liars.clone() {
            self.gang.send(liar, to, &message);
        }
    }
}

/// Once the liars can prove an anchor that is over 32 rounds past the last commit, they have its
/// voters lock it, and end the term. So they alone have its decision.
fn decide_in_secret(plot: &mut Secrets) -> Option<Decision> {
    let ((voters, dupes), size) = (plot.gang.voters_and_dupes(), plot.gang.world.nodes.len());
    let find = |gang: &Gang, among: &[usize], round, test: &dyn Fn(Marks) -> bool| {
        let heads = among.iter().filter_map(|&at| gang.vertices.get(&(round, at)));
        Vec::from_iter(heads.map(|it| it.head.clone()).filter(|it| test(it.marks)))
    };
    let join = |gang: &Gang, mut heads: Vec<SignedHead>| {
        let (round, marks) = (heads[0].round, heads[0].marks);
        let sign =
            |&at: &usize| SignedHead::sign(&gang.world.epoch, &key(at), head(at, round, marks));
        heads.extend(gang.liars.iter().map(sign));
        heads
    };
    let (proof, wishes) = loop {
        plot.tick().then_some(())?;
        let term = plot.term;
        let wishes = find(&plot.gang, &dupes, plot.last - 3, &|it| it.wish && it.term == term);
        let proof =
            plot.proofs.back().filter(|it| it.anchor.term == term && it.anchor.round.0 > 32);
        if let Some(proof) = proof.filter(|_| wishes.len() + plot.gang.liars.len() > size / 2) {
            break (proof.clone(), Wishes { term: term + 1, heads: join(&plot.gang, wishes) });
        }
    };
    plot.reveal(Some(proof.clone()), &voters);
    let locks = loop {
        plot.tick().then_some(())?;
        let has_locked = |it: Marks| it.term == proof.anchor.term && it.lock == proof.anchor.rank();
        let mut rows =
            (0..4).map(|back| find(&plot.gang, &voters, plot.gang.frontier - back, &has_locked));
        if let Some(locks) = rows.find(|it| it.len() == voters.len()) {
            break join(&plot.gang, locks);
        }
    };
    let message = Message::Certificates { wishes: Some(wishes), proof: None, decision: None };
    for liar in plot.gang.liars.clone() {
        plot.gang.send(liar, &plot.gang.honest.clone(), &message);
    }
    Some(Decision { proof, locks })
}

/// In an honest winner's term, one validator gets that decision. With the liars' commit marks, its
/// own tells all the others that they are left behind. Gives how many honest winners lost their
/// terms, and how long a later term took to commit.
fn leave_behind(gang: Gang) -> Option<(usize, Duration)> {
    let lot = |at, term| Ticket::draw(&key(at), gang.world.epoch.lot_of(term)).lot();
    let winner = |term| (0..gang.world.nodes.len()).min_by_key(|&at| lot(at, term)).unwrap();
    // Two of these lying leaders do not last for 32 rounds.
    ([2, 3, 4].map(|term| gang.liars.contains(&winner(term))) == [true, true, false])
        .then_some(())?;
    let mut plot = Secrets::new(gang, false);
    plot.commit = Rank { term: 1 << 20, round: Round(1 << 20) };
    let decision = decide_in_secret(&mut plot)?;
    let (began, mut honest_terms) = (plot.gang.world.now, BTreeSet::new());
    let secret = decision.proof.anchor.term;
    let told = plot.gang.voters_and_dupes().0.pop()?;
    let answer = |decision| Message::Certificates { wishes: None, proof: None, decision };
    for tick in 0.. {
        plot.tick();
        if !plot.liar_leads() {
            honest_terms.insert(plot.term);
        } else if plot.term > secret && honest_terms.is_empty() {
            return None;
        }
        let gang = &mut plot.gang;
        for (asker, liar) in Vec::from_iter(gang.unanswered.extract_if(.., |it| it.0 != told)) {
            gang.send(liar, &[asker], &answer(None));
        }
        if tick == setting("TELL_AT", 100) {
            for liar in gang.liars.clone() {
                gang.send(liar, &[told], &answer(Some(decision.clone().into())));
            }
        }
        let last = gang.world.judge.chain.last().map(|it| it.0.resume.rank().term);
        if let Some(term) = last.filter(|&term| term > secret) {
            return Some((honest_terms.range(..term).count(), gang.world.now - began));
        }
    }
    None
}

#[test]
fn a_winner_leads_though_one_validator_alone_is_shown_a_distant_commit() {
    let seeds = setting("FROM", 15)..setting("TO", 16);
    let size = setting("VALIDATORS", 64) as usize;
    let runs = Vec::from_iter(seeds.filter_map(|seed| leave_behind(Gang::new(size, seed, true))));
    println!("{runs:?}");
    assert!(!runs.is_empty(), "the liars never had a decision");
    assert!(runs.iter().all(|(lost, _)| *lost == 0), "an honest winner lost its term");
}

/// The plot needs two lying winners and then an honest one, which about one draw in fourteen has.
#[test]
fn a_distant_commit_unseats_no_winner_of_other_lots() {
    let world = |seed| World::in_epoch(epoch_with_id_of(11, 64, seed, Default::default()), seed);
    let run = (15..200).find_map(|seed| leave_behind(Gang::in_world(world(seed), true)));
    assert_eq!(run.expect("the liars never had a decision").0, 0, "an honest winner lost its term");
}

/// While a liar leads, those who lack the earlier terms' anchors get their proofs one by one. Gives
/// the number of barren terms, and the time of the first height.
fn feed_followers(gang: Gang) -> (u64, Duration) {
    let dupes = gang.voters_and_dupes().1;
    let (mut plot, mut fed) = (Secrets::new(gang, false), (0, Duration::ZERO));
    while plot.tick() {
        let (term, now) = (plot.term, plot.gang.world.now);
        if fed.0 < term {
            fed = (term, now);
        } else if plot.liar_leads() && now >= fed.1 + ms(600) {
            fed = (term, now);
            let proof = plot.proofs.pop_front_if(|it| it.anchor.term < term);
            plot.reveal(proof, &dupes);
        }
    }
    (plot.term - 1, plot.gang.world.now)
}

#[test]
fn a_lying_winner_gains_no_time_though_old_proofs_keep_coming() {
    let mut stalls = on_seeds(0..12, true, feed_followers);
    stalls.retain(|(terms, _)| *terms > 1);
    assert!(!stalls.is_empty(), "no liar won a lot");
    assert!(stalls.iter().all(|&(terms, took)| took < ms(2000 * terms + 600)));
}

/// Each honest winner alone gets the highest proof, as soon as its ticket is heard, and the liars
/// drip its anchors. Gives how many of them lost their terms, and the time of the first height.
fn feed_winners(gang: Gang) -> (usize, Duration) {
    let (mut plot, mut told) = (Secrets::new(gang, true), BTreeSet::new());
    let (mut drip, mut barren) = (Drip::default(), Duration::ZERO);
    while plot.gang.world.now < barren + ms(2500) {
        if plot.tick() {
            barren = plot.gang.world.now;
        }
        for (.., wants) in &mut plot.gang.requests {
            wants.retain(|want| matches!(want, Want::Anchor(_)));
        }
        drip.answer(&mut plot.gang);
        let Secrets { gang, term, winner, .. } = &plot;
        let recent = |back| gang.vertices.get(&(gang.frontier - back, *winner));
        let is_heard = (0..4).filter_map(recent).any(|it| it.head.marks.term == *term);
        if is_heard && !plot.liar_leads() && told.insert(*term) {
            plot.reveal(plot.proofs.back().cloned(), &[plot.winner]);
        }
    }
    (told.range(..plot.term).count(), barren)
}

#[test]
fn a_winner_leads_though_it_alone_is_shown_a_higher_proof() {
    let runs = on_seeds(0..12, true, feed_winners);
    assert!(runs.iter().all(|(lost, _)| *lost == 0));
}

#[test]
fn a_leader_stays_though_liars_claim_to_hold_what_they_show_to_it_alone() {
    let terms = on_seeds(0..3, false, |mut gang| {
        gang.seize();
        gang.wait(2000);
        gang.boast(claim(), &gang.honest.clone());
        let edges = Rounds(vec![set(&gang.liars); EDGES as usize]);
        let payload = vec![7; gang.world.epoch.params.max_payload].into();
        let (body, mut last) = (Body { payload, edges, ..Body::default() }, gang.frontier - 3);
        for _ in 0..6000 {
            gang.tick();
            while last < gang.frontier + 8 {
                last = last + 1;
                gang.all_show(last, claim(), &body, &[0]);
            }
        }
        gang.term
    });
    assert_eq!(terms, [1; 3]);
}

/// Answers that come one vertex at a time, each a little later than the last, so that the liars
/// stay nearer than another region.
#[derive(Default)]
pub struct Drip {
    costs: BTreeMap<(usize, usize), Duration>,
    answered: BTreeSet<(usize, Want)>,
    queue: Vec<(Duration, usize, usize, Message)>,
}

impl Drip {
    pub fn answer(&mut self, gang: &mut Gang) {
        let now = gang.world.now;
        for (liar, peer, wants) in std::mem::take(&mut gang.requests) {
            let trip = 2 * gang.world.delay(liar, peer) + ms(3);
            let cost = self.costs.entry((liar, peer)).or_insert(trip);
            let takes = (*cost + ms(12)).min(ms(90)).max(trip);
            for want in wants.into_iter().filter(|&want| self.answered.insert((peer, want))) {
                let (round, author) = match want {
                    Want::Anchor(name) => (name.round, name.author),
                    Want::Pin(pin) => (pin.round, pin.author),
                    Want::Slot(round, author) => (round, author),
                };
                let found = Vec::from_iter(gang.vertices.get(&(round, author.index())).cloned());
                self.queue.push((now + takes - trip, liar, peer, Message::Fetched(found)));
                *cost = (*cost + takes) / 2;
            }
        }
        for (_, liar, peer, answer) in self.queue.extract_if(.., |(due, ..)| *due <= now) {
            gang.send(liar, &[peer], &answer);
        }
    }
}

/// A lying leader commits with as few as it needs, and the rest must fetch everything. Gives the
/// longest time from a height's first honest commit to its last.
fn starve(mut gang: Gang) -> Duration {
    let (voters, dupes) = gang.voters_and_dupes();
    gang.seize();
    gang.boast(claim(), &dupes);
    let (mut last, mut tip, mut drip) = (Round(1), Resume::default(), Drip::default());
    let (mut firsts, mut longest) = (Vec::new(), Duration::ZERO);
    gang.all_show(last, Marks { term: 1, ..Marks::default() }, &Body::default(), &voters);
    for _ in 0..10_000 {
        gang.tick();
        drip.answer(&mut gang);
        let (vote, lock) = (Some(tip.anchor()).filter(|it| it.term == 1), tip.rank());
        let marks =
            Marks { term: 1, vote, hold: lock.round, lock, commit: lock, ..Marks::default() };
        if gang.frontier > last
            && let Some(next) = gang.lead(head(0, last + 1, marks), Body::default(), &tip, &voters)
        {
            (last, tip) = (last + 1, next);
            for liar in gang.liars.clone().into_iter().skip(1) {
                gang.show(head(liar, last, marks), Body::default(), None, &voters);
            }
        }
        let (judge, now) = (&gang.world.judge, gang.world.now);
        firsts.resize(judge.chain.len(), now);
        longest = longest.max(now - *firsts.get(judge.certifiable().0 as usize).unwrap_or(&now));
    }
    assert!(firsts.len() > 50, "only {} heights", firsts.len());
    longest
}

#[test]
fn validators_that_a_leader_starves_keep_up_though_liars_drip_their_answers() {
    assert!(on_seeds(0..3, true, starve).iter().all(|&lag| lag < ms(1500)));
}
