//! When a validator stops for good: it has been unseated, or its program cannot run the new epoch.
//!
//! A leaver may be among the few that hold its epoch's last heights. If it went as soon as the last was
//! certified, and the others then lost power, nobody could serve those heights or sign them again. So
//! it stays until a quorum of the new committee has a checkpoint at or past the last height. A
//! checkpoint is offered only once it is whole and synced.

use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Chain, Epoch, Epochs, Height, ValidatorId, ValidatorSet, Wire};

use crate::context::Context;
use crate::{Config, Effect, Message, Query, Request, Stop};

pub(crate) struct Departure {
    config: Config,
    /// The latest epoch that has been looked at.
    known: Option<Epoch>,
    /// The last epoch that seated us, if a later one is known that does not.
    unseated_after: Option<Epoch>,
    /// The new members that have shown a checkpoint, and when to ask the others again.
    holders: ValidatorSet,
    ask_at: Duration,
    /// Why to stop, and when. Until then it goes on serving, as every validator does after a change.
    due: Option<(Stop, Duration)>,
}

impl Departure {
    pub(crate) fn new(config: &Config) -> Self {
        let (known, unseated_after, holders, ask_at, due) = Default::default();
        Self { config: config.clone(), known, unseated_after, holders, ask_at, due }
    }

    /// Whether this validator has no seat in `epoch`, and had one before.
    pub(crate) fn has_left_by(&self, epoch: Epoch) -> bool {
        self.unseated_after.is_some_and(|last| last < epoch)
    }

    /// Takes the reply to a request for history, and says whether that request was ours.
    pub(crate) fn hear(
        &mut self,
        from: ValidatorId,
        id: u64,
        bytes: &Bytes,
        epochs: &Epochs,
    ) -> bool {
        let last = self.unseated_after.and_then(|epoch| epochs.end_of(epoch));
        let Some(last) = last.filter(|_| id == self.request().id) else { return false };
        if Height::decode(bytes).is_ok_and(|newest| newest >= last.header().height) {
            self.holders.insert(from);
        }
        true
    }

    /// Returns whether the validator has stopped.
    pub(crate) fn step(&mut self, epochs: &Epochs, cx: &mut Context) -> bool {
        if self.known.replace(epochs.epoch()) != Some(epochs.epoch()) {
            self.look(epochs, cx.now);
        }
        if let Some(last) = self.unseated_after.filter(|_| self.due.is_none()) {
            self.await_release(last, epochs.latest(), cx);
        }
        let Some((stop, _)) = self.due.take_if(|(_, at)| *at <= cx.now) else { return false };
        cx.outbox.push(Effect::Stop(stop));
        true
    }

    fn look(&mut self, epochs: &Epochs, now: Duration) {
        let mut chains = (0..=epochs.epoch().0).filter_map(|epoch| epochs.chain(Epoch(epoch)));
        let last_seated = chains.rfind(|chain| self.config.is_seated_in(chain));
        self.unseated_after =
            last_seated.map(|it| it.epoch()).filter(|last| *last < epochs.epoch());
        if self.unseated_after.is_none()
            && let Err(why) = epochs.latest().check_runnable(self.config.may_rehearse)
        {
            let stop = Stop::UpgradeNeeded { epoch: epochs.epoch(), why };
            self.due.get_or_insert((stop, now + self.config.tuning.linger));
        }
    }

    /// If the next epoch has ended too, a quorum of it was ready in vertices that followed our last
    /// height in their logs, and nobody has a link to us any more.
    fn await_release(&mut self, last: Epoch, latest: &Chain, cx: &mut Context) {
        let committee = latest.committee();
        if latest.epoch() > last + 1 || committee.is_quorum(self.holders & committee.set()) {
            self.due = Some((Stop::Retired { after: last }, cx.now + self.config.tuning.linger));
        } else if cx.now >= self.ask_at {
            self.ask_at = cx.now + self.config.tuning.answer_within;
            for peer in ((committee.set() & cx.peers.connected()) - self.holders).iter() {
                cx.outbox.send(peer, &Message::Request(self.request()));
            }
        }
    }

    /// The requests of catching up count upwards from the salt, so this id is none of theirs.
    fn request(&self) -> Request {
        let id = u64::from_le_bytes(self.config.salt).wrapping_sub(1);
        Request { id, query: Query::Newest, offset: 0 }
    }
}
