//! `forge`, towards other validators: false batches, false results, false words and false history.
//!
//! A forged vertex or a spoiled signature gets its sender ignored for a while, which would hide its
//! other lies. So those come now and then, and the lies that cannot be punished come all the time.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::Draft;
use tidewater_types::{Batch, Height, HeightRecord, Kind, ValidatorId};
use tidewater_validator::{
    Config, Effect, Hinted, History, Message, Parcel, Request, Urgency, Words, serve,
};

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
                let vertex =
                    stage.sign(Draft { layers: Vec::new(), ..real.vertex.draft().clone() });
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
        let random = RefCell::new(ChaCha8Rng::from_rng(&mut stage.random));
        let answer = serve(request, &Doctored { stage, random });
        stage.role.count(1);
        stage.effects.push(Effect::Send(peer, answer));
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

/// The liar's true history, altered on its way out.
struct Doctored<'a> {
    stage: &'a Stage,
    random: RefCell<ChaCha8Rng>,
}

impl Doctored<'_> {
    fn alter(&self, record: Arc<HeightRecord>) -> Arc<HeightRecord> {
        let random = &mut *self.random.borrow_mut();
        Arc::new(forgery::height(Arc::unwrap_or_clone(record), &self.stage.config, random))
    }
}

impl History for Doctored<'_> {
    /// Some are left true, so that a false one may hide in the middle of an answer.
    fn height(&self, height: Height) -> Option<Arc<HeightRecord>> {
        let record = self.stage.history.height(height)?;
        let spared = self.random.borrow_mut().random_ratio(1, 4);
        Some(if spared { record } else { self.alter(record) })
    }

    /// Some are left true, so that it is asked for the pieces.
    fn checkpoint(&self) -> Option<(Arc<HeightRecord>, Bytes)> {
        let (record, manifest) = self.stage.history.checkpoint()?;
        let kind = self.random.borrow_mut().random_range(0..3);
        Some(match kind {
            0 => (self.alter(record), manifest),
            1 => (record, forgery::spoil(&manifest, &mut *self.random.borrow_mut())),
            _ => (record, manifest),
        })
    }

    fn latest(&self) -> Option<Arc<tidewater_types::CertifiedHeader>> {
        self.stage.history.latest()
    }

    fn piece(&self, height: Height, index: u32) -> Option<Bytes> {
        let piece = self.stage.history.piece(height, index)?;
        Some(forgery::spoil(&piece, &mut *self.random.borrow_mut()))
    }
}
