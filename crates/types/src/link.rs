//! What a validator tells its links about a message, whose bytes they never read.

/// No honest validator sends a longer message.
pub const MAX_MESSAGE_BYTES: usize = (2 << 20) + 1024;

/// How a message travels. No lane is held up by one that is listed after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// What a round or a receipt waits for. It arrives at least once while the link is up, in any
    /// order.
    Round,
    /// Requests, and small answers, in order.
    Control,
    /// A carrier's own parcels, in order.
    Parcel,
    /// Large answers, in order.
    History,
}

/// How soon a message must leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// At once, and in several copies, because a round depends on it and cannot wait for a lost packet
    /// to be sent again.
    Critical,
    /// At once.
    Now,
    /// With the next broadcast of a vertex, or after a quarter of a second if there is none.
    Enclosed,
}
