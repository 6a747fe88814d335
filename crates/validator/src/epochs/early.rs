//! Messages for a graph that has not started here yet.
//!
//! A peer that orders the closing height first is in the next graph first. Its messages cannot be
//! checked before we know that graph's charter, so they wait here unread, and nobody is blamed for them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{Epoch, ValidatorId};

/// The most that is kept of one peer: the largest parcel, and some dozens of vertices. That is 55 MB for
/// 49 liars. The oldest messages make way, and what they held is fetched if it is needed.
const BYTES_FOR_A_PEER: usize = MAX_PARCEL_WEIGHT as usize + (64 << 10);
/// What keeping a message costs beside its bytes, so that empty ones are bounded too.
const OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct Waiting {
    messages: VecDeque<(Epoch, Bytes)>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Early(BTreeMap<ValidatorId, Waiting>);

impl Early {
    pub(super) fn add(&mut self, from: ValidatorId, epoch: Epoch, message: &[u8]) {
        let waiting = self.0.entry(from).or_default();
        // A copy, or a short message could keep a long buffer alive.
        waiting.messages.push_back((epoch, Bytes::copy_from_slice(message)));
        waiting.bytes += message.len() + OVERHEAD_BYTES;
        while waiting.bytes > BYTES_FOR_A_PEER
            && let Some((_, oldest)) = waiting.messages.pop_front()
        {
            waiting.bytes -= oldest.len() + OVERHEAD_BYTES;
        }
    }

    pub(super) fn forget(&mut self, peer: ValidatorId) {
        self.0.remove(&peer);
    }

    /// Takes out the messages of `epoch`, in the order that each peer sent them, and drops earlier ones.
    pub(super) fn take(&mut self, epoch: Epoch) -> Vec<(ValidatorId, Bytes)> {
        let mut taken = Vec::new();
        for (peer, waiting) in std::mem::take(&mut self.0) {
            for (marked, message) in waiting.messages {
                if marked == epoch {
                    taken.push((peer, message));
                } else if marked > epoch {
                    self.add(peer, marked, &message);
                }
            }
        }
        taken
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.values().map(|waiting| waiting.bytes).sum()
    }
}
