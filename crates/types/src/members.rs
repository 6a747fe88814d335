//! The members of a genesis, and the checks that let a reader distrust whoever wrote it.
//!
//! The chain id leaves addresses out, so that a validator can move. Each member's signature stands
//! in for that: a real chain's genesis holds no key or address that its member did not contribute.

use serde::{Deserialize, Serialize};

use crate::contribution::{api_host_and_port, host_and_port, is_private_api};
use crate::{Contribution, Flaw, Genesis, KeyUse, PublicKey, Role, Signature, ValidatorEntry};

/// The signature of each member's [`Contribution`], in the members' order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSignatures {
    /// The validators'.
    pub validators: Vec<Signature>,
    /// The venues'.
    pub venues: Vec<Signature>,
    /// The [`Contribution::serial`] of each validator, or none if all are zero.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub serials: Vec<u64>,
}

impl MemberSignatures {
    /// Whether there are none, which only a test chain allows.
    pub fn is_empty(&self) -> bool {
        self.validators.is_empty() && self.venues.is_empty() && self.serials.is_empty()
    }

    /// The serial that the validator at this place has signed.
    pub fn serial(&self, at: usize) -> u64 {
        self.serials.get(at).copied().unwrap_or(0)
    }

    /// Takes the signature and serial of the validator at this place, which may be the next.
    pub fn put_validator(&mut self, at: usize, signature: Signature, serial: u64) {
        self.validators.resize(self.validators.len().max(at + 1), signature);
        self.validators[at] = signature;
        if serial > 0 || !self.serials.is_empty() {
            self.serials.resize(self.validators.len(), 0);
            self.serials[at] = serial;
        }
    }
}

impl Genesis {
    /// Adds a member, with the next number of its role.
    pub fn admit(&mut self, Contribution { role, key, serial, signature, .. }: Contribution) {
        match role {
            Role::Validator { address, api } => {
                self.signatures.put_validator(self.validators.len(), signature, serial);
                self.validators.push(ValidatorEntry { key, address, api });
            }
            Role::Venue => {
                self.venues.push(key);
                self.signatures.venues.push(signature);
            }
        }
    }

    /// Refuses a weak key, a key or an address that is given twice, and a member that has not signed
    /// its entry. A test chain may have no signatures at all, and may use plain HTTP.
    pub fn check_members(&self) -> Result<(), Flaw> {
        let venues =
            (self.venues.iter().enumerate()).map(|(at, key)| (format!("venues.{at}"), key));
        let keys = Vec::from_iter(venues.chain(self.of_validators("key", |entry| &entry.key)));
        // A sound key has one encoding, so keys that differ in their bytes are different keys.
        keys.iter().try_for_each(|(place, key)| key.check_sound(place))?;
        Flaw::unless_distinct(keys)?;
        Flaw::unless_distinct(self.of_validators("address", |entry| &entry.address))?;
        Flaw::unless_distinct(self.of_validators("api", |entry| &entry.api))?;
        if self.test && self.signatures.is_empty() {
            return Ok(());
        }
        self.check_addresses()?;
        self.check_signatures()
    }

    fn check_addresses(&self) -> Result<(), Flaw> {
        for (place, address) in self.of_validators("address", |entry| &entry.address) {
            Flaw::unless(host_and_port(address).is_some(), place, "must be host:port")?;
        }
        for (place, api) in self.of_validators("api", |entry| &entry.api) {
            Flaw::unless(api_host_and_port(api).is_some(), &place, "must be https://host:port")?;
            let problem = "would send trades and credentials in the clear; it must be https://";
            Flaw::unless(self.test || is_private_api(api), place, problem)?;
        }
        Ok(())
    }

    fn check_signatures(&self) -> Result<(), Flaw> {
        let MemberSignatures { validators, venues, serials } = &self.signatures;
        let complete =
            validators.len() == self.validators.len() && venues.len() == self.venues.len();
        Flaw::unless(complete, "signatures", "must have one for each validator and each venue")?;
        let complete = serials.is_empty() || serials.len() == validators.len();
        Flaw::unless(complete, "signatures.serials", "must have one for each validator")?;
        for (at, (entry, signature)) in self.validators.iter().zip(validators).enumerate() {
            let role = Role::Validator { address: entry.address.clone(), api: entry.api.clone() };
            self.check_signature(at, role, &entry.key, *signature)?;
        }
        (self.venues.iter().zip(venues).enumerate()).try_for_each(|(at, (key, signature))| {
            self.check_signature(at, Role::Venue, key, *signature)
        })
    }

    fn check_signature(
        &self,
        at: usize,
        role: Role,
        key: &PublicKey,
        signature: Signature,
    ) -> Result<(), Flaw> {
        let place = format!("{}s.{at}", role.name());
        let serial = if role == Role::Venue { 0 } else { self.signatures.serial(at) };
        let real = Contribution { role, usage: KeyUse::Real, key: key.clone(), serial, signature };
        let signed = real.is_signed()
            || self.test && Contribution { usage: KeyUse::Test, ..real }.is_signed();
        let problem = "is not what that member signed, so someone has altered it. A validator \
                       that moves must sign its new addresses";
        Flaw::unless(signed, place, problem)
    }
}
