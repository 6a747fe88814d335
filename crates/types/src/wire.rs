//! The canonical binary encoding.
//!
//! Integers are LEB128 with no padding, and lists carry their length. A value has exactly one
//! encoding.
//!
//! Invariant: decoding takes at most four times the memory of its input, beyond a fixed amount
//! for the lists that have a bound: under half a megabyte, or 3 MB for the council's assets. The
//! compiler refuses a list with no bound if its items could outgrow their bytes by more.
//! Transactions and outcomes would, so they are checked and then kept encoded.

use std::sync::Arc;

use bytes::Bytes;

/// The most memory that the items of a list with no bound may take for each of their bytes.
const MAX_GROWTH: usize = 4;
/// The bound of a list that is only ever read from this program's own checksummed files.
pub const TRUSTED: usize = usize::MAX;

/// Why some bytes are not the encoding of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end in the middle of a value.
    #[error("the bytes end in the middle of a value")]
    Truncated,
    /// Bytes are left after the value.
    #[error("bytes are left after the value")]
    Trailing,
    /// The named field holds something that it may not.
    #[error("invalid {0}")]
    Invalid(&'static str),
}

/// A value with a canonical encoding.
pub trait Wire: Sized {
    /// No encoding is shorter, so a list's length is never believed beyond the bytes that follow.
    const MIN_BYTES: usize = 1;

    /// Appends the encoding to `out`.
    fn put(&self, out: &mut Vec<u8>);

    /// Reads one value and leaves the reader after it.
    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError>;

    /// The encoding.
    fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        self.put(&mut out);
        out.into()
    }

    /// Decodes a value that fills `bytes` exactly. The value may share them.
    fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let value = reader.take()?;
        if reader.is_empty() { Ok(value) } else { Err(DecodeError::Trailing) }
    }
}

/// A cursor over bytes that are being decoded.
#[derive(Clone)]
pub struct Reader<'a> {
    /// What decoded values share their bytes with. Without it they take copies.
    source: Option<&'a Bytes>,
    len: usize,
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Starts at the first byte.
    pub fn new(source: &'a Bytes) -> Self {
        Self { source: Some(source), ..Self::of_slice(source) }
    }

    /// Starts at the first of some bytes that cannot be shared.
    pub fn of_slice(bytes: &'a [u8]) -> Self {
        Self { source: None, len: bytes.len(), rest: bytes }
    }

    /// Whether every byte has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// How many bytes are left to be read.
    pub fn remaining(&self) -> usize {
        self.rest.len()
    }

    /// How many bytes have been read.
    pub fn offset(&self) -> usize {
        self.len - self.rest.len()
    }

    /// Reads one value.
    #[inline(always)]
    pub fn take<T: Wire>(&mut self) -> Result<T, DecodeError> {
        T::take(self)
    }

    /// The next byte, which is left to be read.
    #[inline(always)]
    pub fn peek(&self) -> Result<u8, DecodeError> {
        self.rest.first().copied().ok_or(DecodeError::Truncated)
    }

    /// Passes `mark` if that comes next, and says whether it did.
    #[inline]
    pub(crate) fn skip_mark(&mut self, mark: &[u8]) -> bool {
        let Some(rest) = self.rest.strip_prefix(mark) else { return false };
        self.rest = rest;
        true
    }

    /// Reads an integer of one or two bytes, if that comes next.
    #[inline(always)]
    pub(crate) fn short(&mut self) -> Option<u16> {
        let (value, rest) = match *self.rest {
            [low @ ..0x80, ref rest @ ..] => (u16::from(low), rest),
            [low, high @ 1..0x80, ref rest @ ..] => {
                (u16::from(low & 0x7f) | u16::from(high) << 7, rest)
            }
            _ => return None,
        };
        self.rest = rest;
        Some(value)
    }

    /// Reads `len` raw bytes.
    #[inline]
    pub fn slice(&mut self, len: usize) -> Result<&'a [u8], DecodeError> {
        self.rest.split_off(..len).ok_or(DecodeError::Truncated)
    }

    /// Calls `read`, and gives the bytes that it has read.
    pub fn span<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<&'a [u8], DecodeError> {
        let start = self.rest;
        read(self).map(|_| &start[..start.len() - self.rest.len()])
    }

    /// Reads the length of a list of at most `max` items, each of which takes a byte or more.
    #[inline(always)]
    pub fn length(&mut self, max: usize, what: &'static str) -> Result<usize, DecodeError> {
        match self.take::<usize>()? {
            len if len > max => Err(DecodeError::Invalid(what)),
            len if len > self.rest.len() => Err(DecodeError::Truncated),
            len => Ok(len),
        }
    }

    /// Reads a `u32` and then an `i64`. Most postings are such a pair within eight bytes, and are
    /// then read at the price of one integer.
    #[inline(always)]
    pub(crate) fn two_integers(&mut self) -> Result<(u32, i64), DecodeError> {
        let quick = self.rest.first_chunk().and_then(|word| pair_in(u64::from_le_bytes(*word)));
        match quick {
            Some((first, second, len)) => self.slice(len).map(|_| (first, unzigzag(second))),
            None => Ok((self.take()?, self.take()?)),
        }
    }

    /// Reads a list of at most `max` items.
    pub fn list<T: Wire>(&mut self, max: usize, what: &'static str) -> Result<Vec<T>, DecodeError> {
        let len = self.length(max, what)?;
        if len > self.rest.len() / T::MIN_BYTES {
            return Err(DecodeError::Truncated);
        }
        let mut items = Vec::with_capacity(len);
        for _ in 0..len {
            items.push(self.take()?);
        }
        Ok(items)
    }

    /// Reads the next byte if it is `byte`, and says whether it was.
    #[inline]
    pub fn skips(&mut self, byte: u8) -> bool {
        let rest = self.rest.split_first().filter(|(first, _)| **first == byte);
        rest.map(|(_, rest)| self.rest = rest).is_some()
    }
}

