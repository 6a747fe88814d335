//! The thread that serves history to peers that are catching up.
//!
//! The validator holds each peer to its share. If the disk is slower still, a request that finds
//! the queue full is dropped, and its peer asks again or asks another.

use std::sync::mpsc::{self, Receiver, SyncSender};

use tidewater_store::StoreReader;
use tidewater_types::ValidatorId;
use tidewater_validator::{Request, serve};

use super::{Inbox, Input};

const QUEUED_REQUESTS: usize = 256;

pub(crate) type Asked = (ValidatorId, Request);

pub(crate) fn queue() -> (SyncSender<Asked>, Receiver<Asked>) {
    mpsc::sync_channel(QUEUED_REQUESTS)
}

/// Runs until the ordering thread has stopped.
pub(crate) fn run(store: &StoreReader, asked: &Receiver<Asked>, ordering: &Inbox) {
    super::lower_priority();
    for (peer, request) in asked {
        ordering.send(Input::Served(peer, serve(request, store)));
    }
}
