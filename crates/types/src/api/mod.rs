//! What venues and validators say to each other, and how a venue checks what it is told.
//!
//! Every answer rests on a certified header, so it does not matter which validator gave it. Each
//! has a `verify` that needs only the genesis, and a `verify_path` for one who has already verified
//! the header. `docs/reference/api.md` lists the requests.

mod answer;
mod awaited;
mod batch_json;
mod canvass;
mod deputy;
mod epochs;
mod error;
mod identity;
mod pass;
mod read;
mod stream;
mod witness;

pub use answer::{Answer, Progress, Reply};
pub use awaited::Awaited;
pub use batch_json::BatchJson;
pub use canvass::Canvass;
pub use deputy::Deputy;
pub use epochs::{
    CONFIRMED_FOR, Confirmation, Epochs, MAX_ANCESTORS, MAX_HAND_OVERS, first_page, is_full_page,
};
pub use error::{ApiError, Code};
pub use identity::{Delegation, Identity, Signer, issuer_name};
pub use pass::{Pass, PassSecret};
pub use read::{AccountRead, CouncilRead, Lookup, NonceRead, SeenIds};
pub use stream::{Frames, ReplyDecoder, ReplyEncoder, put_frame};
pub use witness::{Shown, Standing};

/// The media type of every binary request and response.
pub const BINARY: &str = "application/octet-stream";
/// The name that a TLS client asks for, to be shown a certificate by the validator's genesis key.
pub const GENESIS_TLS_NAME: &str = "validator.tidewater.invalid";
/// The header in which a caller with no TLS says, without proof, whose share of the limits it uses:
/// `venue 3`, `reader 3` or `auditor`. It counts only at a test chain's validator that is open to strangers.
pub const SHARE_HEADER: &str = "tidewater-share";
/// The largest body of a request.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The most batches in one request.
pub const MAX_REQUEST_BATCHES: usize = 8192;
/// The most if the response is to be JSON, which repeats the certificate in every receipt.
pub const MAX_JSON_BATCHES: usize = 1024;
/// The longest that a request may ask a validator to wait.
pub const MAX_WAIT_MS: u64 = 30_000;
/// The longest that a validator waits for a height that was decided after a request.
pub const FRESH_WITHIN: std::time::Duration = std::time::Duration::from_secs(10);
/// The longest that a request may ask a validator to stand by.
pub const MAX_HOLD_MS: u64 = 10_000;
