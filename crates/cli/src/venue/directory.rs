//! A venue's own names for accounts: IBANs, members' ids and ISINs. The chain never sees them.
//!
//! A cycle's file is translated into one with numbers, line for line, and then read as usual. So
//! both forms are the same cycle. An amount's decimals come from the chain and never from the
//! directory, where a slip would pay a hundred times too much.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use serde::Deserialize;
use serde_json::Value;
use tidewater_books::camt::Names;
use tidewater_client::Client;
use tidewater_types::{AccountId, Asset};

use super::assets::Assets;
use super::cycle_file::{bad_line, lines_of};
use super::unreadable;
use crate::output::Failure;

/// The keys of a transaction that hold an account, and those that hold an amount.
const ACCOUNT_KEYS: [&str; 3] = ["account", "from", "to"];
const AMOUNT_KEYS: [&str; 2] = ["amount", "keep"];
const AMBIGUOUS_KEEP: &str = "\"from\" is a number and \"to\" a name, so \"keep\" could be in smallest \
                              or in whole units; write both accounts as numbers, or \"from\" as a name";

#[derive(Deserialize)]
struct Row {
    account: String,
    id: String,
    asset: Option<String>,
    owner: Option<String>,
}

pub struct Directory {
    names: HashMap<AccountId, Names>,
    /// By `id/asset` and by `id`. An id that several accounts share has `None`.
    numbers: HashMap<String, Option<AccountId>>,
}

/// A directory for a program that runs for long. Parsing 333,000 rows takes about half a second, so
/// it does that again only when the file has changed.
pub struct KeptDirectory {
    path: PathBuf,
    last: Mutex<Option<(Version, Arc<Directory>)>>,
}

/// A file's inode, its length, and when it last changed.
type Version = (u64, u64, i64, i64);

impl KeptDirectory {
    pub fn open(path: &Path) -> Result<Self, Failure> {
        let kept = Self { path: path.into(), last: Mutex::default() };
        kept.current().map(|_| kept)
    }

    pub fn current(&self) -> Result<Arc<Directory>, Failure> {
        let file = self.path.metadata().map_err(|why| unreadable(&self.path, why))?;
        let version = (file.ino(), file.len(), file.ctime(), file.ctime_nsec());
        let mut last = self.last.lock().expect("no panic under the lock");
        match &*last {
            Some((known, directory)) if *known == version => Ok(directory.clone()),
            _ => Ok(last.insert((version, Directory::read(&self.path)?.into())).1.clone()),
        }
    }
}

impl Directory {
    pub fn read(path: &Path) -> Result<Self, Failure> {
        let bytes = fs::read(path).map_err(|why| unreadable(path, why))?;
        Self::parse(&bytes)
            .map_err(|why| Failure::new("bad_directory", format!("{}: {why}", path.display())))
    }

    fn parse(bytes: &[u8]) -> Result<Self, String> {
        let (text, _, is_garbled) = encoding_rs::UTF_8.decode(bytes);
        if is_garbled || text.contains('\0') {
            return Err("it is not UTF-8 text; save it as CSV in UTF-8".into());
        }
        let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
        if let Some(row) = row_with_stray_quote(&text, delimiter.into()) {
            return Err(format!("row {row} has a quote that takes in the next rows"));
        }
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .trim(csv::Trim::All)
            .flexible(true)
            .from_reader(text.as_bytes());
        let heading = reader.headers().map_err(|why| why.to_string())?;
        let heading = csv::StringRecord::from_iter(heading.iter().map(str::to_lowercase));
        if !["account", "id"].iter().all(|needed| heading.iter().any(|name| name == *needed)) {
            return Err("its first line must name the columns `account` and `id`".into());
        }
        let mut directory = Self { names: HashMap::new(), numbers: HashMap::new() };
        let mut records = reader.records();
        for number in 2.. {
            let start = records.reader().position().byte() as usize;
            let Some(record) = records.next() else { break };
            let record = record.map_err(|why| why.to_string())?;
            // Two stray quotes, such as ditto marks, make one valid row out of several.
            let lines =
                text[start..records.reader().position().byte() as usize].split(['\n', '\r']);
            // Two members' cells are mixed only if the break lies between two that are read.
            let is_read = |name: &str| ["account", "id", "asset", "owner"].contains(&name);
            let could_splice = record.iter().enumerate().any(|(at, cell)| {
                cell.contains(['\n', '\r'])
                    && heading.iter().take(at).any(is_read)
                    && heading.iter().skip(at).any(is_read)
            });
            let is_prose = |line: &str| {
                delimiter == b','
                    && !could_splice
                    && line.matches(", ").count() + 1 >= heading.len()
            };
            let is_row =
                |line: &&str| could_be_a_row(line, delimiter.into(), &heading) && !is_prose(line);
            if lines.filter(is_row).count() > 1 {
                return Err(format!("row {number} has a quote that takes in the next rows"));
            }
            if !record.as_slice().is_empty() {
                let (found, named) = (record.len(), heading.len());
                if found != named {
                    return Err(format!("row {number} has {found} cells, and the first {named}"));
                }
                let row = record.deserialize(Some(&heading)).map_err(|why| why.to_string())?;
                directory.add(row).map_err(|why| format!("row {number}: {why}"))?;
            }
        }
        Ok(directory)
    }

