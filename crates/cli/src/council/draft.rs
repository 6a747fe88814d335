//! `tidewater council draft`: from a file of orders to an unsigned decree.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Map, Value};
use tidewater_node::wall_clock;
use tidewater_types::{Contribution, Decree, Flaw, Order};

use super::epochs::present;
use super::file::Proposal;
use super::review::Review;
use crate::operator::contribution;
use crate::output::{Failure, Format};
use crate::venue::{Genesis, unreadable};

const WEEK_S: u64 = 7 * 24 * 60 * 60;
const ORDERS: &str = r#"{"seat": 150, "files": ["validator.toml"]}, {"unseat": 3}, {"admit": 60, "files": ["venue.toml"]}, {"rekey": 7, "files": ["venue.toml"]}, {"remove": 7}, {"suspend": 7}, {"resume": 7}, {"council": {"threshold": 3, "size": 5}, "files": [...]}, {"set": {"checkpoint_heights": 512}}, {"version": 10} and {"list": {"name": "EUR", "decimals": 2, "venue": 0, "supply": 1000}}"#;

#[derive(clap::Args)]
pub struct Options {
    /// The orders, one a line, such as {"suspend": 7} or {"seat": 150, "files": ["validator.toml"]}.
    orders: PathBuf,
    /// Where to write the decree.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long there is to sign the decree and hand it in [default: a week].
    #[arg(long, value_name = "SECONDS", default_value_t = WEEK_S, hide_default_value = true)]
    valid_for: u64,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    pub format: Format,
}

/// One line of the file of orders.
struct Line {
    number: usize,
    order: Order,
    contributions: Vec<Contribution>,
}

pub fn draft(options: &Options) -> Result<Review, Failure> {
    let lines = read_orders(&options.orders)?;
    let (epochs, proof, state) = present(&options.genesis)?;
    if state.charter.councillors.is_empty() {
        return Err(Failure::new("no_council", "this chain has no council, so it cannot change"));
    }
    let decree = Decree {
        chain: state.chain,
        serial: state.serial + 1,
        hand_over: state.hand_over,
        valid_until: wall_clock() + options.valid_for.saturating_mul(1000),
        orders: lines.iter().map(|line| line.order.clone()).collect(),
        contributions: lines.iter().flat_map(|line| line.contributions.clone()).collect(),
        signatures: Vec::new(),
    };
    let proposal = Proposal::new(decree, epochs, proof).map_err(|Flaw { key, problem }| {
        let file = options.orders.display();
        let line = key.strip_prefix("orders.").and_then(|at| lines.get(at.parse::<usize>().ok()?));
        bad_orders(match line {
            Some(line) => format!("line {} of {file} {problem}", line.number),
            None if key == "orders" => format!("the orders in {file} {problem}"),
            None => format!("after the orders in {file}, {key} {problem}"),
        })
    })?;
    proposal.save(&options.out)?;
    Ok(Review::of(&proposal))
}

fn bad_orders(why: String) -> Failure {
    Failure::new("bad_orders", format!("{why}; nothing was drafted"))
}

fn read_orders(path: &Path) -> Result<Vec<Line>, Failure> {
    let text = fs::read_to_string(path).map_err(|why| unreadable(path, why))?;
    let read = |(number, line): (usize, &str)| {
        let refuse = |why| bad_orders(format!("line {number} of {}: {why}", path.display()));
        let (order, files) = parse(line).map_err(refuse)?;
        let contributions = files.iter().map(|file| contribution::load(file));
        let contributions = contributions.collect::<Result<Vec<_>, _>>()?;
        let (role, count) = order.new_keys().unwrap_or_default();
        if files.len() != count || contributions.iter().any(|one| one.role.name() != role) {
            return Err(refuse(match count {
                0 => "it brings in no key, so it takes no `files`".into(),
                1 => format!("its `files` must name one contribution, from `keygen {role}`"),
                _ => format!("its `files` must name {count} contributions, from `keygen {role}`"),
            }));
        }
        Ok(Line { number, order, contributions })
    };
    (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()).map(read).collect()
}

fn parse(line: &str) -> Result<(Order, Vec<PathBuf>), String> {
    let mut object: Map<String, Value> =
        serde_json::from_str(line).map_err(|_| "it is not a JSON object, whole on one line")?;
    let files = object.remove("files").map_or(Ok(Vec::new()), serde_json::from_value);
    let files = files.map_err(|_| "its `files` must be a list of paths")?;
    let order = serde_json::from_value(object.into());
    Ok((
        order.map_err(|why| format!("it is not one order ({why}). The orders are {ORDERS}"))?,
        files,
    ))
}
