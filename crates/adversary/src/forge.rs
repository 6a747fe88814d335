//! `forge`, towards other validators: false batches, false results, false words and false history.
//!
//! A forged vertex or a spoiled signature gets its sender ignored for a while, which would hide its
//! other lies. So those come now and then, and the lies that cannot be punished come all the time.

use std::time::Duration;

use rand::RngExt;
use tidewater_consensus::UnsignedVertex;
use tidewater_types::{Batch, Kind, ValidatorId};
use tidewater_validator::{Config, Effect, Hinted, Message, Parcel, Request, Urgency, Words};

use super::stage::{Speech, Stage};
use super::{Lie, forgery};

/// One proposal in this many is forged, and one signature in this many is spoiled.
const PUNISHABLE_ONE_IN: u32 = 32;
const REPLAY_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Forge {
    /// A batch that has lately been ordered.
    replay: Option<Batch>,
    next_replay: Duration,
}

impl Lie for Forge {
    fn say(&mut self, stage: &mut Stage, mut speech: Speech) {
        let punishable = stage.random.random_ratio(1, PUNISHABLE_ONE_IN);
        match &mut speech.message {
            // Some get the real vertex, so that an invalid one competes with it for the slot.
            Message::Proposal(real) if punishable => {
                let victims = (speech.to & stage.victims()).iter();
                let victims: Vec<_> = victims.filter(|_| stage.random.random_ratio(3, 4)).collect();
                let vertex = stage
                    .sign(UnsignedVertex { layers: Vec::new(), ..real.vertex.draft().clone() });
                let forged =
                    Speech::proposal(victims, Hinted { hints: real.hints.clone(), vertex });
                speech.to = speech.to - forged.to;
                stage.lie(forged);
                stage.say(speech);
            }
            Message::Parcel(real) if punishable => {
                let forged = forgery::batch(&stage.config, &mut stage.random);
                *real = stage.pack(real.slot().round, &[forged]);
                stage.lie(speech);
            }
            Message::FetchedParcel(real) if punishable => {
                let Config { chain, key, .. } = &stage.config;
                let forged = forgery::batch(&stage.config, &mut stage.random);
                *real = Parcel::sign(chain, key, real.slot(), &[forged]);
                stage.lie(speech);
            }
            Message::Signature(signed) => {
                let Config { chain, key, .. } = &stage.config;
                let false_digest = forgery::digest(signed.digest);
                signed.signature = key.sign(Kind::Header, chain, false_digest);
                if !punishable {
                    signed.digest = false_digest;
                }
                stage.lie(speech);
            }
            Message::Words(Words { echoes, vouches }) => {
                echoes
                    .iter_mut()
                    .chain(vouches)
                    .for_each(|it| it.digest = forgery::digest(it.digest));
                stage.lie(speech);
            }
            Message::Progress { height, round } => {
                (*height, *round) = (*height + 1_000_000, *round + 1_000_000);
                stage.lie(speech);
            }
            _ => stage.say(speech),
        }
    }

    fn serve(&mut self, stage: &mut Stage, peer: ValidatorId, request: Request) {
        let answer = forgery::answer(request, &*stage.history, &stage.config, &mut stage.random);
        stage.role.count(1);
        stage.effects.extend(answer.into_iter().map(|reply| Effect::Send(peer, reply)));
    }

    fn observe(&mut self, effect: &Effect) {
        if let Effect::Certified { record, .. } = effect
            && let Some(batch) = record.batches.last()
        {
            self.replay = Some(batch.clone());
        }
    }

    fn act(&mut self, stage: &mut Stage) -> Option<Duration> {
        if stage.now.elapsed >= self.next_replay
            && let Some(batch) = self.replay.take()
        {
            self.next_replay = stage.now.elapsed + REPLAY_INTERVAL;
            let message = Message::Parcel(stage.pack(stage.view.top(), &[batch.bytes().clone()]));
            stage.lie(Speech { to: stage.peers(), message, urgency: Urgency::Now });
        }
        None
    }
}
