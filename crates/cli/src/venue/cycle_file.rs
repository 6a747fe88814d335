//! Reading a cycle's file, and saying what is wrong with a line that is not a transaction.
//!
//! Only [`Instruction`] decides what is accepted. The rest of this module runs after it has refused
//! a line, to find words for a person who has never seen our types.

use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;
use std::{fmt, fs, io, iter};

use serde::Deserialize;
use serde_json::{Map, Value};
use tidewater_client::{Cycle, Error};
use tidewater_types::protocol::CYCLE_NONCES;
use tidewater_types::{
    AssetKind, Instruction, OwnAsset, Reference, Restriction, Transaction, amount,
};

use super::desk::Signer;
use super::directory::Translator;
use crate::files::unreadable;
use crate::output::Failure;

/// What a field of a transaction holds.
#[derive(Clone, Copy)]
enum Holds {
    Account,
    AccountOrNull,
    Number,
    Amount,
    Flag,
    Restriction,
    Name,
    Decimals,
    Kind,
}

/// Each kind of transaction but `settle`, with its fields. A `room` has only one of its amounts.
const KINDS: [(&str, &[(&str, Holds)]); 15] = [
    ("sweep", &[("from", Holds::Account), ("to", Holds::Account), ("keep", Holds::Amount)]),
    ("open", &[("asset", Holds::Number)]),
    ("mandate", &[("account", Holds::Account), ("venue", Holds::Number), ("allow", Holds::Flag)]),
    ("funder", &[("account", Holds::Account), ("from", Holds::AccountOrNull)]),
    ("noop", &[]),
    ("cap", &[("account", Holds::Account), ("venue", Holds::Number)]),
    ("room", &[("meter", Holds::Account), ("set", Holds::Amount), ("add", Holds::Amount)]),
    ("restrict", &[("account", Holds::Account), ("to", Holds::Restriction)]),
    ("issue", &[("account", Holds::Account), ("amount", Holds::Amount)]),
    ("redeem", &[("account", Holds::Account), ("amount", Holds::Amount)]),
    ("halt", &[("asset", Holds::Number)]),
    ("resume", &[("asset", Holds::Number)]),
    ("freeze", &[("account", Holds::Account)]),
    ("unfreeze", &[("account", Holds::Account)]),
    ("list", &[("name", Holds::Name), ("decimals", Holds::Decimals), ("kind", Holds::Kind)]),
];
/// Far more than the largest `net` takes. To explain or translate a line takes 30 times its size.
const MAX_LINE_BYTES: usize = 8 << 20;
const EXAMPLE: &str = r#"{"settle": [[12, -500], [0, 500]], "ref": "T-1"}"#;

/// The transactions of a file, of which there is one at least.
pub struct CycleFile {
    pub transactions: Vec<Instruction>,
    /// The line of each, counted from 1.
    pub lines: Vec<usize>,
}

impl CycleFile {
    /// Reads a file, or standard input for `-`. It may use the names of a `directory`.
    pub fn read(
        path: &Path,
        directory: Option<&Path>,
        signer: &Signer<'_>,
    ) -> Result<Self, Failure> {
        let mut bytes = Vec::new();
        let (read, name) = match path == "-" {
            true => (io::stdin().read_to_end(&mut bytes), Path::new("standard input")),
            false => (fs::File::open(path).and_then(|mut it| it.read_to_end(&mut bytes)), path),
        };
        read.map_err(|why| unreadable(name, why))?;
        let name = name.display().to_string();
        if let Some(path) = directory {
            let translator =
                Translator::new(path, |why| _ = writeln!(io::stderr(), "warning: {why}"));
            // A command keeps nothing for a repeat, so only each read's own limit may end this.
            let (file, patience) = ((bytes.into(), &*name), Duration::MAX);
            bytes = signer.connect(async |it| translator.translate(&it, file, patience).await)?;
        }
        Self::parse(&bytes, &name)
    }

    /// Takes one transaction a line, in UTF-8, or in UTF-16 with a byte order mark. Blank lines are
    /// skipped, and counted.
    pub fn parse(bytes: &[u8], name: &str) -> Result<Self, Failure> {
        let (text, ..) = encoding_rs::UTF_8.decode(bytes);
        let (mut transactions, mut lines) = (Vec::new(), Vec::new());
        for line in lines_of(&text, name) {
            let (number, line) = line?;
            if !line.is_empty() {
                if lines.len() as u64 == CYCLE_NONCES {
                    let message = format!(
                        "{name} has more than the {CYCLE_NONCES} transactions that a cycle can \
                         have; split it among several ids"
                    );
                    return Err(Failure::new("bad_cycle", message));
                }
                transactions.push(parse(line).map_err(|why| bad_line(number, name, why))?);
                lines.push(number);
            }
        }
        if transactions.is_empty() {
            let message = format!(
                "{name} has no transactions, as when an export has failed; a cycle with \
                 nothing to pay is {{\"noop\": {{}}}}"
            );
            return Err(Failure::new("empty_cycle", message));
        }
        Ok(Self { transactions, lines })
    }