    fn add(&mut self, Row { account, id, asset, owner }: Row) -> Result<(), String> {
        let account = AccountId(account.parse().or(Err("`account` must be a whole number"))?);
        if !(1..=Names::MAX_ID_CHARACTERS).contains(&id.chars().count()) || id.contains('/') {
            return Err("`id` must have 1 to 34 characters, and no /".into());
        }
        if [&id].into_iter().chain(&asset).chain(&owner).any(|it| it.contains(char::is_control)) {
            return Err("a cell has a line break or another control character".into());
        }
        let full = format!("{id}/{}", asset.as_deref().unwrap_or_default());
        if self.numbers.insert(full, Some(account)).is_some() {
            return Err(format!("{id:?} comes twice with the same `asset`"));
        }
        self.numbers.entry(id.clone()).and_modify(|shared| *shared = None).or_insert(Some(account));
        match self.names.insert(account, Names { id, asset, owner }) {
            Some(_) => Err(format!("account {account} comes twice")),
            None => Ok(()),
        }
    }

    pub fn names(&self, account: AccountId) -> Option<&Names> {
        self.names.get(&account)
    }

    /// The cycle's file `bytes`, with numbers for its names and smallest units for their amounts.
    pub async fn translate(
        &self,
        client: &Client,
        bytes: &[u8],
        name: &str,
    ) -> Result<Vec<u8>, Failure> {
        let (text, ..) = encoding_rs::UTF_8.decode(bytes);
        let (mut assets, mut unknown) = (Assets::new(client.chain()), BTreeSet::new());
        let translated =
            self.translate_lines(&text, name, |account, amount| match assets.of(account) {
                Some(asset) => in_smallest_units(asset, amount),
                None => {
                    unknown.insert(account);
                    Ok(())
                }
            })?;
        if unknown.is_empty() {
            return Ok(translated);
        }
        assets.learn_all(client, &unknown).await?;
        self.translate_lines(&text, name, |account, amount| {
            let missing = || match client.confined_to() {
                None => format!("the directory's account {account} has not been opened"),
                Some(_) => format!(
                    "a private chain does not prove the decimals of account {account}, which you \
                     do not keep; write its number, and the amount in smallest units"
                ),
            };
            in_smallest_units(assets.of(account).ok_or_else(missing)?, amount)
        })
    }

    /// A line with no name stays as it is, so that its faults are explained as usual.
    fn translate_lines(
        &self,
        text: &str,
        name: &str,
        mut convert: impl FnMut(AccountId, &mut Value) -> Result<(), String>,
    ) -> Result<Vec<u8>, Failure> {
        let mut out = Vec::with_capacity(text.len());
        for line in lines_of(text, name) {
            let (number, line) = line?;
            let mut json = serde_json::from_str(line).unwrap_or_default();
            let has_repeated_key = count_colons(&json) < line.matches(':').count();
            match self.replace_names(&mut json, &mut convert) {
                Err(why) => return Err(bad_line(number, name, why)),
                Ok(true) if has_repeated_key => {
                    return Err(bad_line(number, name, "a key is given twice"));
                }
                Ok(true) => serde_json::to_writer(&mut out, &json).expect("it was JSON"),
                Ok(false) => out.extend_from_slice(line.as_bytes()),
            }
            out.push(b'\n');
        }
        Ok(out)
    }

