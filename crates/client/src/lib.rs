//! The venue's library.
