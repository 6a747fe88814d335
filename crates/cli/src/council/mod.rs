//! `tidewater council`: drafting, signing and handing in decrees.
//!
//! Whoever drafts a decree need not be trusted. Its file carries proof of the state that it
//! was drafted against, so a councillor checks it and reads what it does with only the genesis.

mod decided;
mod draft;
mod file;
mod notes;
mod review;
mod show;
mod submit;
mod upgraded;
mod words;

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_node::KeyFile;
use tidewater_types::Digest;

pub use self::decided::{Decided, decision_in_words, to_carry_over};
pub use self::draft::{load_order, read_orders};
use self::file::Proposal;
pub use self::notes::with_notes;
use self::review::Review;
pub use self::words::{NO_AUDITOR, member, pledgees_in_words, venue_changes};
use crate::chain::Genesis;
use crate::output::{Failure, Format};

#[derive(clap::Subcommand)]
pub enum Step {
    /// Shows the councillors, the assets and the suspended venues, with proof.
    Show(show::Options),
    /// Writes an unsigned decree, from a file of orders and the chain as it is now.
    Draft(draft::Options),
    /// Says in plain words what signing a decree would agree to. It needs no network and no key.
    Review(ReviewOptions),
    /// Adds a councillor's signature to a decree. It needs no network.
    Sign(SignOptions),
    /// Hands in a signed decree through a venue, at most once for its id.
    Submit(submit::Options),
}

#[derive(clap::Args)]
pub struct ReviewOptions {
    /// The decree's file.
    decree: PathBuf,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct SignOptions {
    #[command(flatten)]
    review: ReviewOptions,
    /// Your councillor's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The digest that `council review` showed for what you agree to.
    #[arg(long, value_name = "DIGEST")]
    agree: String,
    /// Where to write the decree with your signature added.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Serialize)]
struct Signed {
    digest: Digest,
    serial: u64,
    councillor: u8,
    signatures: usize,
    threshold: u8,
    file: PathBuf,
}

pub fn run(step: &Step) -> ExitCode {
    match step {
        Step::Show(options) => options.format.finish(show::show(options)),
        Step::Draft(options) => options.format.finish(draft::draft(options)),
        Step::Review(options) => options.format.finish(options.load().map(|it| Review::of(&it))),
        Step::Sign(options) => options.review.format.finish(sign(options)),
        Step::Submit(options) => submit::run(options),
    }
}

impl ReviewOptions {
    fn load(&self) -> Result<Proposal, Failure> {
        Proposal::load(&self.decree, &self.genesis)
    }
}

fn sign(SignOptions { review, key, agree, out }: &SignOptions) -> Result<Signed, Failure> {
    let mut proposal = review.load()?;
    let (digest, chain) = (proposal.decree.digest(), proposal.chain.clone());
    // The true digest is not shown, or it would be copied from here without a review.
    if !digest.to_string().eq_ignore_ascii_case(agree) {
        let message = "this is not the decree whose digest you agreed to; review it again";
        return Err(Failure::new("not_agreed", message));
    }
    let secret = KeyFile::load_for(key, &chain)?;
    let charter = proposal.state().charter.clone();
    let councillor = charter.councillor_of(&secret.public()).ok_or_else(|| {
        Failure::new("not_a_councillor", format!("{} is no councillor's key", key.display()))
    })?;
    secret.signing(|key| proposal.decree.sign(councillor, key))?;
    with_notes(key, &chain, |notes| {
        notes.add_decree(&proposal.decree, charter.epoch);
        Ok(())
    })?;
    proposal.save(out)?;
    let (serial, signatures) = (proposal.decree.serial, proposal.decree.signatures.len());
    let (threshold, file) = (charter.threshold, out.clone());
    Ok(Signed { digest, serial, councillor, signatures, threshold, file })
}

impl fmt::Display for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { serial, councillor, signatures, threshold, file, .. } = self;
        writeln!(f, "You have signed decree {serial} as councillor {councillor}.")?;
        write!(
            f,
            "{} has {signatures} of the {threshold} signatures that it needs.",
            file.display()
        )
    }
}
