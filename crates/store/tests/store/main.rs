//! The store, through its public interface, on the simulated disk and on a real one.

mod calls;
mod compaction;
mod faults;
mod folder;
mod history;
mod maintenance;
mod mending;
mod parcels;
mod redoing;
mod repeats;
mod restores;
mod ripeness;
mod script;
