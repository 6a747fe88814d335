//! The packet format and its authenticated encryption (*sealing*). `docs/design/storage-and-links.md` has the table.
//!
//! Nothing but a packet's [`Head`] is looked at before its seal has been checked.

use std::ops::Range;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::{Buf, BufMut};
use tidewater_types::MAX_MESSAGE_BYTES;
use tidewater_types::ValidatorId;

use super::{LANES, Violation};

/// The largest packet. With UDP and IPv6 around it, this still passes the usual tunnels whole.
pub const PACKET_BYTES: usize = packet_bytes(MAX_PIECE_UNITS);
/// A message is cut only at multiples of this, so that a lost piece can go again as smaller ones.
pub(super) const UNIT_BYTES: usize = 320;
pub(super) const MAX_PIECE_UNITS: u16 = 4;
const PIECE_HEAD_BYTES: usize = 13;
pub(super) const OVERHEAD_BYTES: usize = HEAD_BYTES + PREFACE_BYTES + TAG_BYTES;
const HEAD_BYTES: usize = 12;
const PREFACE_BYTES: usize = 29;
const TAG_BYTES: usize = 16;
/// The limit of RFC 9001, section 6.6.
pub(super) const PACKETS_OF_A_KEY: u64 = 1 << 23;

/// The size of a packet that a piece of so many units fills.
pub(super) const fn packet_bytes(units: u16) -> usize {
    OVERHEAD_BYTES + PIECE_HEAD_BYTES + units as usize * UNIT_BYTES
}

/// The size of each packet of a burst but the last, which may be shorter.
pub fn stride(burst: &[u8]) -> usize {
    Head::of(burst).map_or(PACKET_BYTES, |first| first.len)
}

/// The part of a packet that is not encrypted. The seal covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// The whole packet's. The kernel may join packets into one read, and this parts them again.
    pub len: usize,
    /// Who claims to have sent it.
    pub sender: ValidatorId,
    /// Counts the sender's packets on this link from 0. None is used twice: it is the nonce.
    pub number: u64,
}

impl Head {
    /// The head of the first packet in `bytes`, if they hold one whole.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let mut head = bytes.get(..HEAD_BYTES)?;
        let (len, sender) = (usize::from(head.get_u16_le()), ValidatorId(head.get_u16_le()));
        let number = head.get_u64_le();
        let fits = (OVERHEAD_BYTES..=PACKET_BYTES.min(bytes.len())).contains(&len);
        (fits && number < u64::MAX).then_some(Self { len, sender, number })
    }

    fn nonce(self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&self.number.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Which of the latest 128 packets have arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Ack {
    /// One more than the highest number that has arrived.
    pub next: u64,
    /// Bit `i` stands for packet `next - 1 - i`.
    pub arrived: u128,
}

impl Ack {
    /// Whether a packet has arrived, or `None` if it is too old to tell.
    pub fn covers(self, number: u64) -> Option<bool> {
        let Some(age) = self.next.checked_sub(number + 1) else { return Some(false) };
        (age < u128::BITS.into()).then(|| self.arrived >> age & 1 == 1)
    }

    pub fn insert(&mut self, number: u64) {
        if let Some(skipped) = number.checked_sub(self.next) {
            self.arrived = self.arrived.unbounded_shl(skipped.min(u128::BITS.into()) as u32 + 1);
            self.next = number + 1;
        }
        self.arrived |= 1 << (self.next - 1 - number);
    }
}

/// What every packet says before its pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Preface {
    /// Whether the sender wants this packet acknowledged at once.
    pub prompt: bool,
    /// Whether the rest is only padding, and no pieces.
    pub is_padded: bool,
    pub ack: Ack,
    /// How long ago the highest packet of `ack` arrived.
    pub ack_delay: Duration,
}

impl Preface {
    pub fn take(plain: &mut &[u8]) -> Result<Self, Violation> {
        let (prompt, is_padded) = match plain.try_get_u8()? {
            flags @ 0..4 => (flags & 1 != 0, flags & 2 != 0),
            _ => return Err(Violation::Malformed),
        };
        let ack = Ack { next: plain.try_get_u64_le()?, arrived: plain.try_get_u128_le()? };
        let ack_delay = Duration::from_micros(plain.try_get_u32_le()?.into());
        Ok(Self { prompt, is_padded, ack, ack_delay })
    }

    fn put(self, mut out: &mut [u8]) {
        out.put_u8(u8::from(self.prompt) | u8::from(self.is_padded) << 1);
        out.put_u64_le(self.ack.next);
        out.put_u128_le(self.ack.arrived);
        out.put_u32_le(self.ack_delay.as_micros().try_into().unwrap_or(u32::MAX));
    }
}

/// Which run of units of which message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PieceId {
    /// An index into [`LANES`].
    pub lane: u8,
    /// Counts the lane's messages from 0, and wraps.
    pub message: u32,
    /// Its first unit.
    pub index: u16,
    /// How many units it has, at least one.
    pub units: u16,
}

impl PieceId {
    pub fn indexes(self) -> Range<u16> {
        self.index..self.index + self.units
    }

    /// Its first units, up to `most`.
    pub fn cut_to(self, most: u16) -> Self {
        Self { units: self.units.min(most), ..self }
    }
}

/// Part of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Piece<'a> {
    pub id: PieceId,
    pub message_len: usize,
    pub bytes: &'a [u8],
}

