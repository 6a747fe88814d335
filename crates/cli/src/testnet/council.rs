//! A test network's council. Like every other key there, its keys follow from the network's name.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::Result;
use tidewater_types::api::Identity;
use tidewater_types::{
    Contribution, Council, Genesis, KeyUse, Protocol, Role, SecretKey, ValidatorId,
};

use super::{Endpoint, Testnet, past, replace_key, test_key};

/// What a test chain has beside its members and its accounts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Founding {
    /// Its parameters.
    pub protocol: Protocol,
    /// Its council, which gives no notice.
    pub council: Option<CouncilSize>,
    /// How many of its endpoints, the last, are for validators that are not in the genesis.
    pub spares: usize,
    /// Whether it is private. It then has one auditor.
    pub private: bool,
    /// Whether a local network first lives through [a past](Self::with_a_past).
    pub has_past: bool,
    /// The version of the protocol that it begins on, if that is not the newest.
    pub earlier_version: Option<u32>,
}

impl From<Protocol> for Founding {
    fn from(protocol: Protocol) -> Self {
        Self { protocol, ..Self::default() }
    }
}

impl Founding {
    pub(super) fn write_into(self, genesis: &mut Genesis) {
        genesis.protocol = self.protocol;
        genesis.private = self.private;
        if self.has_past {
            past::write_into(genesis);
        }
        genesis.protocol_version = self.earlier_version.unwrap_or(genesis.protocol_version);
        genesis
            .auditors
            .extend(self.private.then(|| test_key(&genesis.name, "auditor", 0).public()));
        if let Some(CouncilSize { threshold, size }) = self.council {
            let key = |number| test_key(&genesis.name, "councillor", number).public();
            let members = (0..size.into()).map(key).collect();
            genesis.council = Some(Council { threshold, notice_s: 0, members });
        }
    }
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

impl Testnet {
    /// The numbers of the validators that are not in the genesis.
    pub fn spares(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (self.chain.committee().size() as u16..self.endpoints.len() as u16).map(ValidatorId)
    }

    /// What a validator offers the council, in order to be seated.
    pub fn contribution(&self, id: ValidatorId) -> Contribution {
        let Endpoint { host, port, .. } = &self.endpoints[id.index()];
        let genesis = self.chain.genesis();
        let (scheme, _) = genesis.validators[0].api.split_once(':').expect("it is a URL");
        let (address, api) = (format!("{host}:{port}"), format!("{scheme}://{host}:{}", port + 1));
        let key = test_key(&genesis.name, "validator", id.index());
        Contribution::sign(&key, KeyUse::Test, Role::Validator { address, api })
    }

    /// A councillor's key.
    pub fn councillor_key(&self, number: usize) -> SecretKey {
        test_key(&self.chain.genesis().name, "councillor", number)
    }

    /// The auditor, if the chain is private.
    pub fn auditor(&self) -> Option<Identity> {
        Identity::auditor(&self.chain, test_key(&self.chain.genesis().name, "auditor", 0))
    }

    /// Writes that auditor's key file, and says where.
    pub fn save_auditor_key(&self) -> Result<Option<PathBuf>> {
        let path = self.dir.join("auditor.key");
        self.auditor().map(|it| replace_key(&path, it.key().clone()).map(|()| path)).transpose()
    }

    /// Writes a councillor's key file, and says where.
    pub fn save_councillor_key(&self, number: usize) -> Result<PathBuf> {
        let path = self.dir.join("council").join(format!("councillor-{number}.key"));
        replace_key(&path, self.councillor_key(number))?;
        Ok(path)
    }
}