    /// The line of each transaction. One that is a `net` has its line once for each trade.
    pub fn item_lines(&self) -> Vec<usize> {
        let repeat = |(one, &line): (&Instruction, _)| match &one.transaction {
            Transaction::Net(net) => iter::repeat_n(line, net.trade_count()),
            _ => iter::repeat_n(line, 1),
        };
        self.transactions.iter().zip(&self.lines).flat_map(repeat).collect()
    }

    /// The cycle that runs its lines one by one, or that nets them.
    pub fn into_cycle(self, is_netted: bool) -> Result<Cycle, Failure> {
        let is_idle = matches!(
            self.transactions[..],
            [Instruction { transaction: Transaction::Noop {}, .. }]
        );
        if !is_netted || is_idle {
            return Ok(Cycle::new(self.transactions));
        }
        Cycle::netting(&self.transactions).map_err(|error| match error {
            Error::Malformed(index, why) => {
                let message = format!("line {}: {why}", self.lines[index]);
                Failure::new(error.code(), message)
            }
            other => other.into(),
        })
    }
}

/// Each line with its number, counted from 1 as `sed` counts. Only a file with no LF counts its CRs.
pub(super) fn lines_of<'a>(
    text: &'a str,
    name: &str,
) -> impl Iterator<Item = Result<(usize, &'a str), Failure>> {
    let lines = text.split_terminator(if text.trim_end().contains('\n') { '\n' } else { '\r' });
    // Files that have been joined keep a byte order mark each.
    let lines = lines.map(|line| line.trim_start_matches('\u{feff}').trim_end());
    (1..).zip(lines).map(move |(number, line)| {
        if line.len() <= MAX_LINE_BYTES {
            return Ok((number, line));
        }
        let why = format!(
            "it is over {} MiB; write one transaction a line, and not a JSON array",
            MAX_LINE_BYTES >> 20
        );
        Err(bad_line(number, name, why))
    })
}

pub(super) fn bad_line(number: usize, name: &str, why: impl fmt::Display) -> Failure {
    Failure::new(
        "malformed_transaction",
        format!("line {number} of {name}: {:.1024}", why.to_string()),
    )
}

pub(super) fn parse(line: &str) -> Result<Instruction, String> {
    let refusal = match serde_json::from_str::<Instruction>(line) {
        Ok(one) => return one.check().map(|()| one).map_err(|why| why.to_string()),
        Err(refusal) => refusal,
    };
    if line.contains(['\0', char::REPLACEMENT_CHARACTER]) {
        return Err("it is not UTF-8 text; save the file as UTF-8".into());
    }
    let json = serde_json::from_str(line).map_err(|why| why_not_json(line, &why))?;
    check_line(&json)?;
    // A `Value` hides a repeated key, and no other fault.
    Err(format!("the key that ends at column {} is given twice", refusal.column()))
}

fn why_not_json(line: &str, why: &serde_json::Error) -> String {
    let stray = line.get(why.column().saturating_sub(1)..).and_then(|rest| rest.chars().next());
    if why.is_eof() {
        "it ends too soon: a transaction must be whole on one line".into()
    } else if line.trim_start().contains('\r') {
        "it has a CR in it, and other lines end in LF; save the file with one kind of line end"
            .into()
    } else if line.starts_with("\"{") {
        "it is in quotes, as a spreadsheet saves a cell; copy the cells into a plain text file"
            .into()
    } else if !line.trim_start().starts_with(['{', '[']) {
        format!(
            "it is not JSON; a cycle has no heading, and each line is an object, such as {EXAMPLE}"
        )
    } else if let Some(stray) = stray.filter(|stray| !stray.is_ascii()) {
        let (column, code) = (why.column(), u32::from(stray));
        format!("column {column} has U+{code:04X}; type plain quotes, spaces and minus signs")
    } else {
        format!("it is not JSON from column {} on", why.column())
    }
}

