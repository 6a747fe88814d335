//! The graph, the commit rule, the pacemaker and the anchor schedule.

mod vertex;

pub use vertex::{Citation, Hint, Layer, MAX_LAYERS, MAX_PAYLOAD_BYTES, Slot, Vertex, VertexError};
