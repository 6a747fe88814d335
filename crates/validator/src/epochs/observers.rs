//! Serving those whom the pending decree will seat, so that they catch up before they are needed.
//!
//! They are told of each height, and may fetch history like any peer. They take no other part.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{CertifiedHeader, Committee, Height};

use super::EpochRouter;
use crate::peers::Peers;
use crate::{Budget, Message, Number, Numbers};

struct Observer {
    /// The height that it claims, once it has claimed one on its present link.
    height: Option<Height>,
    /// The last that it was told of.
    told: Height,
    history: Budget,
}

#[derive(Default)]
pub(crate) struct Observers(BTreeMap<Number, Observer>);

impl Observers {
    pub(crate) fn new(joining: Numbers, committee: Committee) -> Self {
        let history = Peers::history_budget(committee, 4);
        Self(
            joining
                .iter()
                .map(|it| (it, Observer { height: None, told: Height(0), history }))
                .collect(),
        )
    }

    /// Those who claim this height or a later one.
    pub(crate) fn reached(&self, height: Height) -> Numbers {
        self.0
            .iter()
            .filter(|(_, it)| it.height >= Some(height))
            .map(|(number, _)| *number)
            .collect()
    }

    pub(crate) fn disconnected(&mut self, number: Number) {
        if let Some(observer) = self.0.get_mut(&number) {
            (observer.height, observer.told) = (None, Height(0));
        }
    }

    /// Takes a message from one who has no seat. Our `highest` certificate names a checkpoint.
    pub(crate) fn hear(
        &mut self,
        (from, message): (Number, Message),
        highest: impl FnOnce() -> Option<Arc<CertifiedHeader>>,
        router: &mut EpochRouter,
        now: Duration,
    ) {
        let Some(observer) = self.0.get_mut(&from) else { return };
        match message {
            Message::Progress { height, .. } => observer.height = Some(height),
            Message::Request(request) if observer.history.allows(now) => {
                observer.history.spend(request.cost(), now);
                if let Some(it) = highest().filter(|it| it.header.checkpoint() > request.named) {
                    router.send(from, &Message::Witness(it));
                }
                router.serve(from, request);
            }
            _ => {}
        }
    }

    /// Tells them how far we have come, if that is news.
    pub(crate) fn tell(&mut self, height: Height, router: &mut EpochRouter) {
        for (number, observer) in self.0.iter_mut().filter(|(_, observer)| observer.told < height) {
            observer.told = height;
            router.hail(*number, height);
        }
    }
}
