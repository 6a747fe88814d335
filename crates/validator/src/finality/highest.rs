//! The highest certificate that a validator knows of, for which a start may wait.
//!
//! A peer's claim to be ahead may be a lie. A certificate cannot be one, and a venue may hold a
//! receipt of its height. The certificate has a message of its own, apart from the requests for
//! history, so that neither a liar's turn in a download nor a slow disk delays it.

use std::sync::Arc;

use tidewater_types::{CertifiedHeader, Chain, Header, Height, ValidatorId, Wire};

use crate::Message;
use crate::context::Context;

pub(super) struct Highest {
    chain: Arc<Chain>,
    known: Option<Arc<CertifiedHeader>>,
}

impl Highest {
    pub(super) fn new(chain: Arc<Chain>, tip: Option<Arc<CertifiedHeader>>) -> Self {
        Self { chain, known: tip }
    }

    pub(super) fn header(&self) -> Option<&Header> {
        self.known.as_ref().map(|it| &it.header)
    }

    pub(super) fn height(&self) -> Height {
        self.header().map(|it| it.height).unwrap_or_default()
    }

    pub(super) fn note_verified(&mut self, certified: &Arc<CertifiedHeader>) {
        if certified.header.height > self.height() {
            self.known = Some(certified.clone());
        }
    }

    pub(super) fn hear(&mut self, from: ValidatorId, it: Arc<CertifiedHeader>, cx: &mut Context) {
        if it.header.height > self.height() {
            match it.verify_unanchored(&self.chain) {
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
}
