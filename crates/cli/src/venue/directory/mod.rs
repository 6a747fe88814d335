//! A venue's own names for accounts: IBANs, members' ids and ISINs. The chain never sees them.
//!
//! Invariant: a bad row costs only the names that it may concern, and never makes a name stand for
//! another account. So it is not just skipped: without `M1,EUR`, a bare `M1` would pay dollars.

mod labels;
mod rows;
mod translate;
#[deny(clippy::disallowed_methods)]
mod translator;

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;
use std::sync::Arc;

use tidewater_books::Names;
use tidewater_types::{AccountId, Asset};

use self::labels::check_label;
use self::rows::{Found, Row};
pub use self::translator::Translator;
use crate::output::Failure;

/// What is wrong with a row, with its line's number.
type Flaw = Arc<str>;

#[derive(Default)]
pub struct Directory {
    /// Each account's first row, and that row's line.
    rows: BTreeMap<AccountId, (usize, Names)>,
    /// By `id/asset` and by `id`.
    meanings: HashMap<String, Meaning>,
    /// Accounts that a bad row names, whatever their other rows call them.
    spoilt_accounts: HashMap<AccountId, Flaw>,
    /// The cells of lines whose columns are unknown. Any of them may have been meant as an id.
    spoilt_ids: HashMap<String, Flaw>,
    flaws: Vec<Flaw>,
}

enum Meaning {
    Account(AccountId),
    /// It is the id of several accounts.
    Shared,
    Spoilt(Flaw),
}

fn bad_directory(path: &Path, why: impl std::fmt::Display) -> Failure {
    Failure::new("bad_directory", format!("{}: {why}", path.display()))
}

fn full_name(id: &str, asset: Option<&str>) -> String {
    format!("{id}/{}", asset.unwrap_or_default())
}

impl Directory {
    /// Fails only if no row can be read.
    fn read(path: &Path) -> Result<Self, Failure> {
        let bytes = fs::read(path).map_err(|why| bad_directory(path, why))?;
        Self::parse(&bytes).map_err(|why| bad_directory(path, why))
    }

    fn parse(bytes: &[u8]) -> Result<Self, String> {
        let mut directory = Self::default();
        rows::read(bytes, |line, found| match found {
            Found::Row(row) => directory.add(line, row),
            Found::Garbled { cells, why } => {
                let flaw = directory.note(line, why);
                directory.spoilt_ids.extend(cells.into_iter().map(|it| (it.into(), flaw.clone())));
            }
        })?;
        Ok(directory)
    }

    fn note(&mut self, line: usize, why: impl std::fmt::Display) -> Flaw {
        let flaw = Flaw::from(format!("line {line} {why}"));
        self.flaws.push(flaw.clone());
        flaw
    }

    fn add(&mut self, line: usize, row: Row) {
        let (account, names) = (row.account.parse().ok().map(AccountId), row.names);
        let earlier = account.and_then(|it| self.rows.get(&it));
        if earlier.is_some_and(|(_, same)| *same == names) {
            return;
        }
        let full = full_name(&names.id, names.asset.as_deref());
        let cells = [Some(&names.id), names.asset.as_ref(), names.owner.as_ref()];
        let is_illegible = |it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER;
        let id_length = names.id.chars().count();
        let why = match (account, earlier) {
            (None, _) => "has no whole number under `account`".into(),
            _ if !(1..=Names::MAX_ID_CHARACTERS).contains(&id_length) || names.id.contains('/') => {
                "must have 1 to 34 characters under `id`, and no /".into()
            }
            _ if cells.into_iter().flatten().any(|it| it.contains(is_illegible)) => {
                "has a control character, or is not UTF-8".into()
            }
            (_, Some((first, _))) => format!("has the same `account` as line {first}"),
            _ if self.meanings.contains_key(&full) => {
                format!("has {:?} again, with the same `asset`", names.id)
            }
            (Some(account), None) => {
                self.meanings.insert(full, Meaning::Account(account));
                let bare = self.meanings.entry(names.id.clone());
                bare.and_modify(|it| *it = Meaning::Shared).or_insert(Meaning::Account(account));
                self.rows.insert(account, (line, names));
                return;
            }
        };
        let flaw = self.note(line, why);
        self.spoilt_accounts.extend(account.map(|it| (it, flaw.clone())));
        self.meanings.extend([full, names.id].map(|name| (name, Meaning::Spoilt(flaw.clone()))));
    }

