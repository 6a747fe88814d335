//! `tidewater migrate all`: every step, for validators whose files are on one machine.
//!
//! Invariant: no folder is sealed until all would sign, and the plan is on disk from then until
//! every folder is converted. So a refusal leaves the old chain able to run, and a run that is cut
//! short is finished by the next.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use serde::Serialize;
use tidewater_cli::UNDER_WAY;
use tidewater_hand_over::{Consent, Proposal, Refusal};
use tidewater_settings::{KeyFile, sync_name};
use tidewater_types::{Header, SecretKey};

use super::apply::{Converted, convert};
use super::draft::Terms;
use super::files::PLAN;
use super::home::{Expected, Home};
use super::review::Review;
use super::sign::outwait_leases;
use crate::output::{Failure, Format};
use crate::venue::unwritable;

#[derive(clap::Args)]
pub struct Options {
    /// Each validator's config file.
    #[arg(required = true)]
    configs: Vec<PathBuf>,
    #[command(flatten)]
    terms: Terms,
    /// A councillor's key file, if the chain has a council. Repeat it for each that must sign.
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
    /// Go on although so few sign that liars among them could hide a payment.
    #[arg(long)]
    allow_absent: bool,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Serialize)]
pub struct Migrated {
    #[serde(flatten)]
    review: Review,
    validators: Vec<Converted>,
}

pub fn run(options: &Options) -> Result<Migrated, Failure> {
    let open = |config: &PathBuf| Home::open(config, &options.expected);
    let homes: Vec<Home> = options.configs.iter().map(open).collect::<Result<_, _>>()?;
    let places = Vec::from_iter(options.configs.iter().map(|it| it.with_file_name(UNDER_WAY)));
    let (path, mut proposal) = match places.iter().find(|path| path.exists()) {
        Some(path) => (path, PLAN.load(path)?),
        None => (&places[0], PLAN.save(&places[0], || agree(options, &homes))?),
    };
    if proposal.hand_over.validators.is_empty() {
        for home in &homes {
            home.seat.sign(&mut proposal).map_err(|why| of_an_earlier_run(why, path))?;
        }
        outwait_leases(&proposal);
        PLAN.save(path, || Ok(&proposal))?;
    }
    let mut validators = Vec::new();
    for home in &homes {
        proposal.enact(home.chain(), true)?;
        let ask_folders = |last: &Header| leads_to_base(last, &proposal, &homes);
        validators.push(convert(home, &proposal.heights, Consent::default(), ask_folders)?);
    }
    fs::remove_file(path).and_then(|()| sync_name(path)).map_err(|why| unwritable(path, why))?;
    Ok(Migrated { review: Review::of(&proposal, homes[0].chain())?, validators })
}

/// A plan that the council has signed, that every one of `homes` would sign, and that would then
/// have enough signatures.
fn agree(options: &Options, homes: &[Home]) -> Result<Proposal, Failure> {
    let chain = homes[0].chain();
    let load = |path: &PathBuf| KeyFile::load_for(path, chain);
    let keys: Vec<SecretKey> = options.key.iter().map(load).collect::<Result<_, _>>()?;
    let reports = homes.iter().map(|home| Ok(home.seat.report(rand::random())?));
    let mut proposal = options.terms.draft(chain, reports)?;
    for key in &keys {
        proposal.approve(chain, key)?;
    }
    proposal.count_signers(chain, homes.len(), options.allow_absent)?;
    for home in homes {
        home.seat.consider(&proposal, |last| leads_to_base(last, &proposal, homes))?;
    }
    Ok(proposal)
}

fn leads_to_base(header: &Header, proposal: &Proposal, homes: &[Home]) -> Option<bool> {
    homes.iter().find_map(|home| home.seat.joins(header, &proposal.plan().base))
}

fn of_an_earlier_run(refusal: Refusal, path: &Path) -> Failure {
    let advice =
        format!("If the validators have run since it was drafted, remove {}", path.display());
    Failure::new(refusal.code(), format!("{refusal}. {advice}"))
}

impl fmt::Display for Migrated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.review)?;
        self.validators.iter().try_for_each(|converted| write!(f, "\n{converted}"))
    }
}
