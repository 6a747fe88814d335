//! Following hand-overs from the genesis, and placing a header among the epochs that they begin.
//!
//! Invariant: the list of epochs only grows, has no gap, and holds only hand-overs that have been
//! verified. Every [`Chain`] that came from one [`Chain::new`] shares it. So once any part of a
//! program has followed a hand-over, no other part can verify a header that it gave up.

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Chain;
use crate::{
    Charter, Digest, Epoch, Extension, Frontier, Genesis, HandOver, Header, Height, MerklePath,
    Online, Plan, ProofError, Protocol, Time, ValidatorEntry,
};

/// What is fixed for one epoch.
#[derive(Debug)]
pub(super) struct Terms {
    /// The digest of its hand-over, or the chain id in epoch 0.
    pub id: Digest,
    /// See [`Chain::history`].
    pub history: Digest,
    pub charter: Charter,
    pub protocol: Protocol,
    /// The validators, by seat.
    pub entries: Vec<ValidatorEntry>,
    hand_over: Option<Arc<HandOver>>,
    /// The base of the last offline hand-over, or 0.
    restarted_at: Height,
    /// The lowest height in its headers' `history`: the first whose header has an [`Extension`].
    history_from: Height,
    /// The last epoch, up to this one, that began without some validator of the one before, or 0.
    last_retirement: Epoch,
}

/// The terms of each known epoch, from 0. It has no lock, which a forked child might find held.
pub(super) type Known = ArcSwap<Vec<Arc<Terms>>>;

impl Terms {
    pub(super) fn first(id: Digest, genesis: &Genesis) -> Self {
        let (charter, protocol) = (Charter::first(genesis), genesis.protocol);
        let (entries, restarted_at) = (genesis.validators.clone(), Height(0));
        Self {
            id,
            history: id,
            charter,
            protocol,
            entries,
            hand_over: None,
            restarted_at,
            history_from: Height(1),
            last_retirement: Epoch(0),
        }
    }
}

/// Proof that a header is an ancestor of a later one. It rests on hashes alone, and on no key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "Anchor")] // Clients that are generated from the API have a type of this name.
pub enum AncestryProof {
    /// The path from the header's digest to the later header's `history`.
    Path(MerklePath),
    /// Every header between the two. A header of protocol 9 is in no `history`, and needs this.
    Between(Vec<Header>),
}
crate::wire_enum!(AncestryProof { 0 => Path(path), 1 => Between(headers) });

impl AncestryProof {
    /// Whether it shows that `later` descends from `header`.
    pub fn joins(&self, header: &Header, later: &Header) -> bool {
        match self {
            Self::Path(path) => {
                later.extension.is_some_and(|it| path.root(header.digest()) == Some(it.history))
            }
            Self::Between(between) => {
                let parents = std::iter::once(header).chain(between);
                let children = between.iter().chain([later]);
                parents.zip(children).all(|(parent, child)| child.previous == parent.digest())
            }
        }
    }
}

impl Chain {
    /// The epoch that this value stands for. [`Chain::new`] gives epoch 0.
    pub fn epoch(&self) -> Epoch {
        self.terms.charter.epoch
    }

    /// The digest of the hand-over that began this epoch, or the chain id in epoch 0.
    pub fn epoch_id(&self) -> Digest {
        self.terms.id
    }

    /// This epoch's members, version and parameters.
    pub fn charter(&self) -> &Charter {
        &self.terms.charter
    }

    /// The protocol's version in this epoch.
    pub fn version(&self) -> u32 {
        self.terms.charter.version
    }

    /// The header that this epoch's first header follows. Epoch 0 has none.
    pub fn base(&self) -> Option<&Header> {
        self.terms.hand_over.as_ref().map(|hand_over| &hand_over.plan.base)
    }

    /// The last height before this epoch, which is 0 in epoch 0.
    pub fn base_height(&self) -> Height {
        self.base().map(|base| base.height).unwrap_or_default()
    }

    /// The decree and the leader with which this epoch began, if it began while the chain ran.
    pub fn online(&self) -> Option<&Online> {
        self.terms.hand_over.as_ref()?.plan.online.as_ref()
    }

