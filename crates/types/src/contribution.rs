//! A contribution: one member's key, name and addresses, signed by that key.
//!
//! It shows that someone holds the key, and that the holder chose the role and the addresses. It
//! names no chain, since it is made before there is one, so it can be checked with nothing else.

use serde::{Deserialize, Serialize};

use crate::protocol::MAX_NAME_BYTES;
use crate::{Digest, Domain, Flaw, PublicKey, SecretKey, Signature, Wire, wire_enum, wire_struct};

const CONTRIBUTION: Domain = Domain::new("tidewater/contribution");
/// The hosts to which plain HTTP crosses no network.
const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "[::1]"];

/// What a key is meant for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyUse {
    /// It may be guessable or widely copied, and works only on a chain with `test = true`.
    Test,
    /// It was drawn at random, and is known to its owner alone.
    Real,
}
wire_enum!(KeyUse { 0 => Real, 1 => Test });

/// What a member offers to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "role", rename_all = "lowercase")]
pub enum Role {
    /// A validator, and where it is reached.
    Validator {
        /// Where other validators connect, as `host:port`.
        address: String,
        /// The URL of its HTTP API.
        api: String,
    },
    /// A venue.
    Venue,
    /// A member of the council.
    Councillor,
}
wire_enum!(Role { 0 => Validator { address, api }, 1 => Venue, 2 => Councillor });

impl Role {
    /// `validator`, `venue` or `councillor`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Validator { .. } => "validator",
            Self::Venue => "venue",
            Self::Councillor => "councillor",
        }
    }
}

/// What one member hands over in order to join. All of it is public. [`Contribution::check`] says
/// whether to believe it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    /// What the member is.
    #[serde(flatten)]
    pub role: Role,
    /// What its key is meant for.
    #[serde(rename = "use")]
    pub usage: KeyUse,
    /// Its key.
    pub key: PublicKey,
    /// What people call the member, or nothing.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// That key's signature on all the rest.
    pub signature: Signature,
}
wire_struct!(Contribution { role, usage, key, name, signature });

impl Contribution {
    /// The contribution of whoever holds `secret`.
    pub fn sign(secret: &SecretKey, usage: KeyUse, role: Role) -> Self {
        Self::named(secret, usage, role, "")
    }

    /// The same, for a member that has a name.
    pub fn named(secret: &SecretKey, usage: KeyUse, role: Role, name: &str) -> Self {
        let (key, name) = (secret.public(), name.into());
        let unsigned = Self { role, usage, key, name, signature: Signature::BLANK };
        Self { signature: secret.sign_contribution(unsigned.digest()), ..unsigned }
    }

    /// What the signature covers.
    pub fn digest(&self) -> Digest {
        let mut out = Vec::new();
        self.role.put(&mut out);
        self.usage.put(&mut out);
        self.key.put(&mut out);
        if !self.name.is_empty() {
            self.name.put(&mut out);
        }
        CONTRIBUTION.hash(&out)
    }

    /// Checks that its name and addresses are well formed, and that a sound key has signed it.
    pub fn check(&self) -> Result<(), Flaw> {
        if let Role::Validator { address, api } = &self.role {
            Flaw::unless(host_and_port(address).is_some(), "address", "must be host:port")?;
            Flaw::unless(api_host_and_port(api).is_some(), "api", "must be https://host:port")?;
        }
        check_name("name", &self.name)?;
        // This comes first, since anyone can make a signature that a key of small order accepts.
        self.key.check_sound("key")?;
        let problem = "is not its key's signature on these values, so someone has altered them";
        Flaw::unless(self.is_signed(), "signature", problem)
    }

    pub(crate) fn is_signed(&self) -> bool {
        self.key.signed_contribution(self.digest(), &self.signature)
    }
}

/// Refuses a member's name that could pass for another on a screen. It may be empty.
pub fn check_name(place: &str, name: &str) -> Result<(), Flaw> {
    let is_plain =
        |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_graphic());
    let holds = name.is_empty() || name.len() <= MAX_NAME_BYTES && name.split(' ').all(is_plain);
    let problem = "must be at most 64 printable ASCII characters, with single spaces between words";
    Flaw::unless(holds, place, problem)
}

/// Splits `host:port`.
pub fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:[]".contains(c);
    let port = port.parse().ok().filter(|_| !port.starts_with(['+', '0']))?;
    (!host.is_empty() && host.chars().all(is_plain)).then_some((host, port))
}

/// Splits `https://host:port`, or the same with `http`.
pub fn api_host_and_port(url: &str) -> Option<(&str, u16)> {
    host_and_port(url.strip_prefix("https://").or(url.strip_prefix("http://"))?)
}

/// Whether what is sent to this URL is hidden from the network, or never reaches one.
pub fn is_private_api(url: &str) -> bool {
    let is_private = |(host, _)| url.starts_with("https://") || LOOPBACK.contains(&host);
    api_host_and_port(url).is_some_and(is_private)
}
