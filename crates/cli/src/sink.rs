//! What a [feed](crate::feed) of verified heights asks of whatever stores them.

use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{CertifiedHeader, Seen, Timestamp};

use crate::output::Failure;

/// Where heights go.
pub trait Sink {
    /// Takes the next height.
    fn take(&mut self, record: &Seen, booked: Timestamp) -> Result<(), Failure>;

    /// Hears that the next booking time leaps over these, and that no validator could confirm it.
    fn leap_unconfirmed(&mut self, _times: Range<Timestamp>) {}

    /// Hears that the next height comes from the validators.
    fn continued(&mut self) {}

    /// The header of the last height that it had from earlier runs, for validators to be shown.
    fn witness(&self) -> Option<Arc<CertifiedHeader>>;

    /// Makes all that it has taken durable.
    fn commit(&mut self) -> Result<(), Failure>;
}
