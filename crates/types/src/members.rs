//! The members of a genesis, and the checks that let a reader distrust whoever wrote it.
//!
//! The chain id leaves addresses out, so that a validator can move. Each member's signature stands
//! in for that: a real chain's genesis holds no key or address that its member did not contribute.

use serde::{Deserialize, Serialize};

use crate::contribution::{api_host_and_port, host_and_port, is_private_api};
use crate::{
    Charter, Contribution, Flaw, Genesis, KeyUse, Member, Role, Signature, ValidatorEntry,
};

/// The signature of each member's [`Contribution`], in the members' order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSignatures {
    /// The validators'.
    pub validators: Vec<Signature>,
    /// The venues'.
    pub venues: Vec<Signature>,
    /// The councillors'.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub councillors: Vec<Signature>,
    /// The auditors'.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub auditors: Vec<Signature>,
    /// The [`Contribution::serial`] of each validator, or none if all are zero.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub serials: Vec<u64>,
}

impl MemberSignatures {
    /// Whether there are none, which only a test chain allows.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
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
    /// Adds a member, with the next number of its role. A councillor needs a `council` to join.
    pub fn admit(&mut self, Contribution { role, key, serial, name, signature, .. }: Contribution) {
        let (count, names) = match role {
            Role::Validator { address, api } => {
                self.signatures.put_validator(self.validators.len(), signature, serial);
                self.validators.push(ValidatorEntry { key, address, api });
                (self.validators.len(), &mut self.names.validators)
            }
            Role::Venue => {
                self.venues.push(key);
                self.signatures.venues.push(signature);
                (self.venues.len(), &mut self.names.venues)
            }
            Role::Councillor => {
                let members = &mut self.council.as_mut().expect("there is a council").members;
                members.push(key);
                self.signatures.councillors.push(signature);
                (members.len(), &mut self.names.councillors)
            }
            Role::Auditor => {
                self.auditors.push(key);
                self.signatures.auditors.push(signature);
                (self.auditors.len(), &mut self.names.auditors)
            }
        };
        if !name.is_empty() {
            names.resize(count - 1, String::new());
            names.push(name);
        }
    }

    /// Refuses a weak key, a key or a first address that is given twice, and a member that has not signed
    /// its entry. A test chain may have no signatures at all, and may use plain HTTP.
    pub fn check_members(&self) -> Result<(), Flaw> {
        let venues =
            (self.venues.iter().enumerate()).map(|(at, key)| (format!("venues.{at}"), key));
        let councillors = self.councillors().iter().enumerate();
        let councillors = councillors.map(|(at, key)| (format!("council.members.{at}"), key));
        let validators = self.of_validators("key", |entry| &entry.key);
        let auditors = self.auditors.iter().enumerate();
        let auditors = auditors.map(|(at, key)| (format!("auditors.{at}"), key));
        let keys = Vec::from_iter(venues.chain(validators).chain(councillors).chain(auditors));
        // A sound key has one encoding, so keys that differ in their bytes are different keys.
        keys.iter().try_for_each(|(place, key)| key.check_sound(place))?;
        Flaw::unless_distinct(keys)?;
        // One that has moved may have the address of one that has left, which no genesis shows.
        let has_stayed = |(at, _): &(usize, _)| self.signatures.serial(*at) == 0;
        for field in [
            self.of_validators("address", |entry| &entry.address).collect::<Vec<_>>(),
            self.of_validators("api", |entry| &entry.api).collect(),
        ] {
            Flaw::unless_distinct(field.into_iter().enumerate().filter(has_stayed).map(|it| it.1))?;
        }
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
            let problem = "would send trades in the clear; it must be https://";
            Flaw::unless(self.test || is_private_api(api), place, problem)?;
        }
        Ok(())
    }

    fn check_signatures(&self) -> Result<(), Flaw> {
        let MemberSignatures { validators, venues, councillors, auditors, serials } =
            &self.signatures;
        let complete =
            validators.len() == self.validators.len() && venues.len() == self.venues.len();
        Flaw::unless(complete, "signatures", "must have one for each validator and each venue")?;
        let complete = councillors.len() == self.councillors().len();
        Flaw::unless(complete, "signatures.councillors", "must have one for each councillor")?;
        let complete = auditors.len() == self.auditors.len();
        Flaw::unless(complete, "signatures.auditors", "must have one for each auditor")?;
        let complete = serials.is_empty() || serials.len() == validators.len();
        Flaw::unless(complete, "signatures.serials", "must have one for each validator")?;
        let charter = Charter::first(self);
        for (at, (entry, signature)) in self.validators.iter().zip(validators).enumerate() {
            let role = Role::Validator { address: entry.address.clone(), api: entry.api.clone() };
            self.check_signature(at, role, &charter.validators[at].1, *signature)?;
        }
        for (at, (member, signature)) in charter.venues.iter().zip(venues).enumerate() {
            self.check_signature(at, Role::Venue, member, *signature)?;
        }
        for (at, (member, signature)) in charter.councillors.iter().zip(councillors).enumerate() {
            self.check_signature(at, Role::Councillor, member, *signature)?;
        }
        for (at, (member, signature)) in charter.auditors.iter().zip(auditors).enumerate() {
            self.check_signature(at, Role::Auditor, member, *signature)?;
        }
        Ok(())
    }

    fn check_signature(
        &self,
        at: usize,
        role: Role,
        member: &Member,
        signature: Signature,
    ) -> Result<(), Flaw> {
        let (list, serial) = match role {
            Role::Validator { .. } => ("validators", self.signatures.serial(at)),
            Role::Venue => ("venues", 0),
            Role::Councillor => ("council.members", 0),
            Role::Auditor => ("auditors", 0),
        };
        let Member { key, name } = member.clone();
        let unsigned = Contribution::unsigned(key, KeyUse::Real, role);
        let real = Contribution { serial, name, signature, ..unsigned };
        let signed = real.is_signed()
            || self.test && Contribution { usage: KeyUse::Test, ..real }.is_signed();
        let problem = "is not what that member signed, so someone has altered it. A validator \
                       that moves must sign its new addresses";
        Flaw::unless(signed, format_args!("{list}.{at}"), problem)
    }
}
