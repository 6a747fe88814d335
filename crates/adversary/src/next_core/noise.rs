//! What a liar sends beside its vertices, in `forge`, `flood`, `drain`, `clog` and `hurry`.
//!
//! A false signature or certificate gets its sender ignored for a while, which would hide its other
//! lies. So those come now and then, and the lies that cannot be punished come all the time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidewater_ordering::{
    self as ordering, Anchor, Body, Decision, EDGES, Head, Marks, Name, Pin, Progress, Proof, Rank,
    SignedHead, Twins, Vertex, Want, Wishes,
};
use tidewater_types::{Batch, Digest, Height, HeightRecord, Kind, Round, Slot, ValidatorSet};
use tidewater_validator::{
    Answer, Config, Item, MAX_MESSAGE_BYTES, Message, Parcel, Reply, Request,
};

use super::author::invented;
use super::pen::{Pen, unwrap, wrap};
use super::pieces::{self, Hoard};
use super::tactic::Noise;
use super::view::{Face, View};
use crate::forgery;

/// Liars share a machine with their victims, so the rate is fixed and not "as fast as possible".
const WAVE_INTERVAL: Duration = Duration::from_millis(200);
const PUNISHABLE_ONE_IN: u32 = 32;
/// A peer is sent something oversized in one wave out of this many.
const OVERSIZED_ONE_IN: u32 = 100;
/// The most that one request may name.
const MOST_WANTS: usize = 128;
/// No chain gets this far.
const DISTANT: u64 = 1 << 40;

#[derive(Default)]
pub(super) struct Noisemaker {
    next_wave: Duration,
    waves: u64,
    height: Height,
    /// A batch that has lately been ordered.
    replay: Option<Batch>,
    /// The smallest batch of each of the latest heights that had any.
    light: VecDeque<Batch>,
    clogged: Round,
    pub hoard: Hoard,
}

impl Noisemaker {
    pub fn see_height(&mut self, record: &HeightRecord) {
        self.height = record.height();
        self.replay = record.batches.last().cloned().or(self.replay.take());
        self.light.extend(record.batches.iter().min_by_key(|batch| batch.bytes().len()).cloned());
        self.light.drain(..self.light.len().saturating_sub(EDGES as usize));
    }

    /// Sends a wave if one is due, and says when the next is.
    pub fn act(&mut self, noise: Noise, pen: &mut Pen, view: &View) -> Option<Duration> {
        let is_coded = pen.config.chain.protocol().preview.parcels;
        if is_coded {
            // A whole parcel would only have this liar ignored.
            self.replay = None;
        } else if noise == Noise::Clog {
            self.clog(pen, view);
        } else if noise == Noise::Scatter {
            self.scatter(pen, view);
        }
        if pen.now.elapsed >= self.next_wave {
            (self.next_wave, self.waves) = (pen.now.elapsed + WAVE_INTERVAL, self.waves + 1);
            if matches!(noise, Noise::Clog | Noise::Forge | Noise::Flood) {
                self.hoard.replay(self.waves as usize, pen);
            }
            if matches!(noise, Noise::Drain | Noise::Flood) {
                self.hoard.beg(pen);
            }
            match noise {
                Noise::None | Noise::Clog | Noise::Scatter => {}
                Noise::Boast => self.boast(pen, view),
                Noise::Drain => drain(pen, view),
                Noise::Garble => super::garble::messages(pen, view),
                Noise::Forge => self.forge(pen, view),
                Noise::Flood => self.flood(pen, view),
            }
        }
        (noise != Noise::None).then_some(self.next_wave)
    }

    /// It also claims a commit of that round, for which its victims ask it in vain.
    fn boast(&self, pen: &mut Pen, view: &View) {
        let (term, round) = (view.term, Round(DISTANT + self.waves));
        let lock = Rank { term, round: round - 1 };
        let marks = Marks { term, wish: true, lock, commit: lock, ..Marks::default() };
        let vertex = pen.sign(Head { round, marks, ..Head::default() }, Body::default(), None);
        tell(pen, &ordering::Message::Vertex(vertex));
    }

    /// One parcel in each round, for a third of the honest. That is within their budgets for waste.
    fn clog(&mut self, pen: &mut Pen, view: &View) {
        let (round, turn) = (view.frontier, view.frontier.0 as usize + pen.place());
        if std::mem::replace(&mut self.clogged, round) < round && !self.light.is_empty() {
            let (slot, batch) =
                (Slot { round, author: pen.config.id }, &self.light[turn % self.light.len()]);
            let Config { chain, key, .. } = &pen.config;
            let parcel = Parcel::sign(chain, key, slot, &[batch.bytes().clone()]);
            pen.lie(
                pen.victims().iter().skip(turn % 3).step_by(3).collect(),
                &Message::Parcel(parcel),
            );
        }
    }

