//! The toolkit's three verbs: sign anything, send to anyone, and delay.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_ordering::{self as ordering, Anchor, Body, Epoch, Head, Name, Vertex};
use tidewater_types::{Note, Timestamp, ValidatorSet, Wire};
use tidewater_validator::{Config, Effect, Message, Now, Urgency, core_params};

use crate::Role;

pub(super) struct Pen {
    pub config: Config,
    pub epoch: Epoch,
    /// Every liar, this one included.
    pub liars: ValidatorSet,
    pub role: Arc<Role>,
    pub random: ChaCha8Rng,
    pub now: Now,
    /// What this step will return.
    pub effects: Vec<Effect>,
    delayed: BTreeMap<Duration, Vec<(ValidatorSet, Bytes)>>,
    /// What each of its vertices notes.
    pub notes: Vec<Note>,
}

impl Pen {
    pub fn new(config: Config, role: Arc<Role>) -> Self {
        Self {
            epoch: Epoch {
                chain: config.chain.clone(),
                first_leader: None,
                params: tidewater_ordering::Params {
                    depth: config.chain.protocol().preview.depth(),
                    ..core_params()
                },
            },
            random: ChaCha8Rng::seed_from_u64(u64::from_le_bytes(config.salt)),
            now: Now { elapsed: Duration::ZERO, timestamp: Timestamp(0) },
            effects: Vec::new(),
            notes: Vec::new(),
            delayed: BTreeMap::new(),
            config,
            liars: ValidatorSet::EMPTY,
            role,
        }
    }

    /// Every other validator.
    pub fn peers(&self) -> ValidatorSet {
        self.epoch.committee().members().filter(|id| *id != self.config.id).collect()
    }

    /// The honest validators.
    pub fn victims(&self) -> ValidatorSet {
        self.peers() - self.liars
    }

    /// This liar's place among the liars.
    pub fn place(&self) -> usize {
        self.liars.iter().take_while(|id| *id != self.config.id).count()
    }

    /// Signs a vertex in this liar's name, whatever it says.
    pub fn sign(&self, head: Head, body: Body, anchor: Option<(Name, Anchor)>) -> Vertex {
        let head = Head { author: self.config.id, ..head };
        Vertex::sign(&self.epoch, &self.config.key, head, body, anchor)
    }

    /// Sends an encoded message now.
    pub fn send(&mut self, to: ValidatorSet, bytes: &Bytes) {
        let (to, peers) = (to & self.peers(), self.peers());
        if to == peers {
            self.effects.push(Effect::Broadcast(bytes.clone(), Urgency::Critical));
        } else {
            self.effects.extend(to.iter().map(|peer| Effect::Send(peer, bytes.clone())));
        }
    }

    /// Sends an encoded message at `due`, or now if that has passed.
    pub fn send_at(&mut self, due: Duration, to: ValidatorSet, bytes: &Bytes) {
        if due <= self.now.elapsed {
            self.send(to, bytes);
        } else if !to.is_empty() {
            self.delayed.entry(due).or_default().push((to, bytes.clone()));
        }
    }

    /// Sends something false now, and counts it.
    pub fn lie(&mut self, to: ValidatorSet, message: &Message) {
        self.count(to);
        self.send(to, &message.encode());
    }

    /// Counts one lie for each victim among those who were deceived, kept waiting or left out.
    pub fn count(&self, wronged: ValidatorSet) {
        self.role.count((wronged - self.liars).len());
    }

    /// Sends what has been delayed long enough, and says when more falls due.
    pub fn release(&mut self) -> Option<Duration> {
        while let Some(first) = self.delayed.first_entry()
            && *first.key() <= self.now.elapsed
        {
            for (to, bytes) in first.remove() {
                self.send(to, &bytes);
            }
        }
        self.delayed.keys().next().copied()
    }
}

/// A message of the ordering core, as it travels between validators.
pub(super) fn wrap(message: &ordering::Message) -> Message {
    match message {
        ordering::Message::Vertex(_) => Message::CoreVertex(message.encode()),
        _ => Message::Core(message.encode()),
    }
}

/// The core's message inside a validator's, if there is one.
pub(super) fn unwrap(message: &Message) -> Option<ordering::Message> {
    let (Message::CoreVertex(bytes) | Message::Core(bytes) | Message::CoreBulk(bytes)) = message
    else {
        return None;
    };
    ordering::Message::decode(bytes).ok()
}
