//! Instructions: a transaction as its venue wrote it, with the venue's own reference.
//!
//! A reference is signed and logged, and no rule reads it. So the ledger sees only the
//! [`Transaction`], and whatever signs, copies or shows a batch must use the [`Instruction`].

use std::fmt;
use std::sync::Arc;

use schemars::JsonSchema;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, DeserializeSeed, IntoDeserializer, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::protocol::MAX_REFERENCE_BYTES;
use crate::{AccountId, DecodeError, Malformed, Posting, Reader, Transaction, Wire};

/// A reference starts with its length plus this. Every kind of transaction has a lower tag, so one
/// with no reference spends no byte on saying so.
const REFERENCE_MARK: u8 = 0x80;

/// A venue's name for a transaction: 1 to 64 printable ASCII characters. It need not be unique.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(Arc<str>);

impl Reference {
    /// Checks the text.
    pub fn new(text: &str) -> Result<Self, Malformed> {
        if is_reference(text.as_bytes()) {
            Ok(Self(text.into()))
        } else {
            Err(Malformed("a reference must be 1 to 64 printable ASCII characters"))
        }
    }

    /// The text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Reference {
    type Error = Malformed;

    fn try_from(text: String) -> Result<Self, Malformed> {
        Self::new(&text)
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

fn is_reference(text: &[u8]) -> bool {
    (1..=MAX_REFERENCE_BYTES).contains(&text.len())
        && text.iter().all(|byte| matches!(byte, b' '..=b'~'))
}

/// Writes the reference that comes before a transaction, if it has one.
#[inline]
pub(crate) fn put_reference(reference: Option<&str>, out: &mut Vec<u8>) {
    if let Some(text) = reference {
        out.push(REFERENCE_MARK + text.len() as u8);
        out.extend_from_slice(text.as_bytes());
    }
}

/// Reads the reference that comes before a transaction, if one does.
#[inline(always)]
pub(crate) fn take_reference<'a>(reader: &mut Reader<'a>) -> Result<Option<&'a str>, DecodeError> {
    let Some(len) = reader.peek()?.checked_sub(REFERENCE_MARK) else { return Ok(None) };
    let text = &reader.slice(1 + usize::from(len))?[1..];
    let text = str::from_utf8(text).ok().filter(|text| is_reference(text.as_bytes()));
    text.map(Some).ok_or(DecodeError::Invalid("reference"))
}

/// A transaction and its reference. In JSON that is a second key: `{"noop": {}, "ref": "T-4711"}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Instruction {
    /// What the ledger is to do.
    #[serde(flatten)]
    pub transaction: Transaction,
    /// What its venue calls it. Everyone can read it, so it must name no person.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
}

impl Transaction {
    /// This transaction under a reference.
    pub fn with_reference(self, reference: Reference) -> Instruction {
        Instruction { transaction: self, reference: Some(reference) }
    }
}

impl Instruction {
    /// The `unknown_account` of a line that is [struck out](Self::struck_out). No chain has it.
    pub const STRUCK_OUT: AccountId = AccountId(u32::MAX);

    /// What stands for it in a repeat that must not pay it: a `settle` that can only fail, under
    /// the same reference.
    pub fn struck_out(&self) -> Self {
        let posting =
            |below, delta| Posting { account: AccountId(Self::STRUCK_OUT.0 - below), delta };
        let transaction = Transaction::Settle(vec![posting(0, -1), posting(1, 1)]);
        Self { transaction, reference: self.reference.clone() }
    }

    /// Checks the rules that need no state.
    pub fn check(&self) -> Result<(), Malformed> {
        self.transaction.as_ref().check()
    }
}

impl From<Transaction> for Instruction {
    fn from(transaction: Transaction) -> Self {
        Self { transaction, reference: None }
    }
}

impl Wire for Instruction {
    fn put(&self, out: &mut Vec<u8>) {
        put_reference(self.reference.as_ref().map(Reference::as_str), out);
        self.transaction.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let reference = take_reference(reader)?.map(|text| Reference(text.into()));
        Ok(Self { transaction: reader.take()?, reference })
    }
}

/// `#[serde(flatten)]` would pass over unknown keys and a second transaction, and would first copy
/// every posting into a tree of values.
impl<'de> Deserialize<'de> for Instruction {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(InstructionVisitor)
    }
}

struct InstructionVisitor;

impl<'de> Visitor<'de> for InstructionVisitor {
    type Value = Instruction;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with one transaction, and perhaps a `ref`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Instruction, A::Error> {
        let (mut transaction, mut reference) = (None, None);
        while let Some(key) = map.next_key::<String>()? {
            match key.as_str() {
                "ref" if reference.is_some() => return Err(de::Error::duplicate_field("ref")),
                "ref" => reference = Some(map.next_value()?),
                _ if transaction.is_some() => return Err(de::Error::unknown_field(&key, &["ref"])),
                kind => {
                    let entry =
                        MapAccessDeserializer::new(Entry { key: Some(kind), map: &mut map });
                    transaction = Some(Transaction::deserialize(entry)?);
                }
            }
        }
        let missing = || de::Error::invalid_value(de::Unexpected::Map, &self);
        Ok(Instruction { transaction: transaction.ok_or_else(missing)?, reference })
    }
}

/// A map of one entry, whose key has been read already and whose value comes next.
struct Entry<'a, A> {
    key: Option<&'a str>,
    map: A,
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Entry<'_, A> {
    type Error = A::Error;

    fn next_key_seed<K>(&mut self, seed: K) -> Result<Option<K::Value>, A::Error>
    where
        K: DeserializeSeed<'de>,
    {
        self.key.take().map(|key| seed.deserialize(key.into_deserializer())).transpose()
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.map.next_value_seed(seed)
    }
}
