//! Questions about the twins in a full [stock](crate::dag::sync::EquivocationStocks), and their answers.
//!
//! Invariant: a twin is never endorsed merely because we hold it or have echoed it. Liars can show each honest validator
//! different ones, and would then have them all held by one.

use tidewater_consensus::Citation;
use tidewater_types::ValidatorId;

use super::Ordering;
use crate::Message;
use crate::context::Context;

impl Ordering {
    /// Tells a peer which of these `twins` we endorse.
    pub(crate) fn endorse(&self, to: ValidatorId, mut twins: Vec<Citation>, cx: &mut Context) {
        let budget = &mut cx.peers.get_mut(to).twin_questions;
        if budget.allows(cx.now) {
            budget.spend(1, cx.now);
            twins.retain(|twin| self.intake.visibility.endorses(&self.intake.graph, *twin));
            if !twins.is_empty() {
                cx.outbox.send(to, &Message::Endorsed(twins));
            }
        }
    }

    pub(crate) fn hear_endorsed(
        &mut self,
        from: ValidatorId,
        twins: &[Citation],
        cx: &mut Context,
    ) {
        self.intake.twins.hear_endorsed(&self.intake.graph, from, twins, cx);
    }
}
