//! The epochs that the validator knows, as the API sees them, and the handler that gives out their
//! hand-overs.

use std::sync::Arc;

use axum::response::Response;
use serde::Deserialize;
use tidewater_types::api::EpochsPage;
use tidewater_types::{Chain, Epoch, Epochs};
use tokio::sync::watch;
use utoipa::IntoParams;

use super::Api;
use super::extract::{Format, Query};
use super::openapi::{Refusals, schema};

/// The hand-overs that the validator has verified. The ordering thread adds each one here before any
/// height of the epoch that it begins. Clones share them.
#[derive(Clone)]
pub struct KnownEpochs(watch::Sender<Arc<Epochs>>);

impl KnownEpochs {
    /// Knows only the genesis, whose chain `first` is.
    pub fn new(first: Arc<Chain>) -> Self {
        Self(watch::Sender::new(Arc::new(Epochs::new(first))))
    }

    /// Takes the validator's epochs.
    pub fn set(&self, epochs: Epochs) {
        self.0.send_replace(Arc::new(epochs));
    }

    /// All of them.
    pub fn all(&self) -> Arc<Epochs> {
        self.0.borrow().clone()
    }

    /// The latest, under whose keys batches and credentials are checked.
    pub fn latest(&self) -> Arc<Chain> {
        self.0.borrow().latest().clone()
    }
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// The latest epoch that the caller knows.
    #[param(required = false, maximum = 18_446_744_073_709_551_615u64)]
    from: u64,
}

/// Read the hand-overs
///
/// They lead from the genesis to the keys of the present validators, so this needs no credential and
/// works on a validator that serves no reads.
#[utoipa::path(
    get,
    path = "/v1/epochs",
    tag = "venues",
    params(Options),
    responses(
        (status = OK, description = "Up to eight hand-overs, from the one that ended epoch `from`", content(
            (schema::EpochsPage = "application/json"), (schema::Binary = "application/octet-stream"))),
        Refusals,
    ),
)]
pub(super) async fn epochs(api: Api, Query(options): Query<Options>, format: Format) -> Response {
    format.respond(&api.quota, EpochsPage::of(&api.node.epochs().all(), Epoch(options.from))).await
}
