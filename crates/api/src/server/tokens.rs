//! Bearer tokens, for callers that cannot keep a credential to one connection: a browser, or a client
//! generated from the OpenAPI description.
//!
//! A token is a venue and an expiry under a MAC, so nothing is remembered for it. Whoever sees one can
//! use it. Hence the invariant: a token only reads, as the venue's readers, at one validator, and for
//! no longer than [`LIFETIME_MS`] after a signed credential was spent.

use tidewater_types::api::Code;
use tidewater_types::{Epoch, Timestamp, VenueId};

use super::credentials::Proof;
use crate::Refusal;
use crate::party::Party;

/// A working day.
const LIFETIME_MS: u64 = 8 * 3_600_000;
/// What precedes a token in an `Authorization` header.
const SCHEME: &str = "Bearer ";

/// Drawn at each start and never stored, so a restart ends every token.
#[derive(Clone, Copy)]
pub(crate) struct TokenKey([u8; 32]);

impl TokenKey {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// The key for one epoch. A change of epoch ends every token, since it may have replaced a stolen key.
    pub fn in_epoch(self, epoch: Epoch) -> Self {
        Self(blake3::keyed_hash(&self.0, &epoch.0.to_le_bytes()).into())
    }

    /// A token for whoever has `proof`, and its expiry. It never outlasts the proof.
    pub fn issue(self, proof: Proof, now: Timestamp) -> Option<(String, Timestamp)> {
        let (venue, until) = (proof.party.venue()?, proof.until.min(now + LIFETIME_MS));
        Some((format!("{venue}.{}.{}", until.0, self.mac(venue, until).to_hex()), until))
    }

    /// Checks the value of an `Authorization` header. `None` if that is of another scheme.
    pub fn check(self, header: &[u8], now: Timestamp) -> Option<Result<Proof, Refusal>> {
        let token = header.strip_prefix(SCHEME.as_bytes())?;
        let proof = self.open(token).filter(|proof| now <= proof.until);
        Some(proof.ok_or_else(|| {
            let problem = "the token has expired, or is from before this validator started or this epoch began";
            Refusal::new(Code::BadCredential, format!("{problem}; get another from /v1/token"))
        }))
    }

    fn open(self, token: &[u8]) -> Option<Proof> {
        let mut parts = str::from_utf8(token).ok()?.splitn(3, '.');
        let venue = VenueId(parts.next()?.parse().ok()?);
        let until = Timestamp(parts.next()?.parse().ok()?);
        // BLAKE3's hashes are compared in constant time.
        let is_ours = blake3::Hash::from_hex(parts.next()?).ok()? == self.mac(venue, until);
        is_ours.then_some(Proof { party: Party::Reader(venue), until })
    }

    fn mac(self, venue: VenueId, until: Timestamp) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &[&venue.0.to_le_bytes()[..], &until.0.to_le_bytes()].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(2_000_000);
    const VENUE: Proof = Proof { party: Party::Venue(VenueId(1)), until: Timestamp(!0) };

    fn show(key: TokenKey, token: &str, now: Timestamp) -> Option<Proof> {
        key.check(format!("{SCHEME}{token}").as_bytes(), now).unwrap().ok()
    }

    #[test]
    fn a_token_only_reads_and_ends_in_time_however_it_is_renewed() {
        let key = TokenKey::random();
        let (token, until) = key.issue(VENUE, NOW).unwrap();
        let proof = show(key, &token, until).unwrap();
        assert_eq!(proof, Proof { party: Party::Reader(VenueId(1)), until: NOW + LIFETIME_MS });
        assert_eq!(key.issue(proof, until).unwrap().1, until);
        assert_eq!(show(key, &token, until + 1), None);
    }

    #[test]
    fn a_token_ends_with_the_read_key_that_it_was_given_for() {
        let (key, reader) = (TokenKey::random(), Party::Reader(VenueId(1)));
        let (token, _) = key.issue(Proof { party: reader, until: NOW + 5 }, NOW).unwrap();
        assert_eq!([5, 6].map(|ms| show(key, &token, NOW + ms).is_some()), [true, false]);
    }

    #[test]
    fn a_token_that_is_changed_or_is_another_validators_is_refused() {
        let key = TokenKey::random();
        let (token, _) = key.issue(VENUE, NOW).unwrap();
        assert_eq!(show(TokenKey::random(), &token, NOW), None);
        for (at, old) in token.char_indices() {
            let mut changed = token.clone();
            changed.replace_range(at..=at, if old == '9' { "8" } else { "9" });
            assert_eq!(show(key, &changed, NOW), None, "{changed}");
        }
    }
}
