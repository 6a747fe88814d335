//! A validator's sockets, threads, clocks and HTTP API.

mod settings;

pub use settings::{
    DelayProfile, Emulation, FileError, KeyFile, KeyUse, NodeConfig, Partition, Partitions,
    load_chain, save_genesis,
};
