//! Refusals: a code for programs, and a message for people.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::BatchError;

/// Why a request was refused. The names will not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The path, the query or the body cannot be read.
    BadRequest,
    /// The body is too long, or holds too many batches.
    OversizedRequest,
    /// The body is neither JSON nor binary.
    UnsupportedMediaType,
    /// There is no such path.
    UnknownPath,
    /// The path does not take this method.
    MethodNotAllowed,
    /// A batch breaks a rule that needs no state.
    MalformedBatch,
    /// A batch is over 256 KiB.
    OversizedBatch,
    /// A batch names another chain.
    WrongChain,
    /// The venue is not in the genesis.
    UnknownVenue,
    /// A batch's signature is not its venue's, or a header's certificate is false.
    BadSignature,
    /// The validator has no room now. Another may.
    RetryLater,
    /// The validator lacks that part of history. It may well have committed.
    NotHeld,
    /// The validator is starting, behind or stuck, and serves no reads.
    NotReady,
    /// The validator has halted, since it was shown a certified header that contradicts its own.
    Forked,
    /// The request came without TLS, to a validator whose URL is `https`.
    TlsRequired,
    /// The validator does not let strangers do this.
    CredentialRequired,
    /// The client certificate is of no venue's key or read key, or that read key has expired.
    BadCredential,
    /// The caller is known, and may not hand in this batch.
    NotPermitted,
}

/// The body of every refusal. It is always JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, JsonSchema)]
#[error("{message}")]
#[schemars(rename = "Error")]
pub struct ApiError {
    /// What kind of refusal.
    pub code: Code,
    /// What happened, and what to do about it.
    pub message: String,
    /// Set when a lookup is `not_held` because its `min_height` is still to come, and not for a pruned height.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub behind: bool,
}

impl ApiError {
    /// A refusal.
    pub fn new(code: Code, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), behind: false }
    }

    /// The refusal of a request whose batch at `index` can never commit.
    pub fn bad_batch(index: usize, error: BatchError) -> Self {
        let code = match error {
            BatchError::Undecodable(_) | BatchError::Malformed(..) => Code::MalformedBatch,
            BatchError::Oversized(_) => Code::OversizedBatch,
            BatchError::WrongChain(_) => Code::WrongChain,
            BatchError::UnknownVenue(_) => Code::UnknownVenue,
            BatchError::BadSignature(_) => Code::BadSignature,
        };
        Self::new(code, format!("no batch was taken, because of batch {index}: {error}"))
    }
}
