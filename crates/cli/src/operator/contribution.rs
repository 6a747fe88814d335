//! What one member hands to whoever assembles the genesis. All of it is public.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_node::KeyUse;
use tidewater_types::PublicKey;

use crate::output::Failure;

#[derive(Serialize, Deserialize)]
#[serde(tag = "role", rename_all = "lowercase", deny_unknown_fields)]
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

impl Contribution {
    pub fn load(path: &Path) -> Result<Self, Failure> {
        let contribution = super::read_toml(path, "bad_contribution")?;
        if let Self::Validator { address, api, .. } = &contribution {
            peer_address(address).and(api_url(api)).map_err(|problem| refuse(path, &problem))?;
        }
        Ok(contribution)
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
    Failure::new("bad_contribution", format!("{}: {problem}", path.display()))
}

/// Splits `host:port`.
pub fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:[]".contains(c);
    let port = port.parse().ok().filter(|&port| port != 0)?;
    (!host.is_empty() && host.chars().all(is_plain)).then_some((host, port))
}

/// Splits `http://host:port`.
pub fn api_host_and_port(url: &str) -> Option<(&str, u16)> {
    host_and_port(url.strip_prefix("http://")?)
}

pub fn peer_address(text: &str) -> Result<String, String> {
    host_and_port(text).map(|_| text.into()).ok_or_else(|| format!("{text:?} is not host:port"))
}

pub fn api_url(text: &str) -> Result<String, String> {
    let url = api_host_and_port(text).map(|_| text.into());
    url.ok_or_else(|| format!("{text:?} is not http://host:port"))
}
