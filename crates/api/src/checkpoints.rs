//! The handlers that serve the state at a checkpoint, for an audit or an export that cannot or
//! need not replay the log from the genesis. They answer in binary only.

use axum::response::Response;
use tidewater_types::{Height, Wire};

use super::extract::{Path, binary};
use super::history::weight_of_height;
use super::limits::SEEK_WEIGHT;
use super::{Api, Refusal};

/// `GET /v1/checkpoints/latest`
pub(super) async fn latest_checkpoint(api: Api) -> Result<Response, Refusal> {
    let store = api.node.store().clone();
    let read = move || {
        let Some((record, manifest)) = store.checkpoint() else { return (None, SEEK_WEIGHT) };
        let weight = weight_of_height(&record) + manifest.len();
        (Some((record.height(), (record.certified.clone(), manifest).encode())), weight)
    };
    let found = api.quota.work(usize::MAX, read).await;
    let (height, bytes) = found.ok_or_else(|| Refusal::not_held("a checkpoint"))?;
    api.know_keys_at(height).await.map(|()| binary(bytes))
}

/// `GET /v1/checkpoints/{height}/pieces/{index}`
pub(super) async fn checkpoint_piece(
    api: Api,
    Path((height, index)): Path<(Height, u32)>,
) -> Result<Response, Refusal> {
    let store = api.node.store().clone();
    let read = move || {
        let piece = store.piece(height, index);
        let weight = SEEK_WEIGHT + piece.as_ref().map_or(0, |piece| piece.len());
        (piece, weight)
    };
    let missing = || Refusal::not_held(format_args!("piece {index} of a checkpoint at {height}"));
    let piece = api.quota.work(usize::MAX, read).await.ok_or_else(missing)?;
    api.know_keys_at(height).await.map(|()| binary(piece))
}