fn check_line(json: &Value) -> Result<(), String> {
    let keys = json.as_object().ok_or(format!("a line must be an object, such as {EXAMPLE}"))?;
    if let Some(reference) = keys.get("ref") {
        let text = reference.as_str().ok_or("\"ref\" must be text, in quotes")?;
        Reference::new(text).map_err(|why| why.to_string())?;
    }
    let kinds = keys.iter().filter(|(key, _)| *key != "ref").collect::<Vec<_>>();
    for &(kind, body) in &kinds {
        match KINDS.iter().find(|(name, _)| name == kind) {
            Some((_, fields)) => check_fields(kind, fields, body)?,
            None if kind == "settle" => check_postings(body)?,
            None if kind == "net" => check_trades(body)?,
            None => {
                let known = KINDS.map(|(name, _)| name).join(", ");
                return Err(format!("{kind:?} is not \"ref\", nor one of settle, {known}"));
            }
        }
    }
    match kinds.len() {
        1 => Ok(()),
        count => Err(format!("it has {count} transactions, and must have one, such as {EXAMPLE}")),
    }
}

fn check_trades(body: &Value) -> Result<(), String> {
    let trades =
        body.as_array().ok_or(format!("a net takes a list of trades, such as {EXAMPLE}"))?;
    trades.iter().enumerate().try_for_each(|(index, trade)| {
        let is_settle = || trade.get("settle").map(drop).ok_or("it must be a settle".into());
        check_line(trade).and_then(|()| is_settle()).map_err(|why| format!("trade {index}: {why}"))
    })
}

fn check_postings(body: &Value) -> Result<(), String> {
    let postings = body.as_array().ok_or("a settle takes a list of [account, amount] pairs")?;
    for (number, posting) in (1..).zip(postings) {
        let Some([account, delta]) = posting.as_array().map(Vec::as_slice) else {
            return Err(format!("posting {number} must be a pair, [account, amount]"));
        };
        Holds::Account.check(&format!("the account of posting {number}"), account)?;
        Holds::Amount.check(&format!("the amount of posting {number}"), delta)?;
    }
    Ok(())
}

fn check_fields(kind: &str, fields: &[(&str, Holds)], body: &Value) -> Result<(), String> {
    let names: Vec<_> = fields.iter().map(|(name, _)| format!("{name:?}: ...")).collect();
    let form = format!("{{{}}}", names.join(", ")).replace(", \"add\"", " or \"add\"");
    let given: &Map<_, _> = body.as_object().ok_or(format!("{kind:?} takes {form}"))?;
    for (name, value) in given {
        let field = fields.iter().find(|(known, _)| known == name);
        let (_, holds) = field.ok_or(format!("{kind:?} has no {name:?}: it takes {form}"))?;
        holds.check(&format!("{name:?}"), value)?;
    }
    let is_needed = |name: &&str| !matches!(*name, "set" | "add");
    let mut needed = fields.iter().map(|&(name, _)| name).filter(is_needed);
    if let Some(name) = needed.find(|&name| !given.contains_key(name)) {
        return Err(format!("{kind:?} lacks {name:?}: it takes {form}"));
    }
    if kind == "room" && given.contains_key("set") == given.contains_key("add") {
        return Err("\"room\" takes exactly one of \"set\" and \"add\"".into());
    }
    Ok(())
}