    /// Twin parcels, each for half of the honest, take up places in the counts.
    fn scatter(&mut self, pen: &mut Pen, view: &View) {
        let round = view.frontier + 2;
        if std::mem::replace(&mut self.clogged, round) < round && !self.light.is_empty() {
            let (slot, kinds) = (Slot { round, author: pen.config.id }, self.light.len().min(2));
            for (turn, batch) in self.light.iter().take(kinds).enumerate() {
                let Config { chain, key, .. } = &pen.config;
                let parcel = Parcel::sign(chain, key, slot, &[batch.bytes().clone()]);
                let to = pen.victims().iter().skip(turn).step_by(kinds).collect();
                pen.lie(to, &Message::Parcel(parcel));
            }
        }
    }

    fn forge(&mut self, pen: &mut Pen, view: &View) {
        if let Some(batch) = self.replay.take_if(|_| self.waves.is_multiple_of(2)) {
            let slot = Slot { round: view.frontier, author: pen.config.id };
            let Config { chain, key, .. } = &pen.config;
            let parcel = Parcel::sign(chain, key, slot, &[batch.bytes().clone()]);
            pen.lie(pen.victims(), &Message::Parcel(parcel));
        }
        if !pen.random.random_ratio(1, PUNISHABLE_ONE_IN) {
            return;
        }
        // A claim has its victims ask for the certificate, and `falsify` answers them.
        let (term, round) = (view.term + 1, view.frontier + EDGES + 2);
        let head = Head { round, marks: Marks { term, ..Marks::default() }, ..Head::default() };
        let claim = ordering::Message::Vertex(pen.sign(head, Body::default(), None));
        let [first, second] = [1, 2].map(|byte| {
            let head = Head { round, body: Digest([byte; 32]), ..Head::default() };
            heads_of(ValidatorSet::from_iter(view.leader()), &head, pen).pop()
        });
        let framed = first.zip(second).map(|(first, second)| Twins { first, second });
        let framed = framed.filter(|twins| pen.victims().contains(twins.first.author));
        let message =
            framed.filter(|_| pen.random.random()).map_or(claim, ordering::Message::Twins);
        tell(pen, &message);
    }

    /// Heads of ever higher rounds, the largest anchors, and requests for far more in return.
    fn flood(&self, pen: &mut Pen, view: &View) {
        let everyone = pen.victims() | pen.liars;
        let slots =
            (1..).flat_map(|back| everyone.iter().map(move |id| (view.frontier - back, id)));
        let slots = Vec::from_iter(slots.take(MOST_WANTS));
        let pins = slots.iter().map(|&(round, author)| Pin { round, author, ..Pin::default() });
        let anchor = Anchor { pins: pins.collect(), ..Anchor::default() };
        // The last of these are at the very end of the numbers.
        let round = Round(u64::MAX - DISTANT.checked_shr(self.waves as u32).unwrap_or(0));
        let marks = Marks { term: round.0, ..Marks::default() };
        let body = Body { payload: invented(round, pen), ..Body::default() };
        let head = Head { round, marks, ..Head::default() };
        let distant = pen.sign(head, body, Some((Name::default(), anchor)));

        let anchor = view.anchor_below(view.frontier, Face::First).map(Want::Anchor);
        let wants =
            anchor.into_iter().chain(slots.iter().map(|&(round, id)| Want::Slot(round, id)));
        for message in [
            ordering::Message::Vertex(distant),
            ordering::Message::Fetch {
                wants: wants.take(MOST_WANTS).collect(),
                above: Rank::default(),
            },
            ordering::Message::AskAbove(Progress::default()),
            ordering::Message::Challenge(pen.random.random()),
        ] {
            tell(pen, &message);
        }
        let item = Item::Record(self.height - 8);
        let request = Request::of(pen.random.random(), item);
        pen.lie(pen.victims(), &Message::Request(request));

        let is_hit = |_: &_| pen.random.random_ratio(1, OVERSIZED_ONE_IN);
        let hit: ValidatorSet = (everyone - pen.liars).iter().filter(is_hit).collect();
        if !hit.is_empty() {
            let bytes = vec![0xff; MAX_MESSAGE_BYTES - 64].into();
            pen.lie(hit, &Message::Reply(Reply::of(0, vec![Answer::Whole(bytes)])));
        }
    }
}

