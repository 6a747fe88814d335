//! The limit on a vertex's history, as its author applies it and as its peers check it.
//!
//! A vertex is **light** if its history, leaving out what is public, has at most a [`share`] of each
//! other author, and if it adds to its author's history nothing of a convicted author but what is public.
//!
//! Invariant: every vertex that [`LightHistory::of_proposal`] allows eventually passes
//! [`could_be_honest`] on every honest validator, since what is public here eventually becomes backed
//! there. The exception is [`LightHistory::pool`], which is only for when more than `f` have failed.

use tidewater_consensus::dag::{Node, Place, Selection};
use tidewater_consensus::{Citation, Graph, Slot};
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::{Region, Visibility, share, weight};

/// The history of a vertex that is being put together, which cannot grow past the limit.
pub(crate) struct LightHistory<'a> {
    graph: &'a Graph,
    /// The vertex's author. Its own earlier vertices do not count against the limit, since there is
    /// only one in each round.
    author: ValidatorId,
    /// `base` is the part of the history that is given at the start, and `added` is what has been added
    /// since.
    base: &'a Region,
    added: Region,
    /// `free` is the vertices that do not count against the limit: the public ones for our own
    /// proposal, and the backed ones when we check a peer's. `weights` is how much of each author does
    /// count.
    free: &'a Region,
    weights: Vec<usize>,
    share: usize,
    /// The authors that have one allowance between them in place of a share each, and its size.
    pool: (ValidatorSet, usize),
}

impl<'a> LightHistory<'a> {
    /// Starts from the history of our own last vertex. `lifted` is the operator's override.
    pub(crate) fn of_proposal(
        graph: &'a Graph,
        visibility: &'a Visibility,
        me: ValidatorId,
        lifted: bool,
    ) -> Self {
        let mut history = Self::new(graph, me, visibility.ours(), visibility.public());
        for (round, row) in graph.rows() {
            for place in history.base.at(round).without(history.free.at(round)).iter() {
                let vertex = row.node(place).vertex();
                history.weights[vertex.author().index()] += weight(graph.committee(), vertex);
            }
        }
        if lifted {
            history.share = usize::MAX;
        }
        history
    }

    fn new(graph: &'a Graph, author: ValidatorId, base: &'a Region, free: &'a Region) -> Self {
        let (weights, share) = (vec![0; graph.committee().size()], share(graph.committee()));
        let (added, pool) = Default::default();
        Self { graph, author, base, added, free, weights, share, pool }
    }

    /// Lets these `authors` have so many `bytes` in all. What the history has of them already counts too.
    pub(crate) fn pool(&mut self, authors: ValidatorSet, bytes: usize) {
        self.pool = (authors, bytes);
    }

    /// The authors whose first vertex of `round` is in it.
    pub(crate) fn firsts(&self, round: Round) -> ValidatorSet {
        self.base.at(round).firsts | self.added.at(round).firsts
    }

    /// Adds some vertices of one round with their history, if that stays within the limit and brings
    /// in nothing by a `barred` author that is not free. Returns whether it did.
    pub(crate) fn add(
        &mut self,
        round: Round,
        vertices: Selection,
        is_barred: impl Fn(ValidatorId) -> bool,
    ) -> bool {
        let Some((outside, weights)) = self.weigh(round, vertices, is_barred) else { return false };
        self.added.add_all(&outside);
        self.weights = weights;
        true
    }

    /// Whether [`Self::add`] would succeed.
    pub(crate) fn could_add(
        &self,
        round: Round,
        vertices: Selection,
        is_barred: impl Fn(ValidatorId) -> bool,
    ) -> bool {
        self.weigh(round, vertices, is_barred).is_some()
    }

    fn weigh(
        &self,
        round: Round,
        vertices: Selection,
        is_barred: impl Fn(ValidatorId) -> bool,
    ) -> Option<(Region, Vec<usize>)> {
        let mut weights = self.weights.clone();
        let allows = |place, node: &Node| {
            let vertex = node.vertex();
            if place == Place::First(self.author) || self.free.contains(vertex.round(), place) {
                return true;
            }
            let (pooled, bytes) = self.pool;
            if pooled.contains(vertex.author()) {
                weights[vertex.author().index()] += weight(self.graph.committee(), vertex);
                let total: usize = pooled.iter().map(|id| weights[id.index()]).sum();
                return total <= bytes && !is_barred(vertex.author());
            }
            let total = &mut weights[vertex.author().index()];
            *total += weight(self.graph.committee(), vertex);
            *total <= self.share && !is_barred(vertex.author())
        };
        let roots = Region::in_round(round, vertices);
        let outside = roots.history_outside(self.graph, &[self.base, &self.added], allows)?;
        Some((outside, weights))
    }
}

