//! `flood`: oversized, far-future and dangling vertices, and endless fetches.
//!
//! Liars share a machine with their victims, so the rate is fixed and not "as fast as possible".
//! Each honest peer is sent 50 messages a second, about 15 kB, most of which ask for far more in
//! return. Every 20 s or so it is also sent 2 MB at once. More would only get the liar ignored the
//! whole time. Flat out, it also sends as many dangling vertices as a peer will check.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidewater_consensus::ParcelId;
use tidewater_types::{Height, Round, ValidatorSet};
use tidewater_validator::{
    Answer, Effect, Fetch, Holdings, Item, MAX_MESSAGE_BYTES, Message, Record, Reply, Request,
    Urgency,
};

use super::Lie;
use super::stage::{Speech, Stage};
use super::toolkit::format::dangling;

const WAVES_PER_S: u32 = 5;
/// A peer is sent something oversized in one wave out of this many.
const OVERSIZED_ONE_IN: u32 = 100;
/// How many vertices a wave has a peer check in vain.
const DANGLING: usize = 4;
const MOST_DANGLING: usize = 16;
const FETCHED_PARCELS: usize = 32;

#[derive(Default)]
pub(super) struct Flood {
    next_wave: Duration,
    /// How far the real validator has come, so that requests are for things that peers hold.
    round: Round,
    height: Height,
    parcels: VecDeque<ParcelId>,
}

impl Flood {
    fn wave(&self, stage: &mut Stage) -> Vec<Message> {
        let far = self.round + (1 << stage.random.random_range(8..64));
        let near = self.round + stage.random.random_range(2..48);
        let item = Item::Record(self.height - 8);
        let allowed = stage.limits.small_twins_per_s / WAVES_PER_S as usize;
        let relayed = allowed.min(if stage.role.is_flat_out() { MOST_DANGLING } else { DANGLING });
        let mut wave = vec![
            Message::Proposal(dangling(stage, far)),
            Message::Proposal(dangling(stage, near)),
            Message::Fetch(Fetch {
                wanted: Vec::new(),
                held: Holdings::default(),
                subscribes: true,
            }),
            Message::FetchParcels(self.parcels.iter().copied().collect()),
            Message::Request(Request::of(stage.random.random(), item)),
            Message::Challenge(stage.random.random()),
        ];
        wave.extend(
            (0..relayed).map(|_| Message::Relay(dangling(stage, self.round.max(Round(2))))),
        );
        wave
    }
}

impl Lie for Flood {
    fn observe(&mut self, effect: &Effect) {
        match effect {
            Effect::Append(Record::Signed(own)) => {
                self.round = own.vertex.round();
                self.parcels.extend(own.vertex.acks());
                self.parcels.drain(..self.parcels.len().saturating_sub(FETCHED_PARCELS));
            }
            Effect::Certified { record, .. } => self.height = record.height(),
            _ => {}
        }
    }

    fn act(&mut self, stage: &mut Stage) -> Option<Duration> {
        if stage.now.elapsed >= self.next_wave {
            self.next_wave = stage.now.elapsed + Duration::from_secs(1) / WAVES_PER_S;
            let victims = stage.victims();
            for message in self.wave(stage) {
                stage.lie(Speech { to: victims, message, urgency: Urgency::Now });
            }
            let is_hit = |_: &_| stage.random.random_ratio(1, OVERSIZED_ONE_IN);
            let hit: ValidatorSet = victims.iter().filter(is_hit).collect();
            if !hit.is_empty() {
                // As long as a link allows, or sometimes longer.
                let too_long = stage.random.random_ratio(1, 4);
                let bytes = vec![0xff; MAX_MESSAGE_BYTES - if too_long { 0 } else { 64 }].into();
                let message = Message::Reply(Reply::of(0, vec![Answer::Whole(bytes)]));
                stage.lie(Speech { to: hit, message, urgency: Urgency::Now });
            }
        }
        Some(self.next_wave)
    }
}