    /// Says whether the transaction had any name.
    fn replace_names(
        &self,
        transaction: &mut Value,
        convert: &mut impl FnMut(AccountId, &mut Value) -> Result<(), String>,
    ) -> Result<bool, String> {
        let mut has_names = false;
        for (kind, body) in transaction.as_object_mut().into_iter().flatten() {
            match body {
                Value::Array(trades) if kind == "net" => {
                    for trade in trades {
                        has_names |= self.replace_names(trade, convert)?;
                    }
                }
                Value::Array(postings) => {
                    for posting in postings.iter_mut().filter_map(Value::as_array_mut) {
                        if let [account, amount] = &mut posting[..]
                            && let Some(number) = self.replace_name(account)?
                        {
                            has_names = true;
                            convert(number, amount)?;
                        }
                    }
                }
                Value::Object(fields) => {
                    let is_from_numbered = fields.get("from").is_some_and(Value::is_number);
                    let mut named = None;
                    for key in
                        ACCOUNT_KEYS.into_iter().filter(|&key| (&**kind, key) != ("restrict", "to"))
                    {
                        named = fields
                            .get_mut(key)
                            .map_or(Ok(None), |it| self.replace_name(it))?
                            .or(named);
                    }
                    let Some(number) = named else { continue };
                    has_names = true;
                    let is_zero = |it: &Value| it.as_str().is_some_and(|it| it.parse() == Ok(0.0));
                    if is_from_numbered && fields.get("keep").is_some_and(|it| !is_zero(it)) {
                        return Err(AMBIGUOUS_KEEP.into());
                    }
                    for key in AMOUNT_KEYS {
                        fields.get_mut(key).map_or(Ok(()), |amount| convert(number, amount))?;
                    }
                }
                _ => {}
            }
        }
        Ok(has_names)
    }