impl Holds {
    fn check(self, what: &str, value: &Value) -> Result<(), String> {
        let up_to = |most: u32| value.as_u64().is_some_and(|number| number <= most.into());
        let (holds, expected) = match self {
            Self::Account => {
                (up_to(u32::MAX), "a whole number from 0 to 4294967295, or a name from --directory")
            }
            Self::AccountOrNull => {
                (value.is_null() || up_to(u32::MAX), "an account's number, or null for none")
            }
            Self::Number => (up_to(u16::MAX.into()), "a whole number from 0 to 65535"),
            Self::Amount => (
                amount::deserialize::<_, i64>(value).is_ok(),
                "a whole number of the asset's smallest unit, below 2^63 in size, with no point, \
                 exponent or plus sign",
            ),
            Self::Name => (
                value.as_str().is_some_and(|it| OwnAsset::new(it, 0, AssetKind::Security).is_ok()),
                "1 to 64 printable ASCII characters, in quotes",
            ),
            Self::Decimals => (up_to(18), "a whole number from 0 to 18"),
            Self::Kind => (AssetKind::deserialize(value).is_ok(), r#""currency" or "security""#),
            Self::Flag => (value.is_boolean(), "true or false"),
            Self::Restriction => (
                Restriction::deserialize(value).is_ok(),
                r#""none", "debits" or "all", or {"pledged": {"venue": 3, "until": ms since 1970}}"#,
            ),
        };
        if holds { Ok(()) } else { Err(format!("{what} must be {expected}")) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each line, and how its explanation begins.
    const REFUSED: &str = r#"
{“noop”: {}}                                    => column 2 has U+201C
{"settle": [[0, −1], [1, 1]]}                   => column 17 has U+2212
"{""noop"": {}}"                                => it is in quotes, as a spreadsheet
from;to;amount                                  => it is not JSON; a cycle has no heading
{"settle": [[0, -1], [1, 1]]                    => it ends too soon
{"settle": [[0, -1], [1, 1]]},                  => it is not JSON from column 30 on
[[0, -1], [1, 1]]                               => a line must be an object
{"ref": "a"}                                    => it has 0 transactions
{"noop": {}, "open": {"asset": 0}}              => it has 2 transactions
{"pay": [[0, -1], [1, 1]]}                      => "pay" is not "ref", nor one of settle, sweep,
{"noop": {}, "noop": {}}                        => the key that ends at column 19 is given twice
{"noop": {}, "ref": "a", "ref": "b"}            => the key that ends at column 30 is given twice
{"open": {"asset": 0, "asset": 1}}              => the key that ends at column 29 is given twice
{"noop": {}, "ref": 17}                         => "ref" must be text
{"noop": {}, "ref": "a\u001b[2J"}               => a reference must be 1 to 64 printable
{"net": [{"noop": {}}]}                         => trade 0: it must be a settle
{"net": [{"settle": [[0, -1], [1, 1.5]]}]}      => trade 0: the amount of posting 2 must be
{"settle": {"0": -1}}                           => a settle takes a list
{"settle": [[0, -1, 5], [1, 1]]}                => posting 1 must be a pair
{"settle": [[0, -1], [1, 1.00]]}                => the amount of posting 2 must be a whole number
{"settle": [[0, "-1"], [1, "+1"]]}              => the amount of posting 2 must be a whole number
{"settle": [[4294967296, -1], [1, 1]]}          => the account of posting 1 must be a whole number
{"settle": [[0, -1], [0, 1]]}                   => a settle may name each account once
{"sweep": {"from": 5, "to": 6}}                 => "sweep" lacks "keep": it takes {"from": ..., "to"
{"cap": {"account": 1, "venue": 1, "room": 5}}  => "cap" has no "room"
{"funder": {"account": 1}}                      => "funder" lacks "from"
{"mandate": {"account": 1, "allow": "yes"}}     => "allow" must be true or false
{"restrict": {"account": 1, "to": "frozen"}}    => "to" must be "none", "debits" or "all"
{"room": {"meter": 1, "set": 1, "add": 1}}      => "room" takes exactly one of
{"room": {"meter": 1, "set": null, "add": 1}}   => "set" must be a whole number"#;

    #[test]
    fn a_line_that_is_refused_is_explained_in_our_own_words() {
        for case in REFUSED.lines().skip(1) {
            let (line, expected) = case.split_once(" => ").unwrap();
            let said = parse(line.trim_end()).unwrap_err();
            assert!(said.starts_with(expected), "{line}: {said}");
        }
    }

    #[test]
    fn what_is_too_large_is_refused_unread_and_in_few_words() {
        let refusal = |text: String| CycleFile::parse(text.as_bytes(), "").err().unwrap().message;
        let array = format!("[{}{EXAMPLE}]", format!("{EXAMPLE},").repeat(200_000));
        assert!(refusal(array).contains("not a JSON array"));
        assert!(refusal("{\"noop\":{}}\n".repeat(1 << 20) + "?").contains("several ids"));
        assert!(refusal(format!("{{\"{}\": 1}}", "k".repeat(1 << 20))).len() < 2000);
    }

    #[test]
    fn a_file_reads_alike_however_it_was_saved() {
        let text = "{\"noop\": {}, \"ref\": \"A\"}\n\n{\"settle\": [[0, -1], [1, 1]]}\n";
        let (windows, marked) = (text.replace('\n', "\r\n"), format!("\u{feff}{text}"));
        let saved: [Vec<u8>; 8] = [
            windows.into(),
            text.replace('\n', "\r\r\n").into(),
            text.replace('\n', "\r").into(),
            text.replace('\n', "\t\u{a0}\n").into(),
            marked.replace("\n{", "\n\u{feff}{").into(),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            marked.into(),
        ];
        let clean = CycleFile::parse(text.as_bytes(), "").unwrap().transactions;
        for bytes in saved {
            let read = CycleFile::parse(&bytes, "").unwrap();
            assert_eq!((&read.transactions, &read.lines[..]), (&clean, &[1, 3][..]));
        }
        let unmarked = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [&unmarked[..], b"{\"noop\": {}, \"ref\": \"caf\xe9\"}"] {
            assert!(CycleFile::parse(bytes, "").err().unwrap().message.contains("not UTF-8"));
        }
    }

    #[test]
    fn every_kind_of_transaction_in_the_vectors_can_be_explained() {
        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/batches.json");
        let vectors: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
        for batch in vectors["valid"].as_array().unwrap() {
            for transaction in batch["json"]["txs"].as_array().unwrap() {
                assert_eq!(check_line(transaction), Ok(()));
            }
        }
    }
}
