//! `tidewater evidence`: verifies proofs that validators have signed twins, with no network.

use std::path::PathBuf;
use std::process::ExitCode;
use std::{fmt, fs};

use serde::Serialize;
use tidewater_node::Evidence;
use tidewater_types::{Epoch, Member, Order, Round, ValidatorId};

use crate::chain::Genesis;
use crate::council::member;
use crate::files::unreadable;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// What a validator's `/v1/evidence` answers, or its `epochs.json.evidence`.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    /// The latest that is known.
    epoch: Epoch,
    proved: Vec<Proved>,
}

#[derive(PartialEq, Serialize)]
struct Proved {
    validator: ValidatorId,
    #[serde(flatten)]
    member: Member,
    epoch: Epoch,
    round: Round,
    /// The order that expels that key, if it still sits.
    order: Option<Order>,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(verify(options))
}

fn verify(options: &Options) -> Result<Report, Failure> {
    let (chain, mut proved) = (options.genesis.load()?.latest(), Vec::new());
    for path in &options.files {
        let refuse = |why| Failure::new("bad_evidence", format!("{} {why}", path.display()));
        let bytes = fs::read(path).map_err(|why| unreadable(path, why))?;
        let all: Vec<Evidence> = serde_json::from_str(&encoding_rs::UTF_8.decode(&bytes).0)
            .map_err(|_| refuse("is not what /v1/evidence answers".into()))?;
        for evidence @ Evidence { validator, epoch, round, .. } in all {
            let member = evidence.verify(&chain).map_err(|why| {
                let advice = ". Pass --epochs, with what `tidewater epochs --json` prints";
                let advice = if epoch > chain.epoch() { advice } else { "" };
                let refusal =
                    refuse(format!("proves nothing against validator {validator}: {why}{advice}"));
                if advice.is_empty() { refusal } else { refusal.not_final() }
            })?;
            let order = chain.charter().validator_of(&member.key).map(Order::Unseat);
            let one = Proved { validator, member, epoch, round, order };
            proved.extend((!proved.contains(&one)).then_some(one));
        }
    }
    Ok(Report { epoch: chain.epoch(), proved })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Proved { validator, member: Member { key, name }, epoch, round, order } in &self.proved
        {
            let (who, now) = (member("validator", validator, name), self.epoch);
            writeln!(f, "The key {key} of {who} SIGNED TWICE in round {round} of epoch {epoch}.")?;
            match order.as_ref().map(serde_json::to_string).transpose().or(Err(fmt::Error))? {
                Some(order) => writeln!(f, "It sits in epoch {now}. To expel it, decree {order}")?,
                None => writeln!(f, "It has no seat in epoch {now}.")?,
            }
        }
        write!(f, "Proofs verified: {}", self.proved.len())
    }
}
