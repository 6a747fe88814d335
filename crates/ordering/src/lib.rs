//! The ordering core: a Byzantine agreement on one order of the validators' payloads.
//!
//! Every validator signs a vertex in every round. A leader's vertices are *anchors*, which form a
//! chain and pin the others' vertices. The votes ride on later vertices, and each committed anchor
//! is a height. `docs/previews/ordering.md` has the proofs, and the rules that comments cite by number.
//!
//! [`Core`] touches no socket, file or clock, and is deterministic. It knows no batch, ledger or
//! change of epoch: a payload is opaque bytes.
//!
//! | Safety rests on | |
//! | --- | --- |
//! | `voter` | Which marks may be signed |
//! | `certificate` | What proves and commits an anchor |
//! | `history` | Which anchors are valid, and what they order |
//! | `rejoin` | From which round a validator may sign after a start |
//! | `machine::sign` | Nothing is sent before it is synced |
//!
//! The rest decides only how soon things happen.

mod anchors;
mod certificate;
mod fetcher;
mod graph;
mod history;
mod host;
mod lot;
mod machine;
mod message;
mod pacemaker;
mod rejoin;
mod tuning;
mod vertex;
mod voter;

pub use certificate::{Decision, Proof, Wishes, locked_round, may_open, proved_round};
pub use history::Resume;
pub use host::{
    Commit, Complaint, Config, Epoch, Fault, Outlook, Output, Params, Parent, Payload, Recovered,
    Standing, Status, SyncToken, Traffic,
};
pub use machine::Core;
pub use message::{Message, Progress, Record, Want};
pub use rejoin::answered_round;
pub use tuning::MAX_UNCERTIFIED;
pub use vertex::{
    Anchor, Body, EDGES, Head, Link, Marks, Name, Pin, Rank, Rounds, SignedHead, Twins, Vertex,
};
pub use voter::Voter;
