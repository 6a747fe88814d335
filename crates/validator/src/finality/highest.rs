//! The highest certificate that a validator knows of, which the operators' override must not contradict.
//!
//! A claim to be further on may be a lie, so it is waited for only for a time. A certificate cannot be one, and a venue
//! may hold a receipt of its height. It is asked for apart from all history, so no liar's turn and no slow disk delays it.
//!
//! Invariant: neither time nor a restart ends the wait for a certified height. Only the operator does.

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{CertifiedHeader, Height, ValidatorId, Wire};

use crate::context::Context;
use crate::{Config, Effect, Message, Record};

const BETWEEN_WARNINGS: Duration = Duration::from_secs(30);

pub(super) struct Highest {
    config: Config,
    known: Option<Arc<CertifiedHeader>>,
    /// The height of the one that was last given to the disk.
    kept: Height,
    ask_at: Duration,
    warn_at: Duration,
}

impl Highest {
    pub(super) fn new(
        config: &Config,
        tip: Option<Arc<CertifiedHeader>>,
        awaited: Option<Arc<CertifiedHeader>>,
        now: Duration,
    ) -> Self {
        // Without the override it may be one that the operators have given up.
        let awaited =
            awaited.filter(|it| config.trust_forgotten_peers && it.verify(&config.chain).is_ok());
        let known = tip.into_iter().chain(awaited).max_by_key(|it| it.header.height);
        Self { config: config.clone(), known, kept: Height(0), ask_at: now, warn_at: now }
    }

    pub(super) fn height(&self) -> Height {
        self.known.as_ref().map(|it| it.header.height).unwrap_or_default()
    }

    /// The height below which nothing is signed under the override.
    pub(super) fn awaited(&self) -> Height {
        self.config.wait_for_height.unwrap_or(self.height())
    }

    pub(super) fn note_verified(&mut self, certified: &Arc<CertifiedHeader>) {
        if certified.header.height > self.height() {
            self.known = Some(certified.clone());
        }
    }

    /// Without the override a witness holds back no vertex.
    pub(super) fn note_witness(&mut self, certified: &Arc<CertifiedHeader>) {
        if self.config.trust_forgotten_peers {
            self.note_verified(certified);
        }
    }

    pub(super) fn hear(&mut self, from: ValidatorId, it: Arc<CertifiedHeader>, cx: &mut Context) {
        if it.header.height > self.height() {
            match it.verify(&self.config.chain) {
                Ok(()) => self.note_verified(&it),
                Err(_) => cx.nonsense(from, "showed a false certificate"),
            }
        }
    }

    pub(super) fn show(&self, to: ValidatorId, cx: &mut Context) {
        let budget = &mut cx.peers.get_mut(to).certificates;
        if let Some(known) = self.known.clone().filter(|_| budget.allows(cx.now)) {
            let message = Message::Certificate(known);
            budget.spend(message.encode().len(), cx.now);
            cx.outbox.send(to, &message);
        }
    }

    /// Under the override, while heights stand still at `ours`: asks peers again, and tells the disk and the operator what is awaited.
    pub(super) fn stand_still(&mut self, ours: Height, cx: &mut Context) {
        if cx.now >= self.ask_at {
            self.ask_at = cx.now + self.config.tuning.answer_within;
            for peer in cx.peers.connected().iter() {
                cx.outbox.send(peer, &Message::AskCertificate);
            }
        }
        if let Some(known) = self.known.clone().filter(|it| it.header.height > ours.max(self.kept))
        {
            self.kept = known.header.height;
            cx.outbox.push(Effect::Append(Record::Awaited(known)));
        }
        if ours < self.awaited() && cx.now >= self.warn_at {
            self.warn_at = cx.now + BETWEEN_WARNINGS;
            tracing::warn!(
                height = %ours,
                awaited = %self.awaited(),
                "signing nothing until a peer serves the awaited height; to give it up, see \
                 `wait_for_height` in docs/operations.md"
            );
        }
    }
}
