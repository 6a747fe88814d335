//! Between the links, which last, and one epoch's parts, which do not.
//!
//! Links know peers by number, and the parts know them by seat. In an epoch that began while the
//! chain ran, each message names that epoch, since peers enter it at different moments. A message
//! of an earlier epoch is dropped. One of a later epoch is a reason to ask for its hand-over, and
//! each peer's first few of the next epoch are kept for it.
//!
//! Invariant: the parts are told that a peer is connected only once it is in this epoch. So their
//! greeting repeats whatever it dropped before it entered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Chain, Epoch, HandOver, Height, Round, ValidatorId, Wire};

use crate::{Budget, Effect, Message, Number, Numbers, Request};

/// The most hand-overs that are sent at once. Each takes up to 35 KB, beside its decree.
const MOST_SHOWN: usize = 4;
/// A validator usually gathers the hand-over by itself within this long of the first that does.
const PATIENCE: Duration = Duration::from_millis(200);
/// Liars may claim a later epoch and show nothing, so several are asked each time.
const ASKED_AT_ONCE: usize = 4;
/// How much of the next epoch's messages is kept for each peer. Its greeting would repeat them, but
/// a round trip later. Each counts as a packet at least.
const EARLY_BYTES: usize = 64 << 10;
const LEAST_BYTES: usize = 1 << 10;

/// What a message turns out to be.
pub(crate) enum Heard {
    /// It is for this epoch's parts. The first shows that the peer has entered the epoch.
    Member {
        seat: ValidatorId,
        is_first: bool,
        message: Bytes,
    },
    /// It is of this epoch, from one who has no seat.
    Observer(Bytes),
    /// It is a false hand-over, from the validator in this seat.
    Forged(ValidatorId),
    Nothing,
}

pub(crate) struct EpochRouter {
    chain: Arc<Chain>,
    linked: Numbers,
    admitted: Numbers,
    /// Those who have claimed a later epoch since they were last asked for it.
    ahead: Numbers,
    ask_at: Option<Duration>,
    last_asked: Option<Number>,
    /// How often each peer may ask for hand-overs, or show a false one.
    budgets: BTreeMap<Number, Budget>,
    /// What each peer has sent in the next epoch, and how many bytes that counts as.
    early: BTreeMap<Number, (Vec<Bytes>, usize)>,
    /// Effects that already name numbers.
    out: Vec<Effect>,
}

impl EpochRouter {
    pub(crate) fn new(chain: Arc<Chain>) -> Self {
        let [linked, admitted, ahead] = Default::default();
        let (ask_at, last_asked, budgets, early, out) = Default::default();
        Self { chain, linked, admitted, ahead, ask_at, last_asked, budgets, early, out }
    }

    /// The router of a later epoch, which this validator enters at `height` with its links up.
    pub(crate) fn enter(&self, chain: Arc<Chain>, height: Height) -> Self {
        let mut router = Self::new(chain);
        self.linked.iter().for_each(|peer| _ = router.link(peer, height));
        router
    }

    /// The messages that came before their epoch, each with its sender's number.
    pub(crate) fn take_early(&mut self) -> impl Iterator<Item = (Number, Bytes)> + use<> {
        let of_peer =
            |(peer, (all, _)): (_, (Vec<_>, _))| all.into_iter().map(move |it| (peer, it));
        std::mem::take(&mut self.early).into_iter().flat_map(of_peer)
    }

    /// A link has come up. Gives the peer's seat, if it can be taken to be in this epoch.
    pub(crate) fn link(&mut self, peer: Number, height: Height) -> Option<ValidatorId> {
        self.linked.insert(peer);
        // The peer may have restarted on an old disk, in an earlier epoch than on its last link.
        self.admitted.remove(peer);
        // Nothing else shows that an offline hand-over has been made. These come first, since a
        // peer that has missed one would take our vertices for forgeries.
        for hand_over in self.chain.hand_overs().into_iter().rev().take(MOST_SHOWN).rev() {
            if hand_over.plan.online.is_none() {
                self.send(peer, &Message::HandOver(hand_over));
            }
        }
        let seat = peer.seat(&self.chain).filter(|_| self.tag().is_none());
        match seat {
            Some(_) => drop(self.admitted.insert(peer)),
            // A peer with a seat is told our height. One without is told 0: if it has left, it
            // would ask in vain for any height that it heard of.
            None => self.hail(peer, peer.seat(&self.chain).map_or(Height(0), |_| height)),
        }
        seat
    }

    /// A link has gone. Gives the peer's seat, if it has one.
    pub(crate) fn unlink(&mut self, peer: Number) -> Option<ValidatorId> {
        for set in [&mut self.linked, &mut self.admitted, &mut self.ahead] {
            set.remove(peer);
        }
        self.early.remove(&peer);
        peer.seat(&self.chain)
    }

