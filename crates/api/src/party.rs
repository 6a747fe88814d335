//! Identity and authorisation. A *party* is whoever a request is charged to: a venue, its readers,
//! an auditor, the operator, or a *stranger*, which is an unauthenticated caller known only by its
//! address.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};
use tidewater_settings::NodeConfig;
use tidewater_types::api::Code;
use tidewater_types::{Batch, Chain, VenueId};

use super::Refusal;

/// Those among whom every limit is shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Party {
    /// A venue, by its own key.
    Venue(VenueId),
    /// All of a venue's read keys. They are apart from it, so a stolen one cannot slow its trades.
    Reader(VenueId),
    /// An auditor, by its key, since the council may revoke that.
    Auditor(#[serde(with = "hex")] [u8; 32]),
    /// All who hold a seated validator's key. They are one party, so liars gain only one share.
    Validators,
    /// Whoever reaches `operator_listen`.
    Operator,
    /// Whoever has proved nothing, by address.
    Stranger(IpAddr),
}

impl Party {
    /// The stranger at an address. One IPv6 subscriber has a whole /64.
    pub fn at(address: IpAddr) -> Self {
        Self::Stranger(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    pub fn venue(self) -> Option<VenueId> {
        match self {
            Self::Venue(venue) | Self::Reader(venue) => Some(venue),
            Self::Auditor(_) | Self::Validators | Self::Operator | Self::Stranger(_) => None,
        }
    }

    /// Whether it is one of the batch's signers, by the key that signed.
    fn has_signed(self, batch: &Batch) -> bool {
        matches!(self, Self::Venue(venue) if batch.signers().contains(venue))
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Venue(venue) => write!(f, "venue {venue}"),
            Self::Reader(venue) => write!(f, "a reader of venue {venue}"),
            Self::Auditor(key) => write!(f, "the holder of key {}", hex::encode(key)),
            Self::Validators => write!(f, "a validator"),
            Self::Operator => write!(f, "the operator"),
            Self::Stranger(address) => write!(f, "a stranger at {address}"),
        }
    }
}

/// What the operator lets strangers do. Nobody may do less for having proved who they are.
#[derive(Clone, Copy)]
pub(super) struct Policy {
    pub strangers_may_read: bool,
    pub strangers_may_submit: bool,
    /// Whether they also see the heights of a private chain. That is never a default.
    pub strangers_see_private: bool,
}

impl Policy {
    pub fn of(config: &NodeConfig, chain: &Chain) -> Self {
        let is_test = chain.genesis().test;
        Self {
            strangers_may_read: config.strangers_may_read.unwrap_or(is_test),
            strangers_see_private: is_test && config.strangers_may_read == Some(true),
            strangers_may_submit: config.strangers_may_submit.unwrap_or(is_test),
        }
    }

    pub fn check_read(self, party: Party) -> Result<(), Refusal> {
        match party {
            Party::Stranger(_) if !self.strangers_may_read => Err(Refusal::new(
                Code::CredentialRequired,
                "this validator does not let strangers read; give a venue's key, or a read key \
                 from `tidewater delegate`. Other programs show one with `tidewater \
                 client-certificate` or `tidewater proxy`. Its operator needs none at \
                 `operator_listen`",
            )),
            _ => Ok(()),
        }
    }

    /// A batch is charged to its venue, so whoever else could hand it to every validator at once
    /// could spend that venue's share.
    pub fn check_submit(self, party: Party, batches: &[Batch]) -> Result<(), Refusal> {
        let code = match party {
            _ if self.strangers_may_submit => return Ok(()),
            Party::Venue(_) if batches.iter().all(|batch| party.has_signed(batch)) => return Ok(()),
            Party::Stranger(_) => Code::CredentialRequired,
            _ => Code::NotPermitted,
        };
        let rule = "this validator takes a batch only from a venue that signed it";
        Err(Refusal::new(code, format!("{rule}, and you are {party}; connect with that key")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_gains_nothing_by_changing_the_form_of_its_address() {
        let at = |text: &str| Party::at(text.parse().unwrap());
        assert_eq!(at("2001:db8::1"), at("2001:db8::ffff:2"));
        assert_ne!(at("2001:db8::1"), at("2001:db8:0:1::1"));
        assert_eq!(at("::ffff:192.0.2.1"), at("192.0.2.1"));
        assert_ne!(at("::ffff:192.0.2.1"), at("::ffff:192.0.2.2"));
    }
}
