//! The log, checkpoints and indexes.
