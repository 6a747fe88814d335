//! Holds a directory's `asset` against the chain, so that a line in dollars cannot pay euros.
//!
//! It must be the chain's name for the account's asset. A security may instead go by its ISIN,
//! which the chain may not know. An ISIN must then stand for one asset, and that asset for no other
//! ISIN, among all the rows whose accounts are proved.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_books::camt::USUAL_CURRENCIES;
use tidewater_types::{AccountId, Asset, AssetKind};

use super::Directory;
use crate::venue::assets::Assets;

/// Fails unless `label` can be a name of `asset`, which is one of the chain's `all`.
pub fn check_label<'a>(
    label: &str,
    asset: &Asset,
    all: impl IntoIterator<Item = &'a Asset>,
) -> Result<(), String> {
    let is_currency = match asset.kind {
        Some(kind) => kind == AssetKind::Currency,
        None => USUAL_CURRENCIES.contains(&asset.name.as_str()),
    };
    // Case matters: markets write `GBp` for pence, and `ZAc` for cents.
    let is_other_name = is_isin(label) && !is_currency && !is_isin(&asset.name);
    if label == asset.name || is_other_name && all.into_iter().all(|it| it.name != label) {
        return Ok(());
    }
    Err(format!(
        "has the asset {label:?}, but its account holds {}; `asset` must be the chain's name for \
         it, or a security's ISIN",
        asset.shown_name()
    ))
}

/// Whether it has the form of ISO 6166.
pub fn is_isin(label: &str) -> bool {
    matches!(label.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', middle @ .., b'0'..=b'9']
        if middle.len() == 9 && middle.iter().all(|it| matches!(it, b'A'..=b'Z' | b'0'..=b'9')))
}

/// What the chain says against a directory's rows, as far as it has been asked.
#[derive(Default)]
pub struct Objections {
    /// One for each row that is wrong by itself, and each ISIN that is in dispute.
    pub flaws: Vec<String>,
    /// Nothing shows which of these ISINs' rows are right.
    pub disputed: BTreeMap<String, String>,
}

impl Directory {
    pub(super) fn objections(&self, assets: &Assets) -> Objections {
        let mut found = Objections::default();
        // For each ISIN, the names of the assets that it is given to, each with its first line.
        let mut given = BTreeMap::<&str, BTreeMap<&str, usize>>::new();
        for (&account, (line, names)) in &self.rows {
            let Some((label, asset)) = names.asset.as_deref().zip(assets.of(account)) else {
                continue;
            };
            match check_label(label, asset, assets.all()) {
                Err(why) => found.flaws.push(format!("line {line} {why}")),
                Ok(()) if is_isin(label) => {
                    given.entry(label).or_default().entry(&asset.name).or_insert(*line);
                }
                Ok(()) => {}
            }
        }
        let mut taken = BTreeMap::new();
        for (isin, held) in given {
            let (rival, flaw) = match Vec::from_iter(held)[..] {
                [(asset, line)] => match taken.insert(asset, (isin, line)) {
                    None => continue,
                    Some((rival, first)) => {
                        (rival, format!("lines {first} and {line} give {asset:?} two ISINs"))
                    }
                },
                [(one, first), (other, line), ..] => {
                    (isin, format!("lines {first} and {line} give {isin} to {one:?} and {other:?}"))
                }
                [] => unreachable!("a row put it there"),
            };
            found.disputed.extend([isin, rival].map(|it| (it.into(), flaw.clone())));
            found.flaws.push(flaw);
        }
        found
    }

    /// The first and the last account of each ISIN, against which its other rows are held.
    pub(super) fn witnesses(&self) -> BTreeSet<AccountId> {
        let mut ends = BTreeMap::new();
        for (&account, (_, names)) in &self.rows {
            if let Some(isin) = names.asset.as_deref().filter(|it| is_isin(it)) {
                ends.entry(isin).or_insert([account; 2])[1] = account;
            }
        }
        ends.into_values().flatten().collect()
    }
}
