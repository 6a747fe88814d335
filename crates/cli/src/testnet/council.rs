//! A test network's council, and the members that it may bring in.
//!
//! Like every other key of a test network, theirs follow from its name.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::Result;
use tidewater_types::{
    Contribution, Council, Decree, Epochs, KeyUse, Order, PublicKey, Role, SecretKey, Timestamp,
    ValidatorId, VenueId,
};

use super::{Testnet, replace_key, test_key};

/// How a test chain can change. By default it cannot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Founding {
    /// Its council, which gives no notice.
    pub council: Option<CouncilSize>,
    /// How many validators are left out of the genesis, for the council to seat.
    pub spares: usize,
}

/// How many councillors there are, and how many must sign. As text it is `3/5`.
#[derive(Clone, Copy, Debug)]
pub struct CouncilSize {
    /// How many must sign.
    pub threshold: u8,
    /// How many there are.
    pub size: u8,
}

impl FromStr for CouncilSize {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(threshold, size): (&str, &str)| {
            Some(Self { threshold: threshold.parse().ok()?, size: size.parse().ok()? })
        };
        text.split_once('/').and_then(parse).ok_or("it must be two numbers, such as 3/5")
    }
}

impl CouncilSize {
    pub(super) fn of_network(self, name: &str) -> Council {
        let members = (0..self.size.into()).map(|at| test_key(name, "councillor", at).public());
        Council { threshold: self.threshold, notice_s: 0, members: members.collect() }
    }
}

impl Testnet {
    /// The validators that are not in the genesis.
    pub fn spares(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (self.chain.committee().size() as u16..self.endpoints.len() as u16).map(ValidatorId)
    }

    /// The URL of a validator's API, whether or not it is in the genesis.
    pub fn api(&self, id: ValidatorId) -> String {
        let has_tls = self.chain.genesis().validators[0].api.starts_with("https:");
        self.endpoints[id.index()].api(if has_tls { "https" } else { "http" })
    }

    /// What seats a validator.
    pub fn validator_contribution(&self, id: ValidatorId) -> Contribution {
        let role =
            Role::Validator { address: self.endpoints[id.index()].address(), api: self.api(id) };
        Contribution::sign(&self.key("validator", id.index()), KeyUse::Test, role)
    }

    /// What makes the councillor of this number one of a new council.
    pub fn councillor_contribution(&self, number: usize) -> Contribution {
        Contribution::sign(&self.key("councillor", number), KeyUse::Test, Role::Councillor)
    }

    /// Writes the key file of one of the first councillors, and says where.
    pub fn save_councillor_key(&self, number: usize) -> Result<PathBuf> {
        let path = self.dir.join("council").join(format!("councillor-{number}.key"));
        replace_key(&path, self.key("councillor", number))?;
        Ok(path)
    }

    /// The key that [`Self::decree`] gives a venue when it re-keys it under `serial`. One that it
    /// admits gets its [`Self::venue_key`].
    pub fn new_venue_key(&self, venue: VenueId, serial: u64) -> SecretKey {
        self.key(&format!("decree {serial}'s venue"), venue.index())
    }

    /// The key that a venue has in the latest of `epochs`, if it has one that came from here.
    pub fn present_venue_key(&self, epochs: &Epochs, venue: VenueId) -> Option<SecretKey> {
        let public = epochs.latest().venue_key(venue)?;
        let serials = epochs.hand_overs().iter().map(|hand_over| hand_over.decree.serial);
        let later = serials.map(|serial| self.new_venue_key(venue, serial));
        [self.venue_key(venue)].into_iter().chain(later).find(|key| key.public() == *public)
    }

    /// A decree for the latest of `epochs`, with every new key that `orders` need, and signed by
    /// just enough councillors. Every council since the first must have come from here too.
    pub fn decree(
        &self,
        epochs: &Epochs,
        serial: u64,
        orders: Vec<Order>,
        valid_until: Timestamp,
    ) -> Decree {
        let venue = |key| vec![Contribution::sign(&key, KeyUse::Test, Role::Venue)];
        let joining = |order: &Order| match *order {
            Order::Seat(id) if id.index() < self.endpoints.len() => {
                vec![self.validator_contribution(id)]
            }
            Order::Admit(id) => venue(self.venue_key(id)),
            Order::Rekey(id) => venue(self.new_venue_key(id, serial)),
            Order::Council { size, .. } => (0..size.into())
                .map(|at| self.new_councillor_key(serial, at))
                .map(|key| Contribution::sign(&key, KeyUse::Test, Role::Councillor))
                .collect(),
            _ => Vec::new(),
        };
        let mut decree = Decree {
            chain: self.chain.id(),
            serial,
            hand_over: epochs.digest(),
            valid_until,
            contributions: orders.iter().flat_map(joining).collect(),
            orders,
            signatures: Vec::new(),
        };
        let charter = epochs.latest().charter();
        for (number, member) in (0..charter.threshold).zip(&charter.councillors) {
            decree.sign(number, &self.present_councillor_key(epochs, number.into(), &member.key));
        }
        decree
    }

    fn present_councillor_key(&self, epochs: &Epochs, number: usize, key: &PublicKey) -> SecretKey {
        let serials = epochs.hand_overs().iter().map(|hand_over| hand_over.decree.serial);
        let mut later = serials.map(|serial| self.new_councillor_key(serial, number));
        later.find(|one| one.public() == *key).unwrap_or_else(|| self.key("councillor", number))
    }

    fn new_councillor_key(&self, serial: u64, number: usize) -> SecretKey {
        self.key(&format!("decree {serial}'s councillor"), number)
    }

    fn key(&self, role: &str, number: usize) -> SecretKey {
        test_key(&self.chain.genesis().name, role, number)
    }
}
