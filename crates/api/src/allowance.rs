//! A bound on the answers that one submission is given. An answer can be thousands of times the size
//! of its batch: another batch's receipt, a list of nonces, or just a certificate of its own.
//!
//! Each answer is charged to its caller as it is made, and a batch whose answer does not fit is said
//! to be pending.

use tidewater_types::api::{Answer, Progress, Reply};
use tidewater_types::state::MAX_NONCE_RUNS;
use tidewater_types::{Height, Nonce, Wire};

use super::extract::{Format, JSON_EXPANSION};
use super::limits::{Pool, SMALL_RESPONSE_BYTES};
use super::quota::{Held, Quota};

/// What each batch adds to its request's allowance for what is not its own.
const FOREIGN_FOR_A_BATCH: usize = 64;
/// About what a header takes, or the fields of a result.
const FIELDS_BYTES: usize = 256;
/// An outcome is a few bytes, which JSON spells out in words: three may become 48.
const OUTCOME_JSON_EXPANSION: usize = 16;

pub(super) struct Allowance {
    quota: Quota,
    format: Format,
    /// How many more bytes of other batches' outcomes, and runs of nonces, may be copied. One more
    /// answer fits for as long as anything is left.
    foreign: usize,
    unsent: Unsent,
}

/// The answers that have been made, and are not yet in a response.
#[derive(Default)]
struct Unsent {
    bytes: usize,
    held: Vec<Held>,
    is_full: bool,
    last_height: Option<Height>,
}

impl Allowance {
    pub fn new(quota: Quota, format: Format, batches: usize) -> Self {
        let foreign = MAX_NONCE_RUNS + FOREIGN_FOR_A_BATCH * batches;
        Self { quota, format, foreign, unsent: Unsent::default() }
    }

    /// The `answer` if it fits. So much of it is `foreign` to its batch.
    pub fn reply(&mut self, foreign: usize, answer: impl FnOnce() -> Answer) -> Reply {
        if self.unsent.is_full || foreign > 0 && self.foreign == 0 {
            return Reply::NotFinal(Progress::Pending);
        }
        self.foreign = self.foreign.saturating_sub(foreign);
        let answer = answer();
        let bytes = self.bytes_of(&answer);
        self.unsent.last_height = Some(answer.certified().header.height);
        self.unsent.bytes += bytes;
        // A party that is slow to read its pages of the log still gets its receipts.
        if self.unsent.bytes > SMALL_RESPONSE_BYTES {
            let Ok(held) = self.quota.hold(Pool::ResponseBytes, bytes) else {
                self.unsent.is_full = true;
                return Reply::NotFinal(Progress::Pending);
            };
            self.unsent.held.push(held);
        }
        Reply::Final(answer)
    }

    /// The replies so far go to the response. A stream charges each of its chunks, but JSON keeps
    /// them all until its last.
    pub fn hand_over(&mut self) {
        if self.format == Format::Binary {
            self.unsent = Unsent::default();
        }
    }

    /// About what an answer adds to the response.
    fn bytes_of(&self, answer: &Answer) -> usize {
        let certified = answer.certified();
        let header = FIELDS_BYTES * (1 + certified.certificate.descendants.len())
            + size_of_val(&certified.certificate.signatures[..]);
        let (proof, outcomes) = match answer {
            Answer::Committed(receipt) | Answer::Superseded(receipt) => (
                receipt.path.encode().len() + size_of_val(&receipt.result.numbers[..]),
                receipt.result.outcomes.encoded_bytes(),
            ),
            Answer::Expired(read) => (
                read.proof.encode().len()
                    + 2 * size_of::<Nonce>() * read.proof.leaf.used.runs().len(),
                0,
            ),
        };
        let own = FIELDS_BYTES + proof;
        match self.format {
            Format::Json => JSON_EXPANSION * (header + own) + OUTCOME_JSON_EXPANSION * outcomes,
            // The answers of one height share its header.
            Format::Binary if self.unsent.last_height == Some(certified.header.height) => {
                own + outcomes
            }
            Format::Binary => header + own + outcomes,
        }
    }
}
