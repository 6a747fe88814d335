//! A contribution: one member's key, name and addresses, signed by that key.
//!
//! It shows that someone holds the key, and that the holder chose the role and the addresses. It
//! names no chain, since it is made before there is one, so it can be checked with nothing else.

use std::net::{Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};

use crate::protocol::council::MAX_NAME_BYTES;
use crate::{Digest, Domain, Flaw, Nonce, PublicKey, SecretKey, Signature, Wire};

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
crate::wire_enum!(KeyUse { 0 => Real, 1 => Test });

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
    /// One who may read everything, and can move nothing.
    Auditor,
}
crate::wire_enum!(Role {
    0 => Validator { address, api }, 1 => Venue, 2 => Councillor, 3 => Auditor
});

impl Role {
    /// `validator`, `venue`, `councillor` or `auditor`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Validator { .. } => "validator",
            Self::Venue => "venue",
            Self::Councillor => "councillor",
            Self::Auditor => "auditor",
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
    /// Zero in a member's first contribution. A validator's later ones have ever higher numbers.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub serial: u64,
    /// What people call the member, or nothing.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// For a venue whose key was stolen: an id above all that the venue itself has paid. The
    /// `rekey` that takes this contribution frees every id from there on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub free_from: Option<u64>,
    /// That key's signature on all the rest.
    pub signature: Signature,
}
crate::wire_struct!(Contribution { role, usage, key, serial, name, free_from, signature });

impl Contribution {
    /// The contribution of whoever holds `secret`.
    pub fn sign(secret: &SecretKey, usage: KeyUse, role: Role) -> Self {
        Self::sign_numbered(secret, usage, role, 0)
    }

    /// One that replaces those with a lower `serial`.
    pub fn sign_numbered(secret: &SecretKey, usage: KeyUse, role: Role, serial: u64) -> Self {
        Self { serial, ..Self::unsigned(secret.public(), usage, role) }.signed_by(secret)
    }

    /// A first contribution with no name, and a blank in place of its signature.
    pub fn unsigned(key: PublicKey, usage: KeyUse, role: Role) -> Self {
        let signature = Signature::BLANK;
        Self { role, usage, key, serial: 0, name: String::new(), free_from: None, signature }
    }

    /// The same values, signed by `secret`.
    pub fn signed_by(self, secret: &SecretKey) -> Self {
        Self { signature: secret.sign_contribution(self.digest()), ..self }
    }

    /// What the signature covers.
    pub fn digest(&self) -> Digest {
        let mut out = Vec::new();
        self.role.put(&mut out);
        self.usage.put(&mut out);
        self.key.put(&mut out);
        // What is absent from the end is left out, so older contributions keep their digests.
        if !self.name.is_empty() || self.free_from.is_some() {
            (self.serial, (self.name.clone(), self.free_from)).put(&mut out);
        } else if self.serial > 0 {
            self.serial.put(&mut out);
        }
        CONTRIBUTION.hash(&out)
    }

    /// Checks that its addresses are well formed, that its key is sound, and that the key signed it.
    pub fn check(&self) -> Result<(), Flaw> {
        if let Role::Validator { address, api } = &self.role {
            Flaw::unless(host_and_port(address).is_some(), "address", "must be host:port")?;
            Flaw::unless(api_host_and_port(api).is_some(), "api", "must be https://host:port")?;
            for (place, split) in
                [("address", host_and_port(address)), ("api", api_host_and_port(api))]
            {
                let problem = "must have a host that is a DNS name or an IP address";
                Flaw::unless(split.is_some_and(|(host, _)| can_be_dialled(host)), place, problem)?;
            }
        }
        let is_numbered = matches!(self.role, Role::Validator { .. }) || self.serial == 0;
        Flaw::unless(is_numbered, "serial", "is for validators only")?;
        check_name("name", &self.name)?;
        if let Some(id) = self.free_from {
            Flaw::unless(self.role == Role::Venue, "free_from", "is for venues only")?;
            Flaw::unless(Nonce::is_number(id), "free_from", "must be below 2^44")?;
        }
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

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// Splits `host:port`.
pub fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:[]".contains(c);
    let port = port.parse().ok().filter(|_| !port.starts_with(['+', '0']))?;
    (!host.is_empty() && host.chars().all(is_plain)).then_some((host, port))
}

/// Whether `host` is a DNS name, an IPv4 address, or an IPv6 address in brackets.
///
/// The ceremony takes no other. A genesis that has one is still sound, and that validator is down.
pub fn can_be_dialled(host: &str) -> bool {
    if let Some(address) = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        return address.parse::<Ipv6Addr>().is_ok();
    }
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && label.trim_matches('-') == label
            && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    let name = host.strip_suffix('.').unwrap_or(host);
    let ends_in_a_word =
        name.rsplit('.').take(1).any(|last| !last.chars().all(|c| c.is_ascii_digit()));
    host.parse::<Ipv4Addr>().is_ok()
        || name.len() <= 253 && ends_in_a_word && name.split('.').all(is_label)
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