    /// The base of the last offline hand-over up to this epoch, or 0. A validator that lacks that
    /// height can pass it only by a checkpoint.
    pub fn restarted_at(&self) -> Height {
        self.terms.restarted_at
    }

    /// The same chain in `epoch`, if that is known.
    pub fn in_epoch(&self, epoch: Epoch) -> Option<Self> {
        let terms = self.known().get(usize::try_from(epoch.0).ok()?)?.clone();
        Some(self.with(terms))
    }

    /// The known epoch that has this height.
    pub fn epoch_at(&self, height: Height) -> Epoch {
        let is_below =
            |it: &Arc<Terms>| it.hand_over.as_ref().is_some_and(|it| it.plan.base.height < height);
        Epoch(self.known().iter().rposition(is_below).unwrap_or_default() as u64)
    }

    /// The chain as [`Chain::new`] gave it, which follows hand-overs apart from this one.
    pub fn afresh(&self) -> Self {
        let first = self.known()[0].clone();
        let epochs = Arc::new(Known::from_pointee(vec![first.clone()]));
        Self { epochs, trusted: Arc::default(), hearsay_from: Arc::default(), ..self.with(first) }
    }

    /// The same chain in the latest epoch that is known.
    pub fn latest(&self) -> Self {
        self.with(self.known().last().expect("epoch 0 is always known").clone())
    }

    /// Every known hand-over, in order. The one at each index ends the epoch of that number.
    pub fn hand_overs(&self) -> Vec<Arc<HandOver>> {
        self.known().iter().filter_map(|terms| terms.hand_over.clone()).collect()
    }

    /// The hand-over that says what is left of `epoch`, if that has ended. It is the one that ended
    /// it, unless a later one has gone back to a lower base. That may be of an earlier epoch still.
    pub fn ending_of(&self, epoch: Epoch) -> Option<Arc<HandOver>> {
        let known = self.known();
        let later = known.iter().skip(usize::try_from(epoch.0).ok()?).skip(1);
        later.filter_map(|it| it.hand_over.as_ref()).min_by_key(|it| it.plan.base.height).cloned()
    }

    /// The hand-over that ended this epoch, if that has made `height` again.
    pub(crate) fn closing(&self, height: Height) -> Option<Arc<HandOver>> {
        let next = self.in_epoch(self.epoch() + 1)?.terms.hand_over.clone()?;
        (next.plan.base.height.0.checked_sub(height.0)? < next.plan.rebuilt).then_some(next)
    }

    /// The [ending](Chain::ending_of) of each epoch that has heights left, in order.
    pub fn endings(&self) -> Vec<Arc<HandOver>> {
        let own = |epoch| self.ending_of(epoch).filter(|it| it.plan.base.epoch() == epoch);
        (0..self.latest().epoch().0).map(Epoch).filter_map(own).collect()
    }

    /// Whether a hand-over that ends this epoch may go back to `base`, in an earlier one.
    ///
    /// No hand-over between may have given that height up. Before protocol 12 none may have been
    /// online either, since the ledger could not take a charter without its decree.
    pub(crate) fn may_go_back_to(&self, base: &Header) -> bool {
        let keeps = |chain: Self| {
            (chain.online().is_none() || chain.charter().rules().has_holds())
                && chain.base().is_some_and(|end| base.height < end.height || base == end)
        };
        base.epoch() < self.epoch()
            && self.in_epoch(base.epoch()).is_some_and(|own| own.holds(base))
            && (base.epoch().0..self.epoch().0)
                .all(|ended| self.in_epoch(Epoch(ended + 1)).is_some_and(keeps))
    }

