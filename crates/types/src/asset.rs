//! Assets: what people call each, where they put the point in its amounts, and who issues it.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Flaw, VenueId, Wire};

/// Any amount below 2^63 has at most one digit before this many.
pub(crate) const MAX_DECIMALS: u8 = 18;
/// Parts a name from its decimals in the chain id. No UTF-8 text has this byte.
const DECIMALS_MARK: u8 = 0xff;
/// The same before its kind and issuer.
const NATURE_MARK: u8 = 0xfe;

/// A currency or a security. In a file it is a name, or a table such as
/// `{name = "USD", decimals = 2, kind = "currency", issuer = 0}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
pub struct Asset {
    /// What people call it.
    pub name: String,
    /// How many digits of an amount come after the point.
    pub decimals: u8,
    /// What it is, if that has been said.
    pub kind: Option<AssetKind>,
    /// The venue that may issue and redeem it. With none, its supply is fixed.
    pub issuer: Option<VenueId>,
}

/// Whether an asset is money. Statements need to know, and no rule reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum AssetKind {
    /// Money.
    Currency,
    /// Anything else.
    Security,
}
crate::wire_enum!(AssetKind { 0 => Currency, 1 => Security });

impl AssetKind {
    /// Its name, as in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Currency => "currency",
            Self::Security => "security",
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "a name, or a table of `name`, `decimals`, `kind` (currency or security) and `issuer`"
)]
enum Written {
    Name(String),
    Table {
        name: String,
        #[serde(default)]
        decimals: u8,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        kind: Option<AssetKind>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        issuer: Option<VenueId>,
    },
}

impl From<Written> for Asset {
    fn from(written: Written) -> Self {
        match written {
            Written::Name(name) => name.into(),
            Written::Table { name, decimals, kind, issuer } => {
                Self { name, decimals, kind, issuer }
            }
        }
    }
}

impl From<Asset> for Written {
    fn from(asset: Asset) -> Self {
        match asset {
            Asset { name, decimals: 0, kind: None, issuer: None } => Self::Name(name),
            Asset { name, decimals, kind, issuer } => Self::Table { name, decimals, kind, issuer },
        }
    }
}

impl From<String> for Asset {
    fn from(name: String) -> Self {
        Self { name, decimals: 0, kind: None, issuer: None }
    }
}

impl From<&str> for Asset {
    fn from(name: &str) -> Self {
        name.to_owned().into()
    }
}

impl Asset {
    /// An amount of the smallest unit with its point put in: -1250 is `-12.50` with two decimals.
    pub fn decimal(&self, amount: impl Into<i128>) -> String {
        let (amount, decimals) = (amount.into(), usize::from(self.decimals));
        let mut text = format!("{:0digits$}", amount.unsigned_abs(), digits = decimals + 1);
        if decimals > 0 {
            text.insert(text.len() - decimals, '.');
        }
        if amount < 0 { format!("-{text}") } else { text }
    }

    /// The same, followed by the name: `-12.50 USD`.
    pub fn display(&self, amount: impl Into<i128>) -> impl fmt::Display {
        format!("{} {}", self.decimal(amount), self.shown_name())
    }

    /// The name for a person to read. It is escaped and in quotes unless it is a plain word, since
    /// whoever assembles the genesis could call a worthless asset `USD ` or `000.00 USD`.
    pub fn shown_name(&self) -> String {
        let is_plain = self.name.starts_with(|first: char| first.is_ascii_alphabetic())
            && self.name.ends_with(|last: char| last.is_ascii_alphanumeric())
            && self.name.chars().all(|one| one.is_ascii_alphanumeric() || "-_./".contains(one));
        if is_plain { self.name.clone() } else { format!("\"{}\"", self.name.escape_default()) }
    }

    /// What the chain id covers. With the decimals in it, two venues cannot read one amount
    /// differently; with none it is just the name.
    pub(crate) fn identity(&self) -> Vec<u8> {
        let mut bytes = self.name.clone().into_bytes();
        if self.decimals > 0 {
            bytes.extend([DECIMALS_MARK, self.decimals]);
        }
        if self.needs_protocol_10() {
            (NATURE_MARK, (self.kind, self.issuer)).put(&mut bytes);
        }
        bytes
    }

    /// Whether it says what a genesis of protocol 9 cannot.
    pub(crate) fn needs_protocol_10(&self) -> bool {
        self.kind.is_some() || self.issuer.is_some()
    }

    pub(crate) fn check_all(assets: &[Self], venues: usize) -> Result<(), Flaw> {
        let numbered = || assets.iter().enumerate();
        for (number, asset) in numbered() {
            let key = format_args!("assets.{number}.decimals");
            Flaw::unless_within(0..=MAX_DECIMALS, key, asset.decimals)?;
            let problem = "has a NUL in its name, which books in PostgreSQL could not hold";
            Flaw::unless(!asset.name.contains('\0'), format_args!("assets.{number}"), problem)?;
            let is_venue = asset.issuer.is_none_or(|issuer| issuer.index() < venues);
            Flaw::unless(is_venue, format_args!("assets.{number}.issuer"), "is no venue's number")?;
        }
        Flaw::unless_distinct(numbered().map(|(at, asset)| (format!("assets.{at}"), &asset.name)))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn usd(decimals: u8) -> Asset {
        Asset { decimals, ..Asset::from("USD") }
    }

    #[test]
    fn the_point_goes_before_the_decimals() {
        assert_eq!(usd(0).display(1250).to_string(), "1250 USD");
        assert_eq!([-1250, -5, 0].map(|cents| usd(2).decimal(cents)), ["-12.50", "-0.05", "0.00"]);
        assert_eq!(usd(18).decimal(i64::MAX), "9.223372036854775807");
    }

    #[test]
    fn an_asset_is_a_name_or_a_table_with_no_other_key() {
        let read = |json| serde_json::from_value::<Asset>(json).ok();
        assert_eq!(read(json!("USD")), Some(usd(0)));
        assert_eq!(read(json!({"name": "USD", "decimals": 2})), Some(usd(2)));
        assert_eq!(read(json!({"name": "USD", "decimal": 2})), None);
        assert_eq!(json!([usd(0), usd(2)]), json!(["USD", {"name": "USD", "decimals": 2}]));
    }

    #[test]
    fn an_issuer_is_a_venue_and_the_chain_id_covers_it_and_the_kind() {
        let issued = |by| Asset { issuer: Some(VenueId(by)), ..usd(2) };
        assert_eq!(Asset::check_all(&[issued(1)], 1).unwrap_err().key, "assets.0.issuer");
        let all =
            [usd(2), issued(0), issued(1), Asset { kind: Some(AssetKind::Currency), ..usd(2) }];
        assert_eq!(std::collections::BTreeSet::from(all.each_ref().map(Asset::identity)).len(), 4);
        assert_eq!(serde_json::from_value::<[Asset; 4]>(json!(all)).unwrap(), all);
    }

    #[test]
    fn a_name_has_no_nul() {
        assert_eq!(Asset::check_all(&[usd(2), "US\0D".into()], 1).unwrap_err().key, "assets.1");
    }

    #[test]
    fn names_are_distinct_and_decimals_at_most_18() {
        assert_eq!(Asset::check_all(&[usd(18), "GILT".into()], 1), Ok(()));
        assert_eq!(Asset::check_all(&[usd(19)], 1).unwrap_err().key, "assets.0.decimals");
        assert_eq!(Asset::check_all(&[usd(0), usd(2)], 1).unwrap_err().key, "assets.1");
    }
}