/// Whether an honest author could have signed the vertex in `slot`, as far as what is backed here shows.
///
/// An honest author may have cited a liar's twin before it received the proof against that liar. So a
/// vertex is **excused** for resting on up to a share of a convicted author's vertices that are not
/// backed.
///
/// If that excuse never ended, liars could use it in every round, and have megabytes of twins made
/// public. So it ends with the author's first vertex that has `f + 1` parents which list the
/// conviction, since the author must have known by then. And only an author whose vertices each cite
/// the one before is excused, or a liar could go on signing new vertices for earlier rounds.
pub(super) fn could_be_honest(
    graph: &Graph,
    visibility: &Visibility,
    slot: Slot,
    convicted: ValidatorSet,
) -> bool {
    let (own, backed) = (Place::First(slot.author), visibility.backed());
    let mut chain = Vec::new();
    for (round, row) in graph.rows().filter(|(at, _)| graph.authors(*at).contains(slot.author)) {
        if graph.twinned(round).contains(slot.author) {
            // An honest validator that was started on an old disk has twins too. Once a later vertex of its own
            // is public, they are behind it.
            let is_later = |at: Round| at > round && visibility.public().contains(at, own);
            if round >= slot.round || !graph.rows().any(|(at, _)| is_later(at)) {
                return false;
            }
        }
        chain.push((round, row.node(own)));
    }
    let follows = |[(earlier, _), (_, later)]: &[(Round, &Node); 2]| {
        later.parents_in(*earlier).is_some_and(|parents| parents.contains(own))
    };
    let has_excuse = !convicted.contains(slot.author) && chain.array_windows().all(follows);
    chain.retain(|(round, _)| *round == slot.round || has_excuse && *round < slot.round);

    let mut history = LightHistory::new(graph, slot.author, backed, backed);
    chain.into_iter().filter(|(round, _)| !backed.contains(*round, own)).all(|(round, node)| {
        let is_barred = |id| convicted.contains(id) && (!has_excuse || was_told(graph, node, id));
        history.add(round, Selection::from_iter([own]), is_barred)
    })
}

/// Whether a vertex rests on at most so many `shares` of twins that are not backed, whoever signed them.
///
/// Its other history needs no limit here, since the graph has only one first vertex in each slot.
pub(super) fn has_few_twins(
    graph: &Graph,
    visibility: &Visibility,
    vertex: Citation,
    shares: usize,
) -> bool {
    let (committee, mut total) = (graph.committee(), 0);
    let allows = |place, node: &Node| {
        total +=
            if matches!(place, Place::Later(_)) { weight(committee, node.vertex()) } else { 0 };
        total <= shares * share(committee)
    };
    Region::of(graph, vertex).history_outside(graph, &[visibility.backed()], allows).is_some()
}

/// Whether `f + 1` of a vertex's parents say that they have convicted `liar`. Once every honest
/// validator says so, no quorum of parents can avoid that.
fn was_told(graph: &Graph, node: &Node, liar: ValidatorId) -> bool {
    let round = node.vertex().round() - 1;
    let Some((row, parents)) = graph.row(round).zip(node.parents_in(round)) else { return false };
    let telling =
        parents.iter().filter(|at| row.node(*at).vertex().draft().convicts.contains(liar));
    telling.count() >= graph.committee().one_honest()
}

impl LightHistory<'_> {
    /// The authors of whom a proposal in `round` may add nothing that is not public. They are those
    /// `convicted` here, and those whom `f + 1` authors of the previous round list as convicted, since
    /// peers will assume that we knew of those too.
    pub(crate) fn barred(graph: &Graph, round: Round, convicted: ValidatorSet) -> ValidatorSet {
        let mut tellers = vec![ValidatorSet::default(); graph.committee().size()];
        for (_, node) in graph.row(round - 1).into_iter().flat_map(|row| row.nodes()) {
            for liar in (node.vertex().draft().convicts - convicted).iter() {
                tellers[liar.index()].insert(node.vertex().author());
            }
        }
        let is_told =
            |id: &ValidatorId| tellers[id.index()].len() >= graph.committee().one_honest();
        convicted | graph.committee().members().filter(is_told).collect()
    }
}
