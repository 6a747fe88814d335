//! What one member hands to whoever assembles the genesis. All of it is public.

use std::net::IpAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_node::{FileKind, KeyUse};
use tidewater_types::{Flaw, PublicKey};

use crate::output::Failure;

const CONTRIBUTION: FileKind = FileKind::new("contribution", "bad_contribution");

#[derive(Serialize)]
#[serde(tag = "role", rename_all = "lowercase")]
pub enum Contribution {
    Validator {
        #[serde(rename = "use")]
        usage: KeyUse,
        key: PublicKey,
        address: String,
        api: String,
    },
    Venue {
        #[serde(rename = "use")]
        usage: KeyUse,
        key: PublicKey,
    },
}

/// The file's keys. Serde would read the tagged enum through a buffer that has no lines.
#[derive(Deserialize)]
struct Written {
    role: Role,
    #[serde(rename = "use")]
    usage: KeyUse,
    key: PublicKey,
    address: Option<String>,
    api: Option<String>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Role {
    Validator,
    Venue,
}

impl Written {
    fn check(self) -> Result<Contribution, Flaw> {
        let Self { role, usage, key, address, api } = self;
        if role == Role::Venue {
            Flaw::unless(address.is_none(), "address", "is for validators only")?;
            Flaw::unless(api.is_none(), "api", "is for validators only")?;
            return Ok(Contribution::Venue { usage, key });
        }
        let (address, api) = (address.unwrap_or_default(), api.unwrap_or_default());
        Flaw::unless(host_and_port(&address).is_some(), "address", "must be host:port")?;
        Flaw::unless(api_host_and_port(&api).is_some(), "api", "must be https://host:port")?;
        Ok(Contribution::Validator { usage, key, address, api })
    }
}

impl Contribution {
    pub fn load(path: &Path) -> Result<Self, Failure> {
        Ok(CONTRIBUTION.load(path, Written::check)?)
    }

    pub fn save(&self, path: &Path) -> Result<(), Failure> {
        let text = toml::to_string(self).expect("a few strings are valid TOML");
        super::write_new(path, &format!("# A contribution to a genesis. It is public.\n{text}"))
    }

    pub fn role(&self) -> &'static str {
        match self {
            Self::Validator { .. } => "validator",
            Self::Venue { .. } => "venue",
        }
    }

    pub fn usage(&self) -> KeyUse {
        let (Self::Validator { usage, .. } | Self::Venue { usage, .. }) = self;
        *usage
    }

    pub fn key(&self) -> &PublicKey {
        let (Self::Validator { key, .. } | Self::Venue { key, .. }) = self;
        key
    }
}

pub fn refuse(path: &Path, problem: &str) -> Failure {
    CONTRIBUTION.error(path, problem).into()
}

/// Splits `host:port`.
pub fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:[]".contains(c);
    let port = port.parse().ok().filter(|&port| port != 0)?;
    (!host.is_empty() && host.chars().all(is_plain)).then_some((host, port))
}

/// Splits `https://host:port`, or the same with `http`.
pub fn api_host_and_port(url: &str) -> Option<(&str, u16)> {
    host_and_port(url.strip_prefix("https://").or(url.strip_prefix("http://"))?)
}

/// Whether what is sent to this URL is hidden from the network, or never reaches one.
pub fn is_private(url: &str) -> bool {
    let is_local = |(host, _): (&str, u16)| {
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || address.is_ok_and(|address| address.is_loopback())
    };
    url.starts_with("https://") || api_host_and_port(url).is_some_and(is_local)
}

pub fn peer_address(text: &str) -> Result<String, String> {
    host_and_port(text).map(|_| text.into()).ok_or_else(|| format!("{text:?} is not host:port"))
}

/// With no scheme, it is `https`.
pub fn api_url(text: &str) -> Result<String, String> {
    let url = if text.contains("://") { text.into() } else { format!("https://{text}") };
    let is_sound = api_host_and_port(&url).is_some();
    is_sound.then_some(url).ok_or_else(|| format!("{text:?} is not https://host:port"))
}
