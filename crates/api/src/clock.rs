//! The time of day, by which read keys expire.

use std::time::SystemTime;

use tidewater_types::Timestamp;

pub(crate) fn wall_clock() -> Timestamp {
    SystemTime::now().into()
}
