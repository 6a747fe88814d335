//! The next data plane: how a venue's batches reach every validator, and which of them a height
//! holds. Only a test chain that previews `parcels` runs it. `docs/previews/parcels.md` has the
//! rules.
//!
//! 1. A venue's [`Sender`] cuts a cycle into **parcels**, and each parcel into [`Stripe`]s. It
//!    erasure-codes a stripe into [`Piece`]s, one for each of some **carriers** drawn by lot.
//! 2. Each validator's [`Plane`] forwards its own pieces to everyone, rebuilds stripes from the
//!    pieces of others, and acknowledges them in its vertices. It also **relays** whole batches.
//! 3. The [`Order`] counts the acknowledgements that each anchor commits, and picks the height's
//!    stripes. It alone decides anything that a header depends on.
//!
//! One [`Fair`] queue shares out the venue's window, and carrying, acknowledging and ordering.
//! [`Limits`] has the bound of every buffer. Nothing here touches a socket, a file or a clock.

mod acks;
mod coding;
mod fair;
mod limits;
mod order;
mod piece;
mod plane;
mod sender;
mod stripe;
mod supply;
mod window;

pub use acks::{Ack, Acks};
pub use coding::{Shape, Work};
pub use fair::Fair;
pub use limits::Limits;
pub use order::{Order, Ordered, Vote};
pub use piece::{Message, Piece};
pub use plane::{Config, Fault, Gauges, Output, Plane, Refusal};
pub use sender::{Sender, Shipment};
pub use stripe::{Head, Label, Name, Source, Stripe, StripeId};
pub use supply::Supply;
