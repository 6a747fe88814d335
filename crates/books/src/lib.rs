//! A back office's books: the verified log as rows in SQLite or PostgreSQL, and queries on them.
//!
//! A [`Bookkeeper`] enters heights, and [`Books`] answers questions. Rows are only ever added, and
//! the rows of a height arrive in the transaction that moves the books to that height. So a crash
//! loses or doubles nothing, and a reader needs no lock. `docs/venues/books.md` explains the
//! tables.

mod asset_names;
mod balances;
mod booking;
mod bookkeeper;
mod books;
pub mod camt;
mod crossed;
mod cuts;
mod database;
mod earlier_assets;
mod error;
mod failures;
mod hand_overs;
mod lookups;
mod moment;
mod notes;
mod past;
mod rebooking;
mod referenced;
mod rows;
mod schema;
mod statement;
mod summary;
mod upgrade;
mod wholeness;

pub use booking::{Landing, Leap};
pub use bookkeeper::{Bookkeeper, Settings, numbered};
pub use books::{Books, Holding};
pub use database::Location;
pub use earlier_assets::last_unseen_height;
pub use error::Error;
pub use lookups::{Bookmark, Found, Paging};
pub use moment::{Cut, Moment, Time, Zone, parse_height};
pub use past::{FalseRow, FalseRows, Past};
pub use referenced::{Movement, Referenced};
pub use statement::{Line, Names, Statement};
