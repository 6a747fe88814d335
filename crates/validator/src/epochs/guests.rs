//! Serving those whom the pending decree will seat, so that they catch up before they are needed.
//!
//! They are told of each height, and may fetch history like any peer. They take no other part.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{CertifiedHeader, Committee, Height, ValidatorId, ValidatorSet};

use super::Door;
use crate::peers::Peers;
use crate::{Budget, Message};

struct Guest {
    /// The height that it claims, once it has claimed one on its present link.
    height: Option<Height>,
    /// The last that it was told of.
    told: Height,
    history: Budget,
}

/// By number.
#[derive(Default)]
pub(crate) struct Guests(BTreeMap<ValidatorId, Guest>);

impl Guests {
    pub(crate) fn new(joining: ValidatorSet, committee: Committee) -> Self {
        let history = Peers::history_budget(committee, 4);
        Self(
            joining
                .iter()
                .map(|it| (it, Guest { height: None, told: Height(0), history }))
                .collect(),
        )
    }

    /// Those who claim this height or a later one.
    pub(crate) fn reached(&self, height: Height) -> ValidatorSet {
        self.0
            .iter()
            .filter(|(_, it)| it.height >= Some(height))
            .map(|(number, _)| *number)
            .collect()
    }

    pub(crate) fn disconnected(&mut self, number: ValidatorId) {
        if let Some(guest) = self.0.get_mut(&number) {
            (guest.height, guest.told) = (None, Height(0));
        }
    }

    /// Takes a message from one who has no seat. Our `highest` certificate names a checkpoint.
    pub(crate) fn hear(
        &mut self,
        (from, message): (ValidatorId, Message),
        highest: impl FnOnce() -> Option<Arc<CertifiedHeader>>,
        door: &mut Door,
        now: Duration,
    ) {
        let Some(guest) = self.0.get_mut(&from) else { return };
        match message {
            Message::Progress { height, .. } => guest.height = Some(height),
            Message::Request(request) if guest.history.allows(now) => {
                guest.history.spend(request.cost(), now);
                if let Some(it) = highest().filter(|it| it.header.checkpoint() > request.named) {
                    door.send(from, &Message::Witness(it));
                }
                door.serve(from, request);
            }
            _ => {}
        }
    }

    /// Tells them how far we have come, if that is news.
    pub(crate) fn tell(&mut self, height: Height, door: &mut Door) {
        for (number, guest) in self.0.iter_mut().filter(|(_, guest)| guest.told < height) {
            guest.told = height;
            door.hail(*number, height);
        }
    }
}