    /// Verifies a hand-over and adds its epoch, and says whether that is new. A false one changes
    /// nothing. [`ProofError::RivalHandOver`] means that the chain has forked, and is final.
    pub fn follow(&self, hand_over: Arc<HandOver>) -> Result<bool, ProofError> {
        let (id, epoch) = (hand_over.plan.digest(), hand_over.plan.epoch());
        if self.in_epoch(epoch).is_some_and(|known| known.epoch_id() == id) {
            return Ok(false);
        }
        let ending = self.in_epoch(epoch - 1).ok_or(ProofError::UnknownEpoch(epoch - 1))?;
        let protocol = hand_over.verify(&ending)?;
        let last_retirement = match hand_over.plan.unseats_any(&ending) {
            true => epoch,
            false => ending.terms.last_retirement,
        };
        let history_from = match hand_over.plan.base.extension.is_none() {
            true => hand_over.plan.base.height + 1,
            false => ending.terms.history_from,
        };
        let (charter, online) = (hand_over.plan.charter.clone(), hand_over.plan.online.as_ref());
        let entries = ending.entries_after(charter.validator_set(), online.map(|it| &*it.decree));
        let restarted_at = online.map_or(hand_over.plan.base.height, |_| ending.restarted_at());
        let history = if hand_over.plan.begins_history(&ending) { id } else { ending.history() };
        let hand_over = Some(hand_over);
        let terms = Terms {
            id,
            history,
            charter,
            protocol,
            entries,
            hand_over,
            restarted_at,
            history_from,
            last_retirement,
        };

        let terms = Arc::new(terms);
        let before = self.epochs.rcu(|known| {
            let is_next = known.len() as u64 == epoch.0;
            Vec::from_iter(known.iter().chain(is_next.then_some(&terms)).cloned())
        });
        match before.get(epoch.0 as usize) {
            Some(other) if other.id == id => Ok(false),
            Some(_) => Err(ProofError::RivalHandOver(epoch)),
            None => Ok(true),
        }
    }

    /// The chain in the epoch of `header`, if the header lies inside that epoch and no known
    /// hand-over has given it up. No signature is checked.
    ///
    /// A header that passed before a hand-over was followed may fail afterwards.
    pub fn place(&self, header: &Header) -> Result<Self, ProofError> {
        if self.awaited().is_some() {
            return Err(ProofError::Untrusted);
        }
        let epoch = header.epoch();
        let chain = self.in_epoch(epoch).ok_or(ProofError::UnknownEpoch(epoch))?;
        if !chain.holds(header) {
            return Err(ProofError::OutsideEpoch(epoch));
        }
        match self.anchor_needed(header) {
            // Whether it is lost or not, it does not count before it is anchored.
            Some(base) if header.height < base.height => Ok(chain),
            _ => self.refuse_lost(header).map(|()| chain),
        }
    }

    /// Fails if the chain is known not to have [gone on](Chain::leads_on) from `header`.
    pub fn refuse_lost(&self, header: &Header) -> Result<(), ProofError> {
        match self.ending_of(header.epoch()) {
            Some(ending) if self.leads_on(header.into()) == Some(false) => {
                Err(ProofError::GivenUp { height: header.height, by: ending.plan.epoch() })
            }
            _ => Ok(()),
        }
    }

    /// The base that `header` must be [joined](AncestryProof::joins) to before it is believed, if any.
    ///
    /// Signatures are enough but in two cases. If the hand-over that ended its epoch gave heights
    /// up, the epoch may have forked, and certified both sides. And its certificates may since have
    /// [become forgeable](Chain::is_forgeable).
    pub fn anchor_needed(&self, header: &Header) -> Option<Header> {
        let plan = &self.ending_of(header.epoch())?.plan;
        (self.needs_anchors(header.epoch(), plan) && *header != plan.base).then_some(plan.base)
    }

    /// The same, but only if `header`'s epoch gave heights up.
    pub fn anchor_after_giving_up(&self, header: &Header) -> Option<Header> {
        self.anchor_needed(header)
            .filter(|_| self.ending_of(header.epoch()).is_some_and(|it| it.plan.gives_up))
    }

    /// Whether signatures are no longer enough in `epoch`, which has this `ending`.
    pub(super) fn needs_anchors(&self, epoch: Epoch, ending: &Plan) -> bool {
        ending.gives_up || self.is_forgeable(epoch)
    }

    /// Whether today's `f` liars could certify any header of `epoch`: with the retired key of a
    /// validator that has left, or alone, since `f` has grown.
    pub fn is_forgeable(&self, epoch: Epoch) -> bool {
        let faulty = |chain: Self| chain.committee().max_faulty();
        self.has_retired_keys(epoch)
            || self.in_epoch(epoch).is_some_and(|then| faulty(then) < faulty(self.latest()))
    }

