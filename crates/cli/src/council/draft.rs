//! `tidewater council draft`: from a file of orders to an unsigned decree.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::Deserialize;
use serde_json::{Map, Value};
use tidewater_types::{Contribution, Decree, Flaw, Order, Suspension, Time};

use super::file::{NEVER, Proposal, suspends};
use super::review::Review;
use super::show::present;
use crate::chain::{Caller, Genesis};
use crate::contribution;
use crate::files::unreadable;
use crate::output::{Failure, Format};

const WEEK_S: u64 = 7 * 24 * 60 * 60;
const EXAMPLES: &str = r#"{"suspend": {"venue": 7, "pledgees": "keep"}}, {"resume": 7}, {"asset": {"asset": 1, "kind": "security", "issuer": 0}} or {"list": {"name": "EUR", "decimals": 2, "venue": 0, "supply": 1000}}"#;

#[derive(clap::Args)]
pub struct Options {
    /// The orders, one a line, such as {"resume": 7}.
    orders: PathBuf,
    /// Where to write the decree.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long there is to sign the decree and hand it in [default: a week, or no limit if it
    /// suspends a venue].
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    valid_for: Option<u64>,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    pub format: Format,
}

pub fn draft(options: &Options) -> Result<Review, Failure> {
    let (folder, mut contributions) =
        (options.orders.parent().unwrap_or(Path::new("")), Vec::new());
    let read = |line: &str| {
        let (order, joining) = load_order(line, folder)?;
        contributions.extend(joining);
        Ok(order)
    };
    let (lines, orders): (Vec<_>, _) = read_orders(&options.orders, read)?.into_iter().unzip();
    let (chain, proof, _) = present(&options.genesis, &options.caller)?;
    let (state, Time { setbacks, ms }) = (&proof.proof.state, proof.certified.header.time());
    let mut decree = Decree {
        chain: state.chain,
        serial: state.serial + 1,
        hand_over: state.hand_over,
        deadline: Time { setbacks, ms: ms.max(SystemTime::now().into()) },
        orders,
        contributions,
        signatures: Vec::new(),
    };
    decree.deadline = match options.valid_for {
        None if suspends(&decree) => NEVER,
        life_s => decree.deadline + life_s.unwrap_or(WEEK_S).saturating_mul(1000),
    };
    let proposal = Proposal::new(chain, decree, proof).map_err(|Flaw { key, problem }| {
        let file = options.orders.display();
        let line = key.strip_prefix("orders.").and_then(|at| lines.get(at.parse::<usize>().ok()?));
        bad_orders(match line {
            Some(line) => format!("line {line} of {file} {problem}"),
            None => format!("the {key} in {file} {problem}"),
        })
    })?;
    proposal.save(&options.out)?;
    Ok(Review::of(&proposal))
}

fn bad_orders(why: String) -> Failure {
    Failure::new("bad_orders", format!("{why}. Nothing was drafted"))
}

/// What `parse` makes of each order, with the number of its line.
pub fn read_orders<T>(
    path: &Path,
    mut parse: impl FnMut(&str) -> Result<T, String>,
) -> Result<Vec<(usize, T)>, Failure> {
    let bytes = fs::read(path).map_err(|why| unreadable(path, why))?;
    let (text, _, is_garbled) = encoding_rs::UTF_8.decode(&bytes);
    if is_garbled {
        return Err(bad_orders(format!("{} is not UTF-8 text; save it as that", path.display())));
    }
    let read = |(number, line)| {
        let refuse = |why| bad_orders(format!("line {number} of {} {why}", path.display()));
        Ok((number, parse(line).map_err(refuse)?))
    };
    let lines = text.lines().flat_map(|line| line.split('\r'));
    let lines = lines.map(|line| line.trim_start_matches('\u{feff}').trim());
    (1..).zip(lines).filter(|(_, line)| !line.is_empty()).map(read).collect()
}

/// The order on a line, and the contributions that it names relative to `folder`.
pub fn load_order(line: &str, folder: &Path) -> Result<(Order, Vec<Contribution>), String> {
    let (order, files) = parse(line)?;
    let (role, count) = order.new_keys().unwrap_or(("member", 0));
    if files.len() != count {
        return Err(format!("needs the contribution of {count} {role}(s) in `files`"));
    }
    let load = |file| contribution::load(&folder.join(file));
    let joining = files.into_iter().map(load).collect::<Result<_, _>>();
    Ok((order, joining.map_err(|why| format!("names {}", why.message))?))
}

/// An order that brings in keys, with the files of their contributions.
#[derive(Deserialize)]
struct WithFiles {
    #[serde(flatten)]
    order: Order,
    files: Vec<PathBuf>,
}

fn parse(line: &str) -> Result<(Order, Vec<PathBuf>), String> {
    let object: Map<String, Value> = serde_json::from_str(line)
        .map_err(|_| format!("is not a JSON object, whole on one line, such as {EXAMPLES}"))?;
    // Only an order that brings in a key has `files`. The line is read again, since a map hides a
    // key that is given twice.
    let has_files = object.contains_key("files");
    let parsed = match has_files {
        true => serde_json::from_str(line).map(|WithFiles { order, files }| (order, files)),
        false => serde_json::from_str(line).map(|order| (order, Vec::new())),
    };
    match parsed {
        _ if object.len() != 1 + usize::from(has_files) => {
            Err(format!("must have one order, such as {EXAMPLES}"))
        }
        // The ledger reads a bare number as blocking the pledgees. A council must mean that.
        Ok((Order::Suspend(Suspension { venue, .. }), _)) if object["suspend"].is_number() => {
            let order =
                |choice| format!(r#"{{"suspend": {{"venue": {venue}, "pledgees": "{choice}"}}}}"#);
            Err(format!(
                "must say whether venue {venue}'s pledgees keep their rights. If it has defaulted, \
                 write {}, so that its creditors can take their collateral. If its key is stolen, \
                 write {}, which stops a thief's pledges too",
                order("keep"),
                order("block")
            ))
        }
        Ok(parsed) => Ok(parsed),
        Err(why) => {
            Err(format!("is no order ({}). Write {EXAMPLES}", why.to_string().escape_debug()))
        }
    }
}
