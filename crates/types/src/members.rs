//! The members of a genesis, and the checks that let a reader distrust whoever wrote it.
//!
//! The chain id leaves addresses out, so that a validator can move. Each member's signature stands
//! in for that: a real chain's genesis holds no key or address that its member did not contribute.

use serde::{Deserialize, Serialize};

use crate::contribution::{api_host_and_port, check_name, host_and_port, is_private_api};
use crate::{
    Charter, Contribution, Flaw, Genesis, KeyUse, Member, PublicKey, Role, Signature,
    ValidatorEntry,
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
}

/// What people call each member, in the members' order. Those beyond a list's end have no name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct MemberNames {
    /// The validators'.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub validators: Vec<String>,
    /// The venues'.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub venues: Vec<String>,
    /// The councillors'.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub councillors: Vec<String>,
}

impl MemberNames {
    /// Whether no member has a name.
    pub fn is_empty(&self) -> bool {
        self.validators.iter().chain(&self.venues).chain(&self.councillors).all(String::is_empty)
    }
}

impl MemberSignatures {
    /// Whether there are none, which only a test chain allows.
    pub fn is_empty(&self) -> bool {
        self.validators.is_empty() && self.venues.is_empty() && self.councillors.is_empty()
    }
}

impl Genesis {
    /// Adds a member, with the next number of its role. A councillor needs a `council` to join.
    pub fn admit(&mut self, Contribution { role, key, name, signature, .. }: Contribution) {
        let (names, signatures) = (&mut self.names, &mut self.signatures);
        let (count, names, signatures) = match role {
            Role::Validator { address, api } => {
                self.validators.push(ValidatorEntry { key, address, api });
                (self.validators.len(), &mut names.validators, &mut signatures.validators)
            }
            Role::Venue => {
                self.venues.push(key);
                (self.venues.len(), &mut names.venues, &mut signatures.venues)
            }
            Role::Councillor => {
                let members = &mut self.council.as_mut().expect("there is a council").members;
                members.push(key);
                (members.len(), &mut names.councillors, &mut signatures.councillors)
            }
        };
        signatures.push(signature);
        if !name.is_empty() {
            names.resize(count - 1, String::new());
            names.push(name);
        }
    }

    /// The councillors' keys, of which a chain that cannot change has none.
    pub fn councillors(&self) -> &[PublicKey] {
        self.council.as_ref().map_or(&[], |council| &council.members)
    }

    /// Refuses a name that is malformed, given twice in one role, or of no member.
    pub(crate) fn check_names(&self) -> Result<(), Flaw> {
        let MemberNames { validators, venues, councillors } = &self.names;
        for (role, names, members) in [
            ("validators", validators, self.validators.len()),
            ("venues", venues, self.venues.len()),
            ("councillors", councillors, self.councillors().len()),
        ] {
            let place = format!("names.{role}");
            Flaw::unless(names.len() <= members, &place, "are more than there are members")?;
            let named = names.iter().enumerate().filter(|(_, name)| !name.is_empty());
            let named = named.map(|(at, name)| (format!("{place}.{at}"), name));
            named.clone().try_for_each(|(place, name)| check_name(&place, name))?;
            Flaw::unless_distinct(named)?;
        }
        Ok(())
    }

    /// Refuses a weak key, a key or an address that is given twice, and a member that has not signed
    /// its entry. A test chain may have no signatures at all, and may use plain HTTP.
    pub fn check_members(&self) -> Result<(), Flaw> {
        let venues =
            (self.venues.iter().enumerate()).map(|(at, key)| (format!("venues.{at}"), key));
        let councillors = self.councillors().iter().enumerate();
        let councillors = councillors.map(|(at, key)| (format!("council.members.{at}"), key));
        let validators = self.of_validators("key", |entry| &entry.key);
        let keys = Vec::from_iter(venues.chain(validators).chain(councillors));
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
        let MemberSignatures { validators, venues, councillors } = &self.signatures;
        let complete = [validators.len(), venues.len(), councillors.len()]
            == [self.validators.len(), self.venues.len(), self.councillors().len()];
        Flaw::unless(complete, "signatures", "must have one for each member")?;
        let charter = Charter::first(self);
        for (at, (entry, signature)) in self.validators.iter().zip(validators).enumerate() {
            let role = Role::Validator { address: entry.address.clone(), api: entry.api.clone() };
            let member = &charter.validators[at].1;
            self.check_signature(format!("validators.{at}"), role, member, *signature)?;
        }
        for (at, (member, signature)) in charter.venues.iter().zip(venues).enumerate() {
            self.check_signature(format!("venues.{at}"), Role::Venue, member, *signature)?;
        }
        for (at, (member, signature)) in charter.councillors.iter().zip(councillors).enumerate() {
            let place = format!("council.members.{at}");
            self.check_signature(place, Role::Councillor, member, *signature)?;
        }
        Ok(())
    }

    fn check_signature(
        &self,
        place: String,
        role: Role,
        member: &Member,
        signature: Signature,
    ) -> Result<(), Flaw> {
        let Member { key, name } = member.clone();
        let real = Contribution { role, usage: KeyUse::Real, key, name, signature };
        let signed = real.is_signed()
            || self.test && Contribution { usage: KeyUse::Test, ..real }.is_signed();
        let problem = "is not what that member signed, so someone has altered it. A validator \
                       that moves must sign its new addresses";
        Flaw::unless(signed, place, problem)
    }
}
