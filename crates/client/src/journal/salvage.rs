//! Finding what is final beyond a flaw in a journal: receipts, hand-overs, and ids that have ended.
//!
//! Invariant: no id is left unfinished by what is taken from there. Without the lost entry, a later
//! signing might be resumed without its cut-off.

use std::collections::HashMap;
use std::io;

use bytes::{Buf, Bytes};
use tidewater_types::{Epoch, Wire};

use super::entry::{Event, Recorded};
use super::file::{PREFIX_BYTES, prefix_of};

/// Such entries from `after` a flaw, framed. None depends on an entry that is left out.
pub(super) fn final_entries_after(before: &Bytes, after: Bytes) -> io::Result<Vec<u8>> {
    let earlier = whole_entries(before.clone()).map(|entry| (entry, false));
    let (mut signings, mut epoch, mut framed) = (HashMap::new(), Epoch(0), Vec::new());
    for ((id, event), is_later) in earlier.chain(whole_entries(after).map(|entry| (entry, true))) {
        let kept = match event {
            Event::Signed(batches) => {
                signings.insert(id, batches);
                continue;
            }
            Event::Answered(_) if is_later => {
                let mut recorded = Recorded::default();
                let signed = Event::Signed(signings.get(&id).cloned().unwrap_or_default());
                let is_whole = recorded.apply(signed).and_then(|()| recorded.apply(event));
                Vec::from_iter(is_whole.map(|()| Recorded::default().answered(&recorded.takers)))
            }
            Event::Forgotten => {
                signings.remove(&id).map(Event::Signed).into_iter().chain([event]).collect()
            }
            Event::HandedOver(ref next) if next.plan.epoch() == epoch + 1 => {
                epoch = next.plan.epoch();
                vec![event]
            }
            Event::Closed(_) => vec![event],
            _ => continue,
        };
        for entry in kept.into_iter().filter(|_| is_later).map(|event| (id, event).encode()) {
            framed.extend(prefix_of(&entry)?);
            framed.extend_from_slice(&entry);
        }
    }
    Ok(framed)
}

fn whole_entries(mut rest: Bytes) -> impl Iterator<Item = (u64, Event)> {
    std::iter::from_fn(move || {
        while !rest.is_empty() {
            if let Some((entry, length)) = first_entry(&rest) {
                rest.advance(length);
                return Some(entry);
            }
            // The flaw may be in the length, and then each byte is tried as the next entry's start.
            let is_start =
                |&at: &usize| at == rest.len() || first_entry(&rest.slice(at..)).is_some();
            let next = stated_length(&rest).into_iter().chain(1..).find(is_start)?;
            if let Some(entry) = checked(&rest.split_to(next)) {
                return Some(entry);
            }
        }
        None
    })
}

fn first_entry(bytes: &Bytes) -> Option<((u64, Event), usize)> {
    let length = stated_length(bytes)?;
    Some((checked(&bytes.slice(..length))?, length))
}

/// That of the first entry with its prefix, if there are so many bytes.
fn stated_length(bytes: &[u8]) -> Option<usize> {
    let length = PREFIX_BYTES as usize + u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    (length <= bytes.len()).then_some(length)
}

/// The entry that follows the prefix, if its checksum holds.
fn checked(framed: &Bytes) -> Option<(u64, Event)> {
    let (prefix, entry) = framed.split_at_checked(PREFIX_BYTES as usize)?;
    // Decoding refuses rubbish at once, where the checksum would read all that its length claims.
    let decoded = Wire::decode(&framed.slice_ref(entry)).ok()?;
    prefix.ends_with(&crc32fast::hash(entry).to_le_bytes()).then_some(decoded)
}