    /// The account that `name` stands for.
    fn find(&self, name: &str) -> Result<AccountId, Refusal> {
        let id = name.split_once('/').map_or(name, |(id, _)| id);
        let why = match (self.spoilt_ids.get(id), self.meanings.get(name), self.flaws.first()) {
            (Some(flaw), ..) | (_, Some(Meaning::Spoilt(flaw)), _) => {
                return Err(Refusal::row(name, flaw));
            }
            (_, Some(Meaning::Account(account)), _) => {
                let flaw = self.spoilt_accounts.get(account);
                return flaw.map_or(Ok(*account), |flaw| Err(Refusal::row(name, flaw)));
            }
            (_, Some(Meaning::Shared), _) => "has several accounts; write it as ID/ASSET".into(),
            (_, None, _) if name.contains(char::REPLACEMENT_CHARACTER) => {
                "was not sent in UTF-8".into()
            }
            (_, None, None) if !name.is_ascii() => {
                "is not in the directory, unless its accents are composed in another way".into()
            }
            (_, None, None) => "is not in the directory".into(),
            (_, None, Some(flaw)) => format!("is not in the directory, whose {flaw}"),
        };
        Err(Refusal::for_now(format!("{name:?} {why}")))
    }

    /// The account that `name` stands for, if that holds what the row says. `asset_of` tells that.
    pub fn account_named(
        &self,
        name: &str,
        asset_of: impl FnOnce(AccountId) -> Result<(Asset, Vec<Asset>), Failure>,
    ) -> Result<AccountId, Failure> {
        let account = self.find(name).map_err(|Refusal { code, why, .. }| {
            Failure::new(if code == "bad_directory" { code } else { "unknown_name" }, why)
        })?;
        let (asset, all) = asset_of(account)?;
        self.names(account, &asset, &all).map_err(|why| Failure::new("bad_directory", why))?;
        Ok(account)
    }

    /// The `id` of an account's row, unless that row is in doubt.
    pub fn id_of(&self, account: AccountId) -> Option<&str> {
        let (_, names) = self.rows.get(&account)?;
        self.find(&full_name(&names.id, names.asset.as_deref())).is_ok().then_some(&names.id)
    }

    /// What the file at `path` calls `account`, which holds `asset`, one of the chain's `all`.
    pub fn names_in(
        path: &Path,
        account: AccountId,
        asset: &Asset,
        all: &[Asset],
    ) -> Result<Names, Failure> {
        Self::read(path)?.names(account, asset, all).map_err(|why| bad_directory(path, why))
    }

    fn names(&self, account: AccountId, asset: &Asset, all: &[Asset]) -> Result<Names, String> {
        let Some((line, names)) = self.rows.get(&account) else {
            let flaw = self.spoilt_accounts.get(&account).or(self.flaws.first());
            let flaw = flaw.map(|flaw| format!(", and {flaw}")).unwrap_or_default();
            return Err(format!("no row has account {account}{flaw}"));
        };
        let found = self.find(&full_name(&names.id, names.asset.as_deref()));
        found.map_err(|refusal| refusal.why)?;
        if let Some(label) = &names.asset {
            check_label(label, asset, all).map_err(|why| format!("line {line} {why}"))?;
        }
        Ok(names.clone())
    }
}

/// Why a line with a name cannot be translated.
#[derive(Debug)]
struct Refusal {
    code: &'static str,
    why: String,
    /// False if the line may be taken once the directory or the chain has changed.
    is_final: bool,
}

impl Refusal {
    fn row(name: &str, flaw: &str) -> Self {
        let why = format!("{name:?} cannot be used until the directory is mended: {flaw}");
        Self { code: "bad_directory", why, is_final: false }
    }

    fn for_now(why: String) -> Self {
        Self { is_final: false, ..why.into() }
    }
}

impl From<String> for Refusal {
    fn from(why: String) -> Self {
        Self { code: "malformed_transaction", why, is_final: true }
    }
}

#[cfg(test)]
mod tests;
