//! Fetching the state at a validator's newest checkpoint.
//!
//! The validator is not trusted: the header's certificate vouches for the state root, the root for
//! the manifest, and the manifest for each piece.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tidewater_client::{Fault, Proved, Remote};
use tidewater_ledger::{Restore, RestoreError, State};
use tidewater_types::api::Code;
use tidewater_types::{Chain, Header, Height, ProofError};

use crate::progress;

/// Enough to hide most of the round trips to a distant validator.
const PIECES_AT_ONCE: usize = 8;
/// A piece that was refused for want of memory is asked for this often, with a pause between.
const ATTEMPTS: usize = 50;
const PAUSE: Duration = Duration::from_millis(200);

/// The checkpoint's header and state. `None` if the validator has none, or its newest is above
/// `at_most`.
pub async fn fetch(
    remote: &Remote,
    chain: &Chain,
    at_most: Option<Height>,
) -> Result<Option<(Header, State)>, Fault> {
    let most =
        Restore::max_part_bytes(chain.genesis(), chain.latest().charter().venues.len()) as usize;
    let Proved { value: manifest, certified } = match remote.checkpoint(most).await {
        Err(fault) if matches!(fault.code(), Some(Code::NotHeld | Code::UnknownPath)) => {
            return Ok(None);
        }
        answer => answer?,
    };
    let header = certified.header;
    if at_most.is_some_and(|last| last < header.height) {
        return Ok(None);
    }
    let mut restore = Restore::of_checkpoint(chain, &header, &manifest).map_err(false_part)?;
    let ask = async |index| (index, piece(remote, header.height, index, most).await);
    let mut pieces =
        stream::iter(0..restore.piece_count()).map(ask).buffer_unordered(PIECES_AT_ONCE);
    let progress = progress::counting(restore.piece_count().into(), "pieces of the checkpoint");
    while let Some((index, piece)) = pieces.next().await {
        restore.add(index, &piece?).map_err(false_part)?;
        progress.inc(1);
    }
    Ok(Some((header, restore.finish().expect("every piece was added"))))
}

async fn piece(remote: &Remote, height: Height, index: u32, most: usize) -> Result<Bytes, Fault> {
    for _ in 1..ATTEMPTS {
        match remote.checkpoint_piece(height, index, most).await {
            Err(fault) if fault.code() == Some(Code::RetryLater) => tokio::time::sleep(PAUSE).await,
            answer => return answer,
        }
    }
    remote.checkpoint_piece(height, index, most).await
}

fn false_part(_: RestoreError) -> Fault {
    ProofError::Mismatch("checkpoint").into()
}