    pub(crate) fn hear(&mut self, from: Number, bytes: &Bytes, now: Duration) -> Heard {
        debug_assert!((self.admitted.0 - self.linked.0).is_empty(), "an admitted peer is linked");
        let (tag, message) = Message::open(bytes);
        // These pass between epochs, since they are how a peer in an earlier one learns of ours.
        if Message::is_about_hand_overs(&message) {
            return self.hear_of_hand_overs(from, &message, now);
        }
        // History is served on another thread, whose replies do not pass through here and get no
        // tag.
        let is_reply = tag.is_none() && Message::is_reply(&message) && self.admitted.contains(from);
        if tag != self.tag() && !is_reply {
            if tag > Some(self.chain.latest().epoch()) {
                self.suspect_later(from, now);
            }
            if tag == Some(self.chain.epoch() + 1) {
                self.keep_early(from, bytes);
            }
            return Heard::Nothing;
        }
        let Some(seat) = from.seat(&self.chain) else { return Heard::Observer(message) };
        let is_first = self.linked.contains(from) && self.admitted.insert(from);
        Heard::Member { seat, is_first, message }
    }

    /// Tells a peer our epoch, and the height that we have reached.
    pub(crate) fn hail(&mut self, peer: Number, height: Height) {
        self.send(peer, &Message::Progress { height, round: Round(0) });
    }

    pub(crate) fn send(&mut self, peer: Number, message: &Message) {
        self.out.push(Effect::Send(peer.0, Message::enclose(self.tag(), message.encode())));
    }

    pub(crate) fn serve(&mut self, peer: Number, request: Request) {
        self.out.push(Effect::Serve(peer.0, request));
    }

    /// Asks, in turn, those who have claimed a later epoch. One who `cannot_gather` the hand-over
    /// does not wait before it first asks.
    pub(crate) fn ask(&mut self, cannot_gather: bool, now: Duration) {
        let is_first = self.last_asked.is_none();
        if self.ask_at.take_if(|due| *due <= now || cannot_gather && is_first).is_none() {
            return;
        }
        // Taking turns keeps liars with low numbers from being the only ones who are ever asked.
        let (earlier, later): (Vec<_>, Vec<_>) =
            self.ahead.iter().partition(|peer| Some(*peer) <= self.last_asked);
        for peer in later.into_iter().chain(earlier).take(ASKED_AT_ONCE) {
            self.ahead.remove(peer);
            self.last_asked = Some(peer);
            self.send(peer, &Message::AskHandOver(self.chain.latest().epoch() + 1));
        }
        self.ask_at = (!self.ahead.is_empty()).then_some(now + PATIENCE);
    }

    /// Makes a step's effects ready for the links, and adds its own.
    pub(crate) fn let_out(&mut self, effects: Vec<Effect>) -> Vec<Effect> {
        let (tag, number) = (self.tag(), |seat| self.chain.number_of(seat));
        let address = |effect| match effect {
            Effect::Send(seat, it) => Effect::Send(number(seat), Message::enclose(tag, it)),
            Effect::Broadcast(it, urgency) => Effect::Broadcast(Message::enclose(tag, it), urgency),
            Effect::Serve(seat, request) => Effect::Serve(number(seat), request),
            Effect::Compare(seat, shown) => Effect::Compare(number(seat), shown),
            other => other,
        };
        let mut effects = Vec::from_iter(effects.into_iter().map(address));
        effects.splice(..0, self.out.drain(..));
        effects
    }

    fn tag(&self) -> Option<Epoch> {
        Message::tag_in(&self.chain)
    }

    fn keep_early(&mut self, peer: Number, message: &[u8]) {
        let (kept, bytes) = self.early.entry(peer).or_default();
        let after = *bytes + message.len().max(LEAST_BYTES);
        if after <= EARLY_BYTES {
            // A slice would keep the link's whole buffer in memory, beyond what is counted here.
            kept.push(Bytes::copy_from_slice(message));
            *bytes = after;
        }
    }

    fn suspect_later(&mut self, peer: Number, now: Duration) {
        self.ahead.insert(peer);
        self.ask_at.get_or_insert(now + PATIENCE);
    }

    fn hear_of_hand_overs(&mut self, from: Number, message: &Bytes, now: Duration) -> Heard {
        let mut budget = *self.budgets.entry(from).or_insert(Budget::new(1, 4));
        if !budget.allows(now) {
            return Heard::Nothing;
        }
        let heard = match Message::decode(message) {
            Ok(Message::AskHandOver(first)) => {
                let known = self.chain.hand_overs().into_iter();
                for it in known.filter(|it| it.plan.epoch() >= first).take(MOST_SHOWN) {
                    self.send(from, &Message::HandOver(it));
                }
                Heard::Nothing
            }
            Ok(Message::HandOver(it))
                if it.plan.epoch() == self.chain.epoch()
                    && it.plan.digest() != self.chain.epoch_id() =>
            {
                self.out.extend(self.chain.is_forked_by(&it).then_some(Effect::Rival(it)));
                Heard::Nothing
            }
            // A true hand-over costs no budget, so a validator that missed many can take them all
            // at once.
            Ok(Message::HandOver(it)) if self.follow(from, it.clone(), now) => {
                return Heard::Nothing;
            }
            _ => from.seat(&self.chain).map_or(Heard::Nothing, Heard::Forged),
        };
        budget.spend(1, now);
        self.budgets.insert(from, budget);
        heard
    }

    /// Says whether the hand-over may be true.
    fn follow(&mut self, from: Number, hand_over: Arc<HandOver>, now: Duration) -> bool {
        let next = self.chain.latest().epoch() + 1;
        // Whoever shows the next one may have more than fit in one answer.
        if hand_over.plan.epoch() >= next {
            self.suspect_later(from, now);
        }
        hand_over.plan.epoch() != next || self.chain.follow(hand_over).is_ok()
    }
}
