//! What the fuzz targets share: the checks, a small true history, and the layout of their inputs.

pub mod council;
pub mod folder;
pub mod privacy;
pub mod world;

use std::fmt::Debug;

use bytes::Bytes;
use peak_alloc::PeakAlloc;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_types::{Reader, Wire};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// In a program's own files, one byte can stand for a value of 32, in a list that doubles.
const HEAP_BYTES_FOR_A_BYTE: usize = 100;
const FREE_HEAP_BYTES: usize = 256 << 10;
/// What `tidewater_types::wire` promises of anything that comes from someone else.
const HEAP_BYTES_FOR_A_DECODED_BYTE: usize = 4;

/// Runs `work`, and fails if it takes memory out of proportion to `input`.
pub fn bounded<T>(input: &[u8], work: impl FnOnce() -> T) -> T {
    bounded_beyond(FREE_HEAP_BYTES, input, work)
}

/// The same, for work that needs `free_bytes` whatever its input.
pub fn bounded_beyond<T>(free_bytes: usize, input: &[u8], work: impl FnOnce() -> T) -> T {
    within(free_bytes + HEAP_BYTES_FOR_A_BYTE * input.len(), input, work)
}

fn within<T>(allowed: usize, input: &[u8], work: impl FnOnce() -> T) -> T {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    let result = work();
    let taken = HEAP.peak_usage().saturating_sub(before);
    assert!(taken <= allowed, "{} bytes of input took {taken} of memory", input.len());
    result
}

/// Decodes in bounded memory. Whatever decodes must encode to the very same bytes.
pub fn decode<T: Wire>(input: &[u8]) -> Option<T> {
    let bytes = Bytes::copy_from_slice(input);
    let allowed = FREE_HEAP_BYTES + HEAP_BYTES_FOR_A_DECODED_BYTE * input.len();
    let value = within(allowed, input, || T::decode(&bytes)).ok()?;
    assert_eq!(value.encode(), input, "a value has two encodings");
    Some(value)
}

/// Parses JSON in bounded memory. Whatever parses must survive being written and parsed again.
pub fn parse<T: DeserializeOwned + Serialize + PartialEq + Debug>(input: &[u8]) -> Option<T> {
    let value: T = bounded(input, || serde_json::from_slice(input)).ok()?;
    let written = serde_json::to_vec(&value).unwrap();
    assert_eq!(serde_json::from_slice::<T>(&written).unwrap(), value);
    Some(value)
}

/// Reads an input as parts, each a tag and some bytes, for as long as it can be.
pub fn parts(input: &[u8]) -> Vec<(u8, Bytes)> {
    let bytes = Bytes::copy_from_slice(input);
    let mut reader = Reader::new(&bytes);
    std::iter::from_fn(|| reader.take().ok()).collect()
}

/// The input that [`parts`] reads as `parts`.
pub fn join(parts: impl IntoIterator<Item = (u8, Bytes)>) -> Bytes {
    parts.into_iter().flat_map(|part| part.encode()).collect()
}
