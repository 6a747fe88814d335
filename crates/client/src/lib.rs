//! The venue's library: hand in a cycle, and get back answers that have been verified.
//!
//! A [`Client`] finds the nearby validators and reads from them. A [`Venue`] adds a key and a
//! journal, and settles each cycle at most once for the id that you give it, or
//! [nets](Venue::net) it. Neither believes anything that `f + 1` validators have not signed. To
//! read a real chain without a `Venue`, give the client an [identity](Options::identity).
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use tidewater_client::{Client, Cycle, Error, Options, Venue};
//! # use tidewater_types::{Chain, SecretKey, Transaction, VenueId};
//! # async fn example(chain: Arc<Chain>, key: SecretKey, txs: Vec<Transaction>) -> Result<(), Error> {
//! let client = Client::connect(chain, Options::default()).await?;
//! let venue = Venue::open(client, VenueId(3), key, "venue.journal".as_ref())?;
//! for id in venue.unfinished().await {
//!     venue.resume(id).await?;
//! }
//! // After any error or crash, make the same call again, on this machine or any other.
//! for settled in venue.settle(270104_00017, Cycle::new(txs)).await? {
//!     println!("{:?}", settled.receipt().map(|receipt| &receipt.result.outcomes));
//! }
//! # Ok(()) }
//! ```
//!
//! An id is a number, and the ledger itself pays it once. The journal is only a cache.
//!
//! Two venues settle a trade together through a [`Draft`]: see [`Venue::draft`].
//!
//! A cycle passes through `venue`, `cycle` (cutting), `sender` (signing), `journal`, `routing` (who
//! gets what), `pacing` (when), `delivery` (until it is answered), `remote` (one validator's API) and `link`.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod ancestries;
mod ancestry;
mod backoff;
mod belief;
mod certificates;
mod class;
mod client;
mod committee;
mod connection;
mod costs;
mod council;
mod coverage;
mod cycle;
mod delay;
mod delivery;
mod denials;
mod dialler;
mod draft;
mod epochs;
mod error;
mod freed;
mod hedging;
mod id;
#[allow(clippy::disallowed_methods, reason = "a venue calls it only through `on_disk`")]
mod journal;
mod keepers;
mod labels;
mod lines;
mod link;
mod log;
mod members;
mod observer;
mod options;
mod outage;
mod outflow;
mod own_parts;
pub mod pacing;
mod pages;
mod present;
mod probed;
mod reads;
mod relay;
mod remote;
mod route;
pub mod routing;
mod scan;
mod sender;
mod slices;
mod statement;
mod survey;
mod thin;
mod throttle;
pub mod tls;
mod undoing;
mod venue;
mod window;
mod witness;

pub use class::Class;
pub use client::Client;
pub use cycle::{Cycle, Settled};
pub use delay::{Distance, Packets, delayed};
pub use draft::{Consent, Draft, DraftError};
pub use error::{Error, Fault};
pub use id::parse_id;
pub use journal::{JournalError, Stage, find_key_in_journal};
pub use labels::{Label, Labelled};
pub use lines::{Committed, LineFate, Sought, is_withdrawal};
pub use log::{Cursor, Log, LogStart, MOST_DROPPED, Trail, Views};
pub use members::venue_of;
pub use observer::{Observation, Observer};
pub use options::Options;
pub use outage::Outages;
pub use own_parts::OwnParts;
pub use pages::pages_of;
pub use reads::Reads;
pub use relay::Relay;
pub use remote::{Heights, Proved, Remote, Replies};
pub use routing::Escape;
pub use scan::{Scan, Scanned};
pub use sender::{Sender, Settlement};
pub use statement::{Failed, Movement, Page, Statement, movements};
pub use tidewater_types::{Cause, for_each_movement, for_each_movement_by_trade};
pub use venue::{
    AccountRights, IdNote, Limit, LostSweep, Netting, Paid, Progress, Rights, Undone, Unused, Venue,
};
