//! Translates a cycle's file into one with numbers, line for line, which is then read as usual. So
//! both forms are the same cycle.
//!
//! An account's asset and decimals come from the chain and never from the directory, where a slip
//! would pay the wrong currency, or a hundred times too much. They never change within an epoch, so
//! each is asked for once.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde_json::Value;
use tidewater_types::{AccountId, Asset};

use super::labels::{Objections, check_label, is_isin};
use super::{Directory, Refusal};
use crate::output::Failure;
use crate::venue::assets::Assets;
use crate::venue::cycle_file::{bad_line, lines_of, parse};

/// The keys of a transaction that hold an account, and those that hold an amount.
const ACCOUNT_KEYS: [&str; 3] = ["account", "from", "to"];
const AMOUNT_KEYS: [&str; 2] = ["amount", "keep"];
const AMBIGUOUS_KEEP: &str = "\"from\" is a number and \"to\" a name, so \"keep\" could be in smallest \
                              or in whole units; write both accounts as numbers, or \"from\" as a name";

/// A directory, and what the chain has proved of its accounts.
pub(super) struct Known {
    pub directory: Result<Arc<Directory>, Failure>,
    pub assets: Arc<Assets>,
    /// Whether the assets of [`Directory::witnesses`] have been asked for.
    pub has_witnesses: bool,
    objections: Objections,
}

/// What a translation needs to have proved.
#[derive(Default)]
pub(super) struct Wanted {
    pub accounts: BTreeSet<AccountId>,
    pub witnesses: bool,
}

impl Wanted {
    pub(super) fn is_empty(&self) -> bool {
        self.accounts.is_empty() && !self.witnesses
    }
}

/// One pass over a file.
pub(super) struct Pass<'a> {
    pub known: &'a Known,
    /// True for a venue of a private chain, to which others' accounts are not proved.
    pub is_confined: bool,
    /// The first pass notes here what it lacks. The second refuses it.
    pub wanted: Option<Wanted>,
}

/// A name on a line, and its account.
type Named = (String, AccountId);

impl Known {
    pub(super) fn new(directory: Result<Arc<Directory>, Failure>, assets: Arc<Assets>) -> Self {
        let objections = directory.as_ref().map(|it| it.objections(&assets)).unwrap_or_default();
        Self { directory, assets, has_witnesses: false, objections }
    }

    pub(super) fn flaws(&self) -> impl Iterator<Item = &str> {
        let own = self.directory.iter().flat_map(|it| &it.flaws).map(|it| &**it);
        own.chain(self.objections.flaws.iter().map(String::as_str))
    }
}