    /// Whether any validator has left since `epoch`.
    pub fn has_retired_keys(&self, epoch: Epoch) -> bool {
        epoch < self.latest().terms.last_retirement
    }

    /// The height whose header is the first leaf of this epoch's headers' `history`.
    pub fn history_from(&self) -> Height {
        self.terms.history_from
    }

    /// Fails if `header` [needs an anchor](Chain::anchor_needed), and no known ancestry is one.
    pub fn refuse_unanchored(&self, header: &Header) -> Result<(), ProofError> {
        let lacks_one = self.anchor_needed(header).is_some() && !self.vouches_for(header);
        if lacks_one { Err(ProofError::Unanchored(header.epoch())) } else { Ok(()) }
    }

    /// The extension of this epoch's header that follows `last`, where `frontier` is of the headers
    /// up to `last`. Protocol 9 has none.
    ///
    /// What depends on the height itself is left to the caller: its `body`, and whether to
    /// [mark](Extension::mark_checkpoint) it.
    pub fn extension_after(&self, last: Option<&Header>, frontier: &Frontier) -> Option<Extension> {
        let setbacks = last.map_or(0, |last| last.time().setbacks).max(self.first_setbacks());
        let (checkpoint, ripening) = match last {
            Some(base) if last == self.base() && self.online().is_none() => {
                (base.height, Default::default())
            }
            _ => last.map(Header::ripen).unwrap_or_default(),
        };
        let body = Digest::default();
        let (version, epoch, history) = (self.version(), self.epoch(), frontier.root());
        (!self.is_protocol_9()).then_some(Extension {
            version,
            epoch,
            setbacks,
            history,
            checkpoint,
            ripening,
            body,
        })
    }

    /// Whether `frontier` is of the headers before `header`, as its `history` says.
    pub fn is_frontier_before(&self, header: &Header, frontier: &Frontier) -> bool {
        match (header.extension, self.in_epoch(header.epoch())) {
            (Some(extension), Some(chain)) => {
                frontier.is_of(header.height.since(chain.terms.history_from), extension.history)
            }
            (extension, _) => extension.is_none() && *frontier == Frontier::default(),
        }
    }

    /// Whether `header` has this epoch's format, and comes after its base.
    pub(crate) fn holds(&self, header: &Header) -> bool {
        let Time { setbacks, .. } = header.time();
        let follows = |base: &Header| {
            header.height > base.height
                && header.first_position >= base.next_position()
                && (header.height != base.height + 1 || header.previous == base.digest())
        };
        (header.extension.is_none(), header.version()) == (self.is_protocol_9(), self.version())
            && setbacks >= self.first_setbacks()
            && self.base().map_or(header.height > Height(0), follows)
    }

    /// The setbacks of [`Chain::first_time`].
    pub fn first_setbacks(&self) -> u64 {
        self.first_time().setbacks
    }

    /// The time with which this epoch begins. An offline hand-over sets it back, so that every
    /// deadline of an earlier epoch has passed.
    pub fn first_time(&self) -> Time {
        let set_back = Time { setbacks: self.epoch().0 << u32::BITS, ..Time::default() };
        self.online().and(self.base()).map_or(set_back, Header::time)
    }

    /// The known epoch that has this [id](Chain::epoch_id).
    pub(super) fn epoch_of(&self, id: Digest) -> Option<Epoch> {
        self.known().iter().find(|terms| terms.id == id).map(|terms| terms.charter.epoch)
    }

    pub(super) fn known(&self) -> Guard<Arc<Vec<Arc<Terms>>>> {
        self.epochs.load()
    }

    fn with(&self, terms: Arc<Terms>) -> Self {
        let Self { id, genesis, accelerator, epochs, trusted, newest_version, .. } = self;
        let (genesis, accelerator, epochs) = (genesis.clone(), accelerator.clone(), epochs.clone());
        Self {
            id: *id,
            genesis,
            accelerator,
            epochs,
            ancestors: self.ancestors.clone(),
            trusted: trusted.clone(),
            hearsay_from: self.hearsay_from.clone(),
            terms,
            newest_version: *newest_version,
        }
    }
}
