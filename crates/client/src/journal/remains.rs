//! Reading a damaged journal's bytes: its whole entries, those that one changed byte makes whole,
//! and the whole batches and receipts inside the others.

use bytes::{Buf, Bytes};
use tidewater_types::{Batch, Reader, Receipt, Wire};

use super::entry::Event;
use super::file::PREFIX_BYTES;

/// That of zlib's CRC-32, with its bits reversed.
const POLYNOMIAL: u32 = 0xedb8_8320;

pub(super) type Entry = (u64, Event);

pub(super) enum Stretch {
    Whole(Entry),
    /// One or more entries that cannot be mended.
    Spoilt(Bytes),
}

/// Something in a spoilt stretch that decodes. No checksum vouches for it.
pub(super) enum Piece {
    Batch(Batch),
    Receipt(Box<Receipt>),
}

/// Takes the first stretch off `rest`. A mended entry counts only if it `is_true`, since wider
/// damage can look like one changed byte.
pub(super) fn next_stretch(rest: &mut Bytes, is_true: impl Fn(&Entry) -> bool) -> Option<Stretch> {
    if rest.is_empty() {
        return None;
    }
    if let Some(framed) = first_frame(rest)
        && let Some(entry) = checked(&framed).or_else(|| mended(&framed).find(is_true))
    {
        rest.advance(framed.len());
        return Some(Stretch::Whole(entry));
    }
    // The flaw may be in the length, so each byte is tried as the next entry's start.
    let is_start =
        |&at: &usize| first_frame(&rest.slice(at..)).and_then(|it| checked(&it)).is_some();
    let framed = rest.split_to((1..rest.len()).find(is_start).unwrap_or(rest.len()));
    Some(checked(&framed).map_or(Stretch::Spoilt(framed), Stretch::Whole))
}

/// Takes the first piece that `is_true` off `rest`, with all that comes before it.
pub(super) fn next_piece(rest: &mut Bytes, is_true: impl Fn(&Piece) -> bool) -> Option<Piece> {
    let decode = |bytes: Bytes| match Batch::parse(bytes.clone()) {
        Ok(batch) => Some(Piece::Batch(batch)),
        Err(_) => Wire::decode(&bytes).ok().map(Piece::Receipt),
    };
    while !rest.is_empty() {
        let mut reader = Reader::new(rest);
        if let Some(piece) = reader.take().ok().and_then(decode).filter(&is_true) {
            rest.advance(reader.offset());
            return Some(piece);
        }
        rest.advance(1);
    }
    None
}

/// Whatever `bytes` may have been, if at most one byte of them and their checksum has changed.
///
/// A CRC is linear, so the difference of the two checksums is the change itself, shifted through
/// the bytes that follow it. This shifts it back, until it fits one byte.
pub(super) fn originals(bytes: &[u8], checksum: [u8; 4]) -> impl Iterator<Item = Bytes> {
    let mut difference = crc32fast::hash(bytes) ^ u32::from_le_bytes(checksum);
    let is_intact = difference.to_le_bytes().iter().filter(|&&byte| byte != 0).count() <= 1;
    let changed = (0..bytes.len()).rev().filter_map(move |at| {
        for _ in 0..u8::BITS {
            let carry = difference >> 31;
            difference = (difference ^ (carry * POLYNOMIAL)) << 1 | carry;
        }
        let change = u8::try_from(difference).ok().filter(|&change| change != 0)?;
        let mut original = bytes.to_vec();
        original[at] ^= change;
        Some(original.into())
    });
    is_intact.then(|| Bytes::copy_from_slice(bytes)).into_iter().chain(changed)
}

fn mended(framed: &Bytes) -> impl Iterator<Item = Entry> {
    let (prefix, entry) = framed.split_at(PREFIX_BYTES as usize);
    let checksum = *prefix.last_chunk().expect("a prefix ends with it");
    originals(entry, checksum).filter_map(|entry| Wire::decode(&entry).ok())
}

/// The first entry with its prefix, if there are as many bytes as that states.
fn first_frame(bytes: &Bytes) -> Option<Bytes> {
    let length = PREFIX_BYTES as usize + u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    (length <= bytes.len()).then(|| bytes.slice(..length))
}

/// The entry that follows the prefix, if its checksum holds.
fn checked(framed: &Bytes) -> Option<Entry> {
    let (prefix, entry) = framed.split_at_checked(PREFIX_BYTES as usize)?;
    // Decoding refuses rubbish at once, where the checksum would read all that its length claims.
    let decoded = Wire::decode(&framed.slice_ref(entry)).ok()?;
    prefix.ends_with(&crc32fast::hash(entry).to_le_bytes()).then_some(decoded)
}
