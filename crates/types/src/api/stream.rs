//! Binary responses that arrive piece by piece: the replies to a submission, and the log.
//!
//! Each is a run of frames: a 32-bit little-endian length, and one encoded value.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::{Buf, BytesMut};

use super::{Answer, MAX_HAND_OVERS, NonceRead, Progress, Reply};
use crate::{
    Batch, BatchResult, CertifiedHeader, DecodeError, DropReason, Epoch, Epochs, HandOver, Height,
    MerklePath, NonceProof, Receipt, Wire, wire_enum,
};

const LENGTH_BYTES: usize = 4;

/// Appends `value` as one frame.
pub fn put_frame(value: &impl Wire, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; LENGTH_BYTES]);
    value.put(out);
    let length = (out.len() - start - LENGTH_BYTES) as u32;
    out[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Puts frames together again, however they were cut on the way.
#[derive(Debug)]
pub struct Frames {
    buffer: BytesMut,
    max_frame_bytes: usize,
}

impl Frames {
    /// Starts a stream in which a longer frame is an error.
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { buffer: BytesMut::new(), max_frame_bytes }
    }

    /// Adds the stream's next bytes.
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// The next frame's value, if all of it has arrived.
    pub fn pop<T: Wire>(&mut self) -> Result<Option<T>, DecodeError> {
        let Some(&length) = self.buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(length) as usize;
        if length > self.max_frame_bytes {
            return Err(DecodeError::Invalid("length of frame"));
        }
        if self.buffer.len() < LENGTH_BYTES + length {
            return Ok(None);
        }
        self.buffer.advance(LENGTH_BYTES);
        T::decode(&self.buffer.split_to(length).freeze()).map(Some)
    }
}

/// A [`Reply`] to the batch at `index`, less the certificate, which goes ahead once for all.
enum Frame {
    Header(Arc<CertifiedHeader>),
    Receipt { index: usize, height: Height, result: BatchResult, path: MerklePath },
    Expired { index: usize, height: Height, proof: NonceProof },
    NotFinal { index: usize, progress: Progress },
    HandOver(HandOver),
}
wire_enum!(Frame {
    0 => Header(certified),
    1 => Receipt { index, height, result, path },
    2 => Expired { index, height, proof },
    3 => NotFinal { index, progress },
    4 => HandOver(hand_over),
});

/// Writes the replies of one response.
#[derive(Debug, Default)]
pub struct ReplyEncoder {
    sent: BTreeSet<Height>,
    /// The latest epoch that the caller knows, if it has said.
    known: Option<Epoch>,
    hand_overs_sent: usize,
}

impl ReplyEncoder {
    /// For a caller that knows the hand-overs up to the start of `epoch`, and wants any others.
    pub fn knowing(epoch: Epoch) -> Self {
        Self { known: Some(epoch), ..Self::default() }
    }

    /// Appends the hand-overs that the caller lacks, as far as one response may hold them. To be
    /// called before each [`Self::put`]. It saves the caller a round trip at each change of epoch.
    pub fn put_hand_overs(&mut self, epochs: &Epochs, out: &mut Vec<u8>) {
        let Some(known) = &mut self.known else { return };
        for hand_over in epochs.since(*known).iter().take(MAX_HAND_OVERS - self.hand_overs_sent) {
            put_frame(&Frame::HandOver(hand_over.clone()), out);
            *known = *known + 1;
            self.hand_overs_sent += 1;
        }
    }

    /// Appends the reply to the batch at `index`, after its header if that has not been sent.
    pub fn put(&mut self, index: usize, reply: Reply, out: &mut Vec<u8>) {
        let frame = match reply {
            Reply::NotFinal(progress) => Frame::NotFinal { index, progress },
            Reply::Final(answer) => {
                let height = answer.certified().header.height;
                if self.sent.insert(height) {
                    put_frame(&Frame::Header(answer.certified().clone()), out);
                }
                match answer {
                    Answer::Committed(Receipt { result, path, .. })
                    | Answer::Superseded(Receipt { result, path, .. }) => {
                        Frame::Receipt { index, height, result, path }
                    }
                    Answer::Expired(NonceRead { proof, .. }) => {
                        Frame::Expired { index, height, proof }
                    }
                }
            }
        };
        put_frame(&frame, out);
    }
}