impl Pass<'_> {
    /// A line with no name stays as it is, so that its faults are explained as usual.
    pub(super) fn translate_lines(&mut self, text: &str, name: &str) -> Result<Vec<u8>, Failure> {
        let mut out = Vec::with_capacity(text.len());
        for line in lines_of(text, name) {
            let (number, line) = line?;
            let mut json = serde_json::from_str(line).unwrap_or_default();
            let has_repeated_key = count_colons(&json) < line.matches(':').count();
            match self.replace_names(&mut json) {
                Err(Refusal { code, why, is_final }) => {
                    let failure = Failure { code, ..bad_line(number, name, why) };
                    return Err(if is_final { failure } else { failure.not_final() });
                }
                Ok(true) if has_repeated_key => {
                    return Err(bad_line(number, name, "a key is given twice"));
                }
                Ok(true) => {
                    let line = json.to_string();
                    if self.wanted.as_ref().is_none_or(Wanted::is_empty) {
                        // A wrong row may be the cause, as when it gives a line one account twice.
                        parse(&line).map_err(|why| bad_line(number, name, why).not_final())?;
                    }
                    out.extend_from_slice(line.as_bytes());
                }
                Ok(false) => out.extend_from_slice(line.as_bytes()),
            }
            out.push(b'\n');
        }
        Ok(out)
    }

    /// Says whether the transaction had any name.
    fn replace_names(&mut self, transaction: &mut Value) -> Result<bool, Refusal> {
        let mut has_names = false;
        for (kind, body) in transaction.as_object_mut().into_iter().flatten() {
            match body {
                Value::Array(trades) if kind == "net" => {
                    for trade in trades {
                        has_names |= self.replace_names(trade)?;
                    }
                }
                Value::Array(postings) => {
                    for posting in postings.iter_mut().filter_map(Value::as_array_mut) {
                        if let [account, amount] = &mut posting[..]
                            && let Some(named) = self.replace_name(account)?
                        {
                            has_names = true;
                            self.convert(&[named], &mut [amount])?;
                        }
                    }
                }
                Value::Object(fields) => {
                    let is_from_numbered = fields.get("from").is_some_and(Value::is_number);
                    let (mut named, mut amounts) = (Vec::new(), Vec::new());
                    let is_zero = |it: &Value| it.as_str().is_some_and(|it| it.parse() == Ok(0.0));
                    let keeps_some = fields.get("keep").is_some_and(|it| !is_zero(it));
                    for (key, value) in fields {
                        let key = key.as_str();
                        if AMOUNT_KEYS.contains(&key) {
                            amounts.push(value);
                        } else if ACCOUNT_KEYS.contains(&key)
                            && (&**kind, key) != ("restrict", "to")
                        {
                            named.extend(self.replace_name(value)?);
                        }
                    }
                    if named.is_empty() {
                        continue;
                    }
                    if is_from_numbered && keeps_some {
                        return Err(AMBIGUOUS_KEEP.to_owned().into());
                    }
                    has_names = true;
                    self.convert(&named, &mut amounts)?;
                }
                _ => {}
            }
        }
        Ok(has_names)
    }

    fn replace_name(&self, account: &mut Value) -> Result<Option<Named>, Refusal> {
        let Value::String(name) = account else { return Ok(None) };
        let directory = self.known.directory.as_ref();
        let number = directory.map_err(|it| Refusal::row(name, &it.message))?.find(name)?;
        let name = std::mem::take(name);
        *account = number.0.into();
        Ok(Some((name, number)))
    }

    /// Holds the names of one posting or one transaction against the chain, and puts the amounts
    /// beside them in smallest units.
    fn convert(&mut self, named: &[Named], amounts: &mut [&mut Value]) -> Result<(), Refusal> {
        let Known { directory, assets, has_witnesses, objections, .. } = self.known;
        let directory = directory.as_ref().expect("the names were found in it");
        // A `sweep` or a `funder` fails unless both of its accounts hold one asset.
        let partners = named.iter().find_map(|&(_, account)| assets.of(account));
        for (name, account) in named {
            let (line, names) = &directory.rows[account];
            if amounts.is_empty() && names.asset.is_none() {
                continue;
            }
            let Some(asset) = assets.of(*account).or(partners.filter(|_| self.is_confined)) else {
                self.lacks(*account, !amounts.is_empty())?;
                continue;
            };
            let Some(label) = &names.asset else { continue };
            check_label(label, asset, assets.all())
                .map_err(|why| Refusal::row(name, &format!("line {line} {why}")))?;
            if let Some(flaw) = objections.disputed.get(label) {
                return Err(Refusal::row(name, flaw));
            }
            if let Some(wanted) = &mut self.wanted {
                wanted.witnesses |= !has_witnesses && *label != asset.name && is_isin(label);
            }
        }
        for (amount, asset) in amounts.iter_mut().zip(partners.iter().cycle()) {
            // The directory may have named an account of the wrong asset, with other decimals.
            let is_number = amount.as_str().is_some_and(|text| text.parse::<f64>().is_ok());
            in_smallest_units(asset, amount).map_err(if is_number {
                Refusal::for_now
            } else {
                Refusal::from
            })?;
        }
        Ok(())
    }

    fn lacks(&mut self, account: AccountId, has_amount: bool) -> Result<(), Refusal> {
        let why = match &mut self.wanted {
            Some(wanted) => {
                wanted.accounts.insert(account);
                // Its row may turn out to have an ISIN, and there is no third pass.
                let names = self.known.directory.as_ref().ok().map(|it| &it.rows[&account].1);
                let label = names.and_then(|it| it.asset.as_deref());
                wanted.witnesses |= !self.known.has_witnesses && label.is_some_and(is_isin);
                return Ok(());
            }
            None if !self.is_confined => {
                format!("the directory's account {account} has not been opened")
            }
            // It moves nothing, as when a pledgee releases another's account.
            None if !has_amount => return Ok(()),
            None => format!(
                "a private chain does not prove the asset of account {account}, which you do not \
                 keep; write its number, and the amount in smallest units"
            ),
        };
        Err(Refusal::for_now(why))
    }
}

/// A `Value` keeps only the last of two equal keys, and then has fewer colons than its text.
fn count_colons(json: &Value) -> usize {
    match json {
        Value::String(text) => text.matches(':').count(),
        Value::Array(items) => items.iter().map(count_colons).sum(),
        Value::Object(fields) => fields.len() + fields.values().map(count_colons).sum::<usize>(),
        _ => 0,
    }
}

/// Turns `"-98.50"` into `-9850`. A bare number is refused, since elsewhere that is in smallest units.
fn in_smallest_units(asset: &Asset, amount: &mut Value) -> Result<(), String> {
    let decimals = usize::from(asset.decimals);
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let units = amount.as_str().and_then(|text| {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        // More decimals are refused even if they are zeros: "1.000" may mean a thousand.
        let is_exact = fraction.len() <= decimals && (is_digits(fraction) || whole == text);
        let is_plain = is_digits(whole.strip_prefix('-').unwrap_or(whole));
        format!("{whole}{fraction:0<decimals$}")
            .parse::<i64>()
            .ok()
            .filter(|_| is_exact && is_plain)
    });
    let units = units.ok_or_else(|| {
        let (name, example) = (asset.shown_name(), asset.decimal(-9850));
        format!(
            "beside a name, {amount} must be an amount of {name} in quotes, with at most {decimals} \
             decimals and no commas, such as \"{example}\""
        )
    })?;
    *amount = units.into();
    Ok(())
}