/// Each answer is small enough to go ahead of its sender's parcels.
fn drain(pen: &mut Pen, view: &View) {
    const REQUESTS: usize = 32;
    const SLOTS: usize = 48;
    let victims = pen.victims();
    let slots = (2..).flat_map(|back| victims.iter().map(move |id| (view.frontier - back, id)));
    let wants = slots.take(SLOTS).map(|(round, author)| Want::Slot(round, author)).collect();
    let request = ordering::Message::Fetch { wants, above: Rank::default() };
    (0..REQUESTS).for_each(|_| tell(pen, &request));
}

fn tell(pen: &mut Pen, message: &ordering::Message) {
    pen.lie(pen.victims(), &wrap(message));
}

/// The same head in each of these names, under this liar's signature.
fn heads_of(authors: ValidatorSet, head: &Head, pen: &Pen) -> Vec<SignedHead> {
    let sign =
        |author| SignedHead::sign(&pen.epoch, &pen.config.key, Head { author, ..head.clone() });
    authors.iter().map(sign).collect()
}

/// Certificates that end the term and commit an anchor of this liar's. All is sound but the
/// signatures.
fn false_certificates(pen: &Pen, view: &View) -> ordering::Message {
    let (term, round) = (view.term, view.frontier);
    let quorum = pen.epoch.committee().members().take(pen.epoch.committee().quorum()).collect();
    let heads = |marks| heads_of(quorum, &Head { round: round + 1, marks, ..Head::default() }, pen);
    let wishes =
        Wishes { term: term + 1, heads: heads(Marks { term, wish: true, ..Marks::default() }) };
    let anchor = Name { term: term + 1, round, author: pen.config.id, digest: Digest([1; 32]) };
    let (vote, lock) = (Some(anchor), anchor.rank());
    let heads = heads(Marks { term: term + 1, vote, hold: round, lock, ..Marks::default() });
    let proof = Proof { anchor, links: Vec::new(), heads: heads.clone() };
    let decision = Some(Arc::new(Decision { proof: proof.clone(), locks: heads }));
    ordering::Message::Certificates { wishes: Some(wishes), proof: Some(proof), decision }
}

/// What `forge` says in the place of its real validator's message, if it has a lie for that.
pub(super) fn falsify(message: &Message, pen: &mut Pen, view: &View) -> Option<Message> {
    let is_punishable = pen.random.random_ratio(1, PUNISHABLE_ONE_IN);
    let Config { chain, key, .. } = &pen.config;
    Some(match message.clone() {
        Message::Parcel(real) if is_punishable => {
            let forged = forgery::batch(&pen.config, &mut pen.random);
            Message::Parcel(Parcel::sign(chain, key, real.slot(), &[forged]))
        }
        Message::FetchedParcel(real) if is_punishable => {
            let forged = forgery::batch(&pen.config, &mut pen.random);
            Message::FetchedParcel(Parcel::sign(chain, key, real.slot(), &[forged]))
        }
        Message::Piece(real) if is_punishable => Message::Piece(pieces::falsify(&real, pen)?),
        Message::Repair(real) => Message::Repair(pieces::falsify(&real, pen)?),
        Message::Signature(mut signed) => {
            let false_digest = forgery::digest(signed.digest);
            signed.signature = key.sign(Kind::Header, chain, false_digest);
            if !is_punishable {
                signed.digest = false_digest;
            }
            Message::Signature(signed)
        }
        Message::Progress { height, round } => {
            Message::Progress { height: height + 1_000_000, round: round + 1_000_000 }
        }
        Message::Core(_) => wrap(&match unwrap(message)? {
            ordering::Message::Certificates { .. } => false_certificates(pen, view),
            // A validator that has lost its disk would sign again at once, or never.
            ordering::Message::Answer { challenge, .. } => {
                let round = Some(Round(if pen.random.random() { 0 } else { DISTANT }));
                ordering::Message::Answer { challenge, round, yours: None }
            }
            // Each is of the slot that was asked for, and has a false signature.
            ordering::Message::Fetched(vertices) if is_punishable => {
                let forge = |real: &Vertex| {
                    let body = Body { payload: invented(real.head.round, pen), ..Body::default() };
                    Vertex::sign(&pen.epoch, key, (*real.head).clone(), body, None)
                };
                ordering::Message::Fetched(vertices.iter().map(forge).collect())
            }
            _ => return None,
        }),
        _ => return None,
    })
}