/// Reads the replies of one response. It verifies nothing, but bounds what a liar can make it hold.
#[derive(Debug)]
pub struct ReplyDecoder {
    frames: Frames,
    batches: Vec<Batch>,
    replied: Vec<bool>,
    headers: BTreeMap<Height, Arc<CertifiedHeader>>,
    /// The height of the last frame, if that was a header. The next must be a reply that names it.
    awaited: Option<Height>,
    hand_overs: Vec<HandOver>,
    hand_overs_seen: usize,
}

impl ReplyDecoder {
    /// Room for a batch in which every posting draws on a funder.
    const MAX_FRAME_BYTES: usize = 4 << 20;

    /// Starts on the response to a request of these batches.
    pub fn new(batches: Vec<Batch>) -> Self {
        Self {
            frames: Frames::new(Self::MAX_FRAME_BYTES),
            replied: vec![false; batches.len()],
            batches,
            headers: BTreeMap::new(),
            awaited: None,
            hand_overs: Vec::new(),
            hand_overs_seen: 0,
        }
    }

    /// The batches of the request.
    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    /// Adds the response's next bytes.
    pub fn push(&mut self, bytes: &[u8]) {
        self.frames.push(bytes);
    }

    /// The next reply and the index of its batch, if all of it has arrived.
    pub fn pop(&mut self) -> Result<Option<(usize, Reply)>, DecodeError> {
        while let Some(frame) = self.frames.pop()? {
            let (index, reply) = match frame {
                Frame::Header(certified) => {
                    let height = certified.header.height;
                    if self.awaited.replace(height).is_some() {
                        return Err(DecodeError::Invalid("header, which no reply uses"));
                    }
                    if self.headers.insert(height, certified).is_some() {
                        return Err(DecodeError::Invalid("second header of one height"));
                    }
                    continue;
                }
                Frame::HandOver(hand_over) => {
                    self.hand_overs_seen += 1;
                    if self.hand_overs_seen > MAX_HAND_OVERS || self.awaited.is_some() {
                        return Err(DecodeError::Invalid("hand-over, in this place"));
                    }
                    self.hand_overs.push(hand_over);
                    continue;
                }
                Frame::Receipt { index, height, result, path } => {
                    let receipt = Receipt { certified: self.header(height)?, result, path };
                    (
                        index,
                        Reply::Final(Answer::from_receipt(receipt, self.batch(index)?.digest())),
                    )
                }
                Frame::Expired { index, height, proof } => {
                    let read = NonceRead { certified: self.header(height)?, proof };
                    (index, Reply::Final(Answer::Expired(read)))
                }
                // A batch that is dropped for either reason has a final answer, with a proof.
                Frame::NotFinal {
                    progress: Progress::Dropped(DropReason::Expired | DropReason::NonceUsed),
                    ..
                } => return Err(DecodeError::Invalid("reason for a drop")),
                Frame::NotFinal { index, progress } => (index, Reply::NotFinal(progress)),
            };
            self.batch(index)?;
            if std::mem::replace(&mut self.replied[index], true) {
                return Err(DecodeError::Invalid("second reply to one batch"));
            }
            let named = match &reply {
                Reply::Final(answer) => Some(answer.certified().header.height),
                Reply::NotFinal(_) => None,
            };
            if self.awaited.take().is_some_and(|height| Some(height) != named) {
                return Err(DecodeError::Invalid("header, which no reply uses"));
            }
            return Ok(Some((index, reply)));
        }
        Ok(None)
    }

    /// The hand-overs that came before what [`Self::pop`] last gave, and are not yet taken.
    pub fn take_hand_overs(&mut self) -> Vec<HandOver> {
        std::mem::take(&mut self.hand_overs)
    }

    /// Whether a response may end here, once [`ReplyDecoder::pop`] has given all that it can.
    pub fn is_between_replies(&self) -> bool {
        self.frames.buffer.is_empty() && self.awaited.is_none()
    }

    fn batch(&self, index: usize) -> Result<&Batch, DecodeError> {
        self.batches.get(index).ok_or(DecodeError::Invalid("index of batch"))
    }

    fn header(&self, height: Height) -> Result<Arc<CertifiedHeader>, DecodeError> {
        self.headers.get(&height).cloned().ok_or(DecodeError::Invalid("height, with no header"))
    }
}
