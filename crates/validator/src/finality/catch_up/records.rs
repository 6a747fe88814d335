//! A sliding window of height records that are being fetched.
//!
//! Invariant: every byte here has been verified against a certified header. After each call of
//! [`Records::wanted`] there are at most [`HELD_BYTES`] and one more record.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::{CertifiedHeader, Chain, Header, Height, HeightRecord, Outline, Wire};

use super::assembly::Assembly;
use super::lineage::{Lineage, Proof};
use super::{Falsehood, MeanBytes, WINDOW_BYTES, ensure};
use crate::finality::history::{Answer, CHUNK_BYTES, Chunk, Item};

/// The window spans no more heights than this, however small they are.
const WINDOW_HEIGHTS: usize = 1024;
/// Records that turn out longer than was expected may take this much. The highest then go.
const HELD_BYTES: usize = WINDOW_BYTES * 3 / 2;

/// Records are kept as bytes: decoded, they can take three times as much.
enum Held {
    Whole(Bytes),
    Outlined { certified: Bytes, outline: Outline, body: Assembly },
}

impl Held {
    /// How long it is, or will be.
    fn bytes(&self) -> usize {
        match self {
            Self::Whole(bytes) => bytes.len(),
            Self::Outlined { certified, body, .. } => certified.len() + body.length(),
        }
    }
}

#[derive(Default)]
pub(super) struct Records {
    held: BTreeMap<Height, Held>,
    mean: MeanBytes,
    pub(super) lineage: Lineage,
}

impl Records {
    /// What is missing of the first of these rising `heights`, as far as the window goes.
    pub(super) fn wanted(
        &mut self,
        heights: impl Iterator<Item = Height>,
        chain: &Chain,
    ) -> Vec<(Chunk, usize)> {
        let (mut wanted, mut spanned) = (Vec::new(), 0);
        for height in heights.take(WINDOW_HEIGHTS) {
            let held = self.held.get(&height);
            match held {
                // A request has headers or records, since they differ in the room that they need.
                None if self.lineage.proof(height, chain) == Proof::Awaited => {
                    if wanted.is_empty() {
                        wanted = self.lineage.wanted(height, chain);
                    }
                    break;
                }
                None => wanted.push((Chunk::Item(Item::Record(height)), self.mean.get())),
                Some(Held::Outlined { body, .. }) => {
                    wanted.extend(body.missing().map(|(at, len)| (Chunk::Body(height, at), len)));
                }
                Some(Held::Whole(_)) => {}
            }
            spanned += held.map_or(self.mean.get(), Held::bytes);
            if spanned >= WINDOW_BYTES {
                break;
            }
        }
        let mut below = 0;
        self.held.retain(|_, held| {
            let fits = below < HELD_BYTES;
            below += held.bytes();
            fits
        });
        wanted
    }

    /// Checks an answer, and keeps it. What is already here is not checked again.
    pub(super) fn receive(
        &mut self,
        chunk: Chunk,
        answer: &Answer,
        chain: &Chain,
    ) -> Result<(), Falsehood> {
        let height = chunk.item().height();
        let proof = self.lineage.proof(height, chain);
        let is_proved = |header: &Header| {
            proof == Proof::Certificate || proof == Proof::Digest(header.digest())
        };
        let held = match (chunk, answer, self.held.get_mut(&height)) {
            (Chunk::Item(Item::Header(_)), ..) => {
                return self.lineage.receive(height, answer, chain);
            }
            // The record may be true, but a retired key could have certified it. It is asked for
            // again once its digest is known.
            (_, _, None) if proof == Proof::Awaited => return Ok(()),
            (Chunk::Item(_), Answer::Outlined { certified, outline, first }, None) => {
                ensure(is_proved(&certified.header))?;
                outlined(height, certified, outline, first, chain)?
            }
            (Chunk::Item(_), Answer::Whole(bytes), None) => {
                let record = HeightRecord::decode(bytes).map_err(|_| Falsehood)?;
                ensure(is_proved(record.header()))?;
                ensure(record.height() == height && record.verify_unanchored(chain).is_ok())?;
                // A slice would keep the whole reply in memory, beyond what the window counts.
                Held::Whole(Bytes::copy_from_slice(bytes))
            }
            (
                Chunk::Body(_, index),
                Answer::Whole(bytes),
                Some(Held::Outlined { outline, body, .. }),
            ) => return add_chunk(outline, body, index, bytes),
            (Chunk::Body(..), Answer::Outlined { .. }, _) => return Err(Falsehood),
            _ => return Ok(()),
        };
        self.mean.add(held.bytes());
        self.held.insert(height, held);
        Ok(())
    }

    /// Whether all of a record is here.
    pub(super) fn holds(&self, height: Height) -> bool {
        self.held.get(&height).is_some_and(|held| match held {
            Held::Whole(_) => true,
            Held::Outlined { body, .. } => body.is_complete(),
        })
    }

    /// Takes out a record, if all of it is here.
    pub(super) fn take(&mut self, height: Height) -> Option<Arc<HeightRecord>> {
        let bytes = match self.holds(height).then(|| self.held.remove(&height))?? {
            Held::Whole(bytes) => bytes,
            Held::Outlined { certified, body, .. } => body.join(&certified),
        };
        // Only more than `f` liars could certify a body that does not decode.
        HeightRecord::decode(&bytes).ok().map(Arc::new)
    }

    #[cfg(test)]
    pub(super) fn bytes(&self) -> usize {
        self.held.values().map(Held::bytes).sum()
    }

    /// Drops every record. The digests that have been proved stay.
    pub(super) fn clear(&mut self) {
        self.held.clear();
    }

    pub(super) fn forget_below(&mut self, height: Height) {
        self.lineage.forget_below(height);
        while let Some(lowest) = self.held.first_entry().filter(|it| *it.key() < height) {
            lowest.remove();
        }
    }
}

fn outlined(
    height: Height,
    certified: &CertifiedHeader,
    outline: &Outline,
    first: &[u8],
    chain: &Chain,
) -> Result<Held, Falsehood> {
    let header = &certified.header;
    ensure(header.height == height && certified.verify_unanchored(chain).is_ok())?;
    ensure(header.extension.is_some_and(|extension| extension.body == outline.digest()))?;
    let mut body = Assembly::new(outline.length as usize);
    for (index, chunk) in (0..).zip(first.chunks(CHUNK_BYTES)) {
        add_chunk(outline, &mut body, index, chunk)?;
    }
    Ok(Held::Outlined { certified: certified.encode(), outline: outline.clone(), body })
}

fn add_chunk(outline: &Outline, body: &mut Assembly, at: u32, it: &[u8]) -> Result<(), Falsehood> {
    ensure(outline.has(at as usize, it) && body.add(at, it))
}