/// Appends a list in the form that `Vec<T>` decodes.
pub fn put_list<T: Wire>(items: &[T], out: &mut Vec<u8>) {
    items.len().put(out);
    items.iter().for_each(|item| item.put(out));
}

/// [`Wire::MIN_BYTES`] of a field whose type a macro cannot name.
#[doc(hidden)]
pub const fn min_bytes_of<S, T: Wire>(_field: fn(&S) -> &T) -> usize {
    T::MIN_BYTES
}

/// Reads one field for [`wire_struct`] or [`wire_enum`].
#[doc(hidden)]
#[macro_export]
macro_rules! wire_field {
    ($reader:ident, $field:ident) => {
        $reader.take()?
    };
    ($reader:ident, $field:ident, $max:expr) => {
        $reader.list($max, concat!("number of ", stringify!($field)))?
    };
}

/// Implements [`Wire`] for a struct as its fields, in the order given. `field[MAX]` is a list of
/// at most `MAX` items.
#[macro_export]
macro_rules! wire_struct {
    ($name:ident { $($field:ident $([$max:expr])?),+ $(,)? }) => {
        impl $crate::Wire for $name {
            const MIN_BYTES: usize = 0 $(+ $crate::wire::min_bytes_of(|of: &Self| &of.$field))+;

            fn put(&self, out: &mut Vec<u8>) {
                $($crate::Wire::put(&self.$field, out);)+
            }

            #[inline]
            fn take(reader: &mut $crate::Reader<'_>) -> Result<Self, $crate::DecodeError> {
                Ok(Self { $($field: $crate::wire_field!(reader, $field $(, $max)?)),+ })
            }
        }
    };
}

/// Implements [`Wire`] for an enum as a tag byte and then the variant's fields, which
/// are written as for [`wire_struct`].
#[macro_export]
macro_rules! wire_enum {
    ($name:ident {
        $($tag:literal => $variant:ident
            $(($($item:ident $([$item_max:expr])?),+))?
            $({ $($field:ident $([$max:expr])?),+ })?
        ),+ $(,)?
    }) => {
        impl $crate::Wire for $name {
            fn put(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $(($($item),+))? $({ $($field),+ })? => {
                        out.push($tag);
                        $($($crate::Wire::put($item, out);)+)?
                        $($($crate::Wire::put($field, out);)+)?
                    })+
                }
            }

            fn take(reader: &mut $crate::Reader<'_>) -> Result<Self, $crate::DecodeError> {
                match reader.take::<u8>()? {
                    $($tag => {
                        $($(let $item = $crate::wire_field!(reader, $item $(, $item_max)?);)+)?
                        $($(let $field = $crate::wire_field!(reader, $field $(, $max)?);)+)?
                        Ok(Self::$variant $(($($item),+))? $({ $($field),+ })?)
                    })+
                    _ => Err($crate::DecodeError::Invalid(stringify!($name))),
                }
            }
        }
    };
}

impl Wire for u8 {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        out.push(*self);
    }

    #[inline]
    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.rest.split_off_first().copied().ok_or(DecodeError::Truncated)
    }
}

impl Wire for u64 {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        let mut rest = *self;
        while rest >= 0x80 {
            out.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.push(rest as u8);
    }

    #[inline(always)]
    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let quick =
            reader.rest.first_chunk().and_then(|word| integer_in(u64::from_le_bytes(*word)));
        let (value, len) = quick.map_or_else(|| integer_bytewise(reader.rest), Ok)?;
        reader.slice(len).map(|_| value)
    }
}

/// The integer that eight bytes begin with and its length, if it ends there and is not padded.
///
/// Amounts come in every length, so a loop over their bytes mispredicts its end. See
/// `journal/decisions/033-decoding-in-bounded-memory.md`.
#[inline(always)]
fn integer_in(word: u64) -> Option<(u64, usize)> {
    let ends = !word & 0x8080_8080_8080_8080;
    let len = ends.trailing_zeros() as usize / 8 + 1;
    let value = squeeze(word & (ends ^ ends.wrapping_sub(1)));
    (ends != 0 && is_unpadded(value, len)).then_some((value, len))
}

