//! The venue's library: hand in a cycle, and get back answers that have been verified.
//!
//! A [`Client`] finds the nearby validators and reads from them. A [`Venue`] adds a key and its
//! nonces, and settles cycles. Neither believes anything that `f + 1` validators have not signed.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use tidewater_client::{Client, Cycle, Error, Options, Venue};
//! # use tidewater_types::{Chain, SecretKey, Transaction, VenueId};
//! # async fn example(chain: Arc<Chain>, key: SecretKey, txs: Vec<Transaction>) -> Result<(), Error> {
//! let client = Client::connect(chain, Options::default()).await?;
//! let venue = Venue::with_journal(client, VenueId(3), key, "venue.journal".as_ref())?;
//! for unfinished in venue.resume() {
//!     unfinished.await?;
//! }
//! for settled in venue.settle(Cycle::new(txs))?.await? {
//!     println!("{:?}", settled.receipt().map(|receipt| &receipt.result.outcomes));
//! }
//! # Ok(()) }
//! ```
//!
//! A cycle passes through `venue`, `cycle` (cutting), `journal`, `route` (who gets what),
//! `delivery` (until it is answered), `remote` (one validator's API) and `link`.

mod certificates;
mod client;
mod cycle;
mod delay;
mod delivery;
mod error;
mod journal;
mod link;
mod log;
mod observer;
mod options;
mod ranking;
mod remote;
mod route;
mod statement;
mod survey;
mod venue;

pub use client::Client;
pub use cycle::{Cycle, Settled};
pub use delay::delayed;
pub use error::{Error, Fault};
pub use log::{Log, LogStart};
pub use observer::{Observation, Observer};
pub use options::{Escape, Options};
pub use remote::{Heights, Proved, Remote, Replies};
pub use statement::{Cause, Movement, Page, Statement};
pub use venue::{Settlement, Venue};