/// How many units a message has. The last may be short, and an empty message has one.
pub(super) fn units_in(message_len: usize) -> u16 {
    message_len.div_ceil(UNIT_BYTES).max(1) as u16
}

impl<'a> Piece<'a> {
    pub fn of(message: &'a [u8], id: PieceId) -> Self {
        let rest = &message[usize::from(id.index) * UNIT_BYTES..];
        let len = rest.len().min(usize::from(id.units) * UNIT_BYTES);
        Self { id, message_len: message.len(), bytes: &rest[..len] }
    }

    pub fn take(plain: &mut &'a [u8]) -> Result<Self, Violation> {
        let (lane, message) = (plain.try_get_u8()?, plain.try_get_u32_le()?);
        let (message_len, index) = (plain.try_get_u32_le()? as usize, plain.try_get_u16_le()?);
        let units = plain.try_get_u16_le()?;
        if message_len > MAX_MESSAGE_BYTES {
            return Err(Violation::Oversized);
        }
        let units_left = units_in(message_len).saturating_sub(index);
        if usize::from(lane) >= LANES.len() || !(1..=units_left).contains(&units) {
            return Err(Violation::Malformed);
        }
        let bytes_left = message_len - usize::from(index) * UNIT_BYTES;
        let len = bytes_left.min(usize::from(units) * UNIT_BYTES);
        let bytes = plain.split_off(..len).ok_or(Violation::Malformed)?;
        Ok(Self { id: PieceId { lane, message, index, units }, message_len, bytes })
    }

    pub fn encoded_len(&self) -> usize {
        PIECE_HEAD_BYTES + self.bytes.len()
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.put_u8(self.id.lane);
        out.put_u32_le(self.id.message);
        out.put_u32_le(self.message_len as u32);
        out.put_u16_le(self.id.index);
        out.put_u16_le(self.id.units);
        out.put_slice(self.bytes);
    }
}

/// The keys for one direction of one link.
///
/// One key of AES-GCM may seal only so many packets. So a packet's number decides its key, and the
/// two ends change keys with no message.
pub struct Key {
    secret: [u8; 32],
    /// The generation of the first of `nearest`.
    generation: u64,
    /// The two keys whose packets are nearest to the latest. A forged number thus costs no new key.
    nearest: [LessSafeKey; 2],
}

impl Key {
    /// Keys from a secret that is used for nothing else.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self::from_generation(*secret, 0)
    }

    fn from_generation(secret: [u8; 32], generation: u64) -> Self {
        let nearest = [generation, generation + 1].map(|generation| {
            let key =
                hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret), &generation.to_le_bytes());
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_ref()).expect("it is 32 bytes"))
        });
        Self { secret, generation, nearest }
    }

    fn of(&self, number: u64) -> Option<&LessSafeKey> {
        let later = (number / PACKETS_OF_A_KEY).checked_sub(self.generation)?;
        self.nearest.get(usize::try_from(later).ok()?)
    }

    /// Takes it that a true packet has this number.
    fn follow(&mut self, number: u64) {
        let generation = number.saturating_sub(PACKETS_OF_A_KEY / 2) / PACKETS_OF_A_KEY;
        if generation > self.generation {
            *self = Self::from_generation(self.secret, generation);
        }
    }

    /// Decrypts the packet that `head` was read from, unless it is forged or damaged.
    pub(super) fn open<'a>(&mut self, head: Head, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        let (clear, sealed) = packet[..head.len].split_at_mut(HEAD_BYTES);
        let key = self.of(head.number)?;
        let plain = key.open_in_place(head.nonce(), Aad::from(clear), sealed).ok()?;
        self.follow(head.number);
        Some(plain)
    }
}

/// A packet that is being written at the end of a buffer.
pub(super) struct PacketWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    most_bytes: usize,
}

impl<'a> PacketWriter<'a> {
    pub fn new(out: &'a mut Vec<u8>, most_bytes: usize) -> Self {
        let start = out.len();
        out.put_bytes(0, HEAD_BYTES + PREFACE_BYTES);
        Self { out, start, most_bytes }
    }

    /// Adds a piece if it fits, and says whether it did.
    pub fn add(&mut self, piece: &Piece<'_>) -> bool {
        let fits = self.len() + piece.encoded_len() <= self.most_bytes;
        if fits {
            piece.put(self.out);
        }
        fits
    }

    /// Fills it with zeros.
    pub fn pad(&mut self) {
        self.out.put_bytes(0, self.most_bytes - self.len());
    }

    pub fn seal(self, key: &mut Key, sender: ValidatorId, number: u64, preface: Preface) {
        let head = Head { len: self.len(), sender, number };
        let (clear, plain) = self.out[self.start..].split_at_mut(HEAD_BYTES);
        let mut fields = &mut *clear;
        fields.put_u16_le(head.len as u16);
        fields.put_u16_le(sender.0);
        fields.put_u64_le(number);
        preface.put(plain);
        key.follow(number);
        let key = key.of(number).expect("packets' numbers only rise");
        let tag = key.seal_in_place_separate_tag(head.nonce(), Aad::from(clear), plain);
        self.out.put_slice(tag.expect("a packet is far below the cipher's limit").as_ref());
    }

    /// Its size once it is sealed.
    pub fn len(&self) -> usize {
        self.out.len() - self.start + TAG_BYTES
    }
}