/// The same for two integers, of which the first has 32 bits at most.
#[inline(always)]
fn pair_in(word: u64) -> Option<(u32, u64, usize)> {
    let ends = !word & 0x8080_8080_8080_8080;
    let later = ends & ends.wrapping_sub(1);
    if later == 0 {
        return None;
    }
    let [first_len, len] = [ends, later].map(|ends| ends.trailing_zeros() as usize / 8 + 1);
    let both = squeeze(word & (later ^ (later - 1)));
    let (first, second) = (both & ((1 << (7 * first_len)) - 1), both >> (7 * first_len));
    let unpadded = is_unpadded(first, first_len) & is_unpadded(second, len - first_len);
    unpadded.then_some((first.try_into().ok()?, second, len))
}

/// The low seven bits of each byte, side by side.
#[inline(always)]
fn squeeze(mut word: u64) -> u64 {
    word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word & 0x0000_0000_0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4
}

#[inline(always)]
fn is_unpadded(value: u64, len: usize) -> bool {
    (value | 1) >> (7 * (len - 1)) != 0
}

#[inline(always)]
fn unzigzag(zigzag: u64) -> i64 {
    (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
}

#[cold]
fn integer_bytewise(bytes: &[u8]) -> Result<(u64, usize), DecodeError> {
    let mut value = 0;
    for (at, shift) in (0..64).step_by(7).enumerate() {
        let byte = *bytes.get(at).ok_or(DecodeError::Truncated)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            let padded = byte == 0 && shift > 0;
            let overflows = shift == 63 && byte > 1;
            if padded || overflows {
                break;
            }
            return Ok((value, at + 1));
        }
    }
    Err(DecodeError::Invalid("integer"))
}

macro_rules! narrow_integers {
    ($($int:ty),+) => {$(
        impl Wire for $int {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                (*self as u64).put(out);
            }

            #[inline(always)]
            fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                reader.take::<u64>()?.try_into().map_err(|_| DecodeError::Invalid("integer"))
            }
        }
    )+};
}
narrow_integers!(u16, u32, usize);

/// Zigzag: 0, -1, 1, -2 are written as 0, 1, 2, 3.
impl Wire for i64 {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        (((self << 1) ^ (self >> 63)) as u64).put(out);
    }

    #[inline(always)]
    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take().map(unzigzag)
    }
}

impl Wire for bool {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.take::<u8>()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError::Invalid("flag")),
        }
    }
}

impl<const N: usize> Wire for [u8; N] {
    const MIN_BYTES: usize = N;

    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.slice(N)?.try_into().map_err(|_| DecodeError::Truncated)
    }
}

impl Wire for Bytes {
    fn put(&self, out: &mut Vec<u8>) {
        self.len().put(out);
        out.extend_from_slice(self);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let len = reader.take()?;
        let bytes = reader.slice(len)?;
        Ok(reader.source.map_or_else(|| Self::copy_from_slice(bytes), |all| all.slice_ref(bytes)))
    }
}

impl Wire for String {
    fn put(&self, out: &mut Vec<u8>) {
        put_list(self.as_bytes(), out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        String::from_utf8(reader.take()?).map_err(|_| DecodeError::Invalid("text"))
    }
}

impl<T: Wire> Wire for Option<T> {
    fn put(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        if let Some(value) = self {
            value.put(out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take::<bool>()?.then(|| reader.take()).transpose()
    }
}

impl<T: Wire> Wire for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        put_list(self, out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        const {
            assert!(
                size_of::<T>() <= MAX_GROWTH * T::MIN_BYTES,
                "a liar could fill memory with this list: give it a bound, as in `field[MAX]`"
            );
        }
        reader.list(usize::MAX, "length")
    }
}

impl<T: Wire> Wire for Arc<T> {
    const MIN_BYTES: usize = T::MIN_BYTES;

    fn put(&self, out: &mut Vec<u8>) {
        T::put(self, out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take().map(Arc::new)
    }
}

impl<T: Wire> Wire for Box<T> {
    const MIN_BYTES: usize = T::MIN_BYTES;

    fn put(&self, out: &mut Vec<u8>) {
        T::put(self, out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take().map(Box::new)
    }
}

impl<A: Wire, B: Wire> Wire for (A, B) {
    const MIN_BYTES: usize = A::MIN_BYTES + B::MIN_BYTES;

    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok((reader.take()?, reader.take()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every string of eight bytes over the values at which an integer's encoding changes.
    #[test]
    fn two_integers_read_together_are_accepted_and_refused_as_they_are_apart() {
        const EDGES: [u8; 6] = [0, 0x0f, 0x10, 0x7f, 0x80, 0xff];
        for number in 0..EDGES.len().pow(8) {
            let digit = |at: usize| EDGES[number / EDGES.len().pow(at as u32) % EDGES.len()];
            let bytes: [u8; 9] = std::array::from_fn(|at| if at < 8 { digit(at) } else { 1 });
            let [mut together, mut apart] = [Reader::of_slice(&bytes), Reader::of_slice(&bytes)];
            let expected = apart.take::<(u32, i64)>();
            assert_eq!(together.two_integers(), expected, "{bytes:x?}");
            assert!(expected.is_err() || together.remaining() == apart.remaining(), "{bytes:x?}");
        }
    }
}
