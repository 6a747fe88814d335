//! Finding the receipts that lie beyond a flaw in a journal.
//!
//! Invariant: nothing else is taken from there. A later signing without the lost entry might be
//! resumed without its cut-off, while a receipt is verified whenever it is read.

use std::collections::HashMap;
use std::io;

use bytes::{Buf, Bytes};
use tidewater_types::Wire;

use super::entry::{Event, Recorded};
use super::file::{PREFIX_BYTES, prefix_of};

/// Framed entries with the takers that are whole `after` a flaw. Each has its own batches.
pub(super) fn receipts_after(before: &Bytes, after: Bytes) -> io::Result<Vec<u8>> {
    let earlier = whole_entries(before.clone()).map(|entry| (entry, false));
    let (mut signings, mut framed) = (HashMap::new(), Vec::new());
    for ((id, event), is_later) in earlier.chain(whole_entries(after).map(|entry| (entry, true))) {
        match event {
            Event::Signed(batches) => _ = signings.insert(id, batches),
            Event::Answered(_) if is_later => {
                let mut recorded = Recorded::default();
                let signed = Event::Signed(signings.get(&id).cloned().unwrap_or_default());
                if recorded.apply(signed).and_then(|()| recorded.apply(event)).is_some() {
                    let entry = (id, Recorded::default().answered(&recorded.takers)).encode();
                    framed.extend(prefix_of(&entry)?);
                    framed.extend_from_slice(&entry);
                }
            }
            _ => {}
        }
    }
    Ok(framed)
}

/// A flaw may have spoilt a length, so each byte after it is tried as the start of an entry.
fn whole_entries(mut rest: Bytes) -> impl Iterator<Item = (u64, Event)> {
    std::iter::from_fn(move || {
        while !rest.is_empty() {
            if let Some((entry, length)) = first_entry(&rest) {
                rest.advance(length);
                return Some(entry);
            }
            rest.advance(1);
        }
        None
    })
}

fn first_entry(bytes: &Bytes) -> Option<((u64, Event), usize)> {
    let (prefix, rest) = bytes.split_at_checked(PREFIX_BYTES as usize)?;
    let entry = bytes.slice_ref(rest.get(..u32::from_le_bytes(*prefix.first_chunk()?) as usize)?);
    // Decoding refuses rubbish at once, where the checksum would read all that its length claims.
    let decoded = Wire::decode(&entry).ok()?;
    (prefix_of(&entry).ok()? == prefix).then_some((decoded, prefix.len() + entry.len()))
}
