//! The DAG: signed vertices (the papers' *blocks*), their validity, and the graph of accepted ones.
//!
//! A [`Vertex`] is decoded, checked into a [`Valid`] one, and accepted into the [`Graph`] once all
//! of its parents are there.

mod equivocation;
mod graph;
mod selection;
mod valid;
mod vertex;
pub mod walks;

pub use equivocation::Equivocation;
pub use graph::{Graph, Node, Obstacle, Row};
pub use selection::{Place, Selection};
pub use valid::{Rejection, Valid};
pub use vertex::{Citation, Hint, Layer, UnsignedVertex, Vertex, VertexError};