    fn replace_name(&self, account: &mut Value) -> Result<Option<AccountId>, String> {
        let Some(name) = account.as_str() else { return Ok(None) };
        let found =
            self.numbers.get(name).ok_or_else(|| format!("{name:?} is not in the directory"))?;
        let number =
            found.ok_or_else(|| format!("{name:?} has several accounts; write it as ID/ASSET"))?;
        *account = number.0.into();
        Ok(Some(number))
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

/// Whether a line has a cell for each column and a number under `account`, if a quote that does not
/// enclose a cell is taken for text.
fn could_be_a_row(line: &str, delimiter: char, heading: &csv::StringRecord) -> bool {
    let (mut rest, mut cells) = (Some(line), Vec::new());
    while let Some(text) = rest {
        let quoted = text.strip_prefix('"').and_then(|quoted| quoted.split_once('"'));
        let quoted = quoted.filter(|(_, after)| after.is_empty() || after.starts_with(delimiter));
        let (cell, after) =
            quoted.unwrap_or(text.split_at(text.find(delimiter).unwrap_or(text.len())));
        cells.push(cell.trim());
        rest = after.strip_prefix(delimiter);
    }
    cells.len() == heading.len()
        && heading.iter().zip(cells).all(|it| it.0 != "account" || it.1.parse::<u32>().is_ok())
}

/// The first row with a quoted cell of several lines that is not closed where a cell can end. The
/// `csv` crate accepts that, and would join rows in silence.
fn row_with_stray_quote(mut rest: &str, delimiter: char) -> Option<usize> {
    let (ends, mut row) = ([delimiter, '\n', '\r'], 1);
    loop {
        let mut has_lines = false;
        // A doubled quote closes the cell, and opens it again.
        while let Some(quoted) = rest.strip_prefix('"') {
            let Some((text, after)) = quoted.split_once('"') else {
                return (has_lines || quoted.trim_end().contains(['\n', '\r'])).then_some(row);
            };
            (has_lines, rest) = (has_lines || text.contains(['\n', '\r']), after);
        }
        let (loose, after) = rest.split_at(rest.find(ends).unwrap_or(rest.len()));
        if has_lines && !loose.trim().is_empty() {
            return Some(row);
        }
        row += usize::from(!after.starts_with(delimiter) && !after.starts_with("\r\n"));
        rest = after.get(1..)?;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const FILE: &str = "account,id,asset,owner\n0,DE89,,Åsa\n1,M1,USD,\n2,M1,GB00B24FF097,\n";

    /// Account 2 has no decimals, and the others two.
    fn translate(line: &str) -> Result<Value, String> {
        let convert = |account: AccountId, amount: &mut Value| {
            let decimals = if account.0 == 2 { 0 } else { 2 };
            in_smallest_units(&Asset { decimals, .."X".into() }, amount)
        };
        let text = Directory::parse(FILE.as_bytes())?.translate_lines(line, "it", convert);
        Ok(serde_json::from_slice(&text.map_err(|why| why.message)?).unwrap())
    }

    #[test]
    fn a_stray_quote_hides_no_row_though_a_note_may_have_several_lines() {
        let parse = |note| format!("account,id,asset,note\n1,M1,USD,{note}\n2,M1,EUR,\n");
        let parse = |note| Directory::parse(parse(note).as_bytes()).map(|it| it.names.len());
        assert_eq!(parse("\"Quay 1,\n2, Dock Road, \"\"Leith\"\", Scotland\""), Ok(2));
        assert!(Directory::parse(b"account,id,note\n1,A,\"A SA\n12, rue Neuve, Paris\"").is_ok());
        assert!(Directory::parse(b"account,note,id\n1,\", A\n2, 12\", B").is_err());
        assert!(parse("\"main").unwrap_err().contains("row 2 has a quote"));
        assert!(Directory::parse(b"address,id,account\n\"Dock Road\nLeith\",A,0").is_ok());
        assert!(Directory::parse(b"account,id,\"note\n0,A,\n1,B,\"b\"\n2,C,").is_err());
        for end in ["\n", "\r\n", "\r"] {
            for rows in [
                &["account,note,id", "1,\",ALICE", "", "2,\",BOB"][..],
                &["id,note,account", "ALICE,\"since 2019,1", "BOB,12\",2"],
                &["account,id,note", "1,ALICE,\"", "2,BOB,\""],
                &["account;id;note;to", "1;A;\";a, b, c, d", "2;B;\";e"],
                &["account, id, note, asset", "1, A,\", USD", "2, A, 12\", EUR"],
                &["account, id, note, owner", "1, A,\", Al", "2, B, 12\", Bob"],
                &["note,account,id", "\",1,ALICE", "\",2,BOB"],
                &["account,note,id,owner", "1,\",ALICE,Al", "2,\",BOB,\"Bob, Ltd\""],
            ] {
                let refusal = Directory::parse(rows.join(end).as_bytes()).err();
                assert!(refusal.is_some_and(|it| it.contains("row 2 has a quote")), "{rows:?}");
            }
            let spliced = ["account,note,id", "1,\"since 2019,ALICE", "2,\"since 2021\",BOB", ""];
            let refusal = Directory::parse(spliced.join(end).as_bytes()).err().unwrap();
            assert!(refusal.contains("row 2 has a quote"), "{refusal}");
        }
    }

    #[test]
    fn names_become_numbers_and_only_their_amounts_are_in_whole_units() {
        for (named, numbered) in [
            (
                json!({"settle": [["DE89", "-98.5"], ["M1/USD", "98"], [7, "50"], ["M1/GB00B24FF097", "3"]], "ref": "a:b"}),
                json!({"settle": [[0, -9850], [1, 9800], [7, "50"], [2, 3]], "ref": "a:b"}),
            ),
            (
                json!({"sweep": {"from": "DE89", "to": 7, "keep": "0.05"}}),
                json!({"sweep": {"from": 0, "to": 7, "keep": 5}}),
            ),
            (
                json!({"restrict": {"account": "DE89", "to": "all"}}),
                json!({"restrict": {"account": 0, "to": "all"}}),
            ),
        ] {
            assert_eq!(translate(&named.to_string()), Ok(numbered));
        }
    }

    #[test]
    fn an_amount_or_a_name_that_could_be_misread_is_refused() {
        let texts = [
            "1.005",
            "1.000",
            "1,50",
            "1e3",
            "+1",
            "",
            "-",
            ".5",
            "5.",
            "1.-5",
            "92233720368547758.08",
        ];
        for amount in texts.map(Value::from).into_iter().chain([json!(98), json!(98.5)]) {
            let refusal = translate(&json!({"settle": [["DE89", amount]]}).to_string());
            assert!(refusal.unwrap_err().contains("at most 2 decimals"), "{amount}");
        }
        for (line, why) in [
            (r#"{"settle": [["M1", "1"]]}"#, "several accounts"),
            (r#"{"settle": [["M2", "1"]]}"#, "not in the directory"),
            (r#"{"settle": [[5, 1]], "settle": [["DE89", "1"]]}"#, "given twice"),
            (r#"{"sweep": {"from": 7, "keep": "500", "to": "DE89"}}"#, "smallest or in whole"),
        ] {
            assert!(translate(line).unwrap_err().contains(why), "{line}");
        }
    }

    #[test]
    fn a_directory_reads_alike_however_it_was_saved_or_says_what_is_wrong() {
        let (clean, marked) =
            (Directory::parse(FILE.as_bytes()).unwrap(), format!("\u{feff}{FILE}"));
        let saved: [Vec<u8>; 4] = [
            marked.replace('\n', "\r\n").replace(',', ";").into(),
            marked.replace(',', "\t").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            FILE.replace("account,id", "Account, ID ").into(),
            format!("{FILE},,,\n  \n\n").into(),
        ];
        for bytes in saved {
            assert_eq!(Directory::parse(&bytes).unwrap().names, clean.names);
        }
        let more = |row: &[u8]| Directory::parse(&[FILE.as_bytes(), row].concat()).err().unwrap();
        assert_eq!(more(b"2,M3,,"), "row 5: account 2 comes twice");
        assert!(more(b"3,M1,USD,").contains("comes twice") && more(b"3,\xc5,,").contains("UTF-8"));
    }
}
