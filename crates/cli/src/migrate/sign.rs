//! `tidewater migrate sign`.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use tidewater_hand_over::{Proposal, Split};
use tidewater_settings::KeyFile;
use tidewater_types::api::CONFIRMED_FOR;
use tidewater_types::{Digest, Height, ValidatorId};

use super::files::PLAN;
use super::first_hand::Sent;
use super::home::{Expected, Home};
use super::review::Known;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The plan. Any signatures that it has are kept.
    plan: PathBuf,
    /// The config file of the validator that signs.
    #[arg(long, value_name = "FILE", required_unless_present = "key")]
    config: Option<PathBuf>,
    /// The key file of the councillor that signs.
    #[arg(long, value_name = "FILE", conflicts_with = "config")]
    key: Option<PathBuf>,
    /// The digest that `review` printed, and that the other operators have confirmed.
    #[arg(long, value_name = "DIGEST")]
    agree: String,
    /// Sign although the plan undoes payments up to this height, which this validator holds.
    #[arg(long, value_name = "H", requires = "config")]
    discard_to: Option<u64>,
    /// If the signers have split between plans: every validator's signed copy. This validator then
    /// leaves its own plan, if they show that it cannot gain a quorum. No report is needed from a
    /// validator that they show to have signed this plan, or one that keeps no more.
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "config")]
    split: Vec<PathBuf>,
    #[command(flatten)]
    sent: Sent,
    /// Where to write the signed plan.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    known: Known,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Default, Serialize)]
pub struct Signed {
    digest: Digest,
    validator: Option<ValidatorId>,
    councillor: Option<u8>,
    /// The highest height with payments that the validator knows to be given up.
    given_up_height: Option<Height>,
}

pub fn run(options: &Options) -> Result<Signed, Failure> {
    let mut proposal: Proposal = PLAN.load(&options.plan)?;
    let mut signed = Signed { digest: proposal.plan().digest(), ..Signed::default() };
    if !signed.digest.to_string().eq_ignore_ascii_case(options.agree.trim()) {
        let plan = options.plan.display();
        let message = format!("{plan} is not the plan that you agreed to; review it again");
        return Err(Failure::new("not_agreed", message));
    }
    PLAN.save(&options.out, || {
        if let Some(config) = &options.config {
            let home = Home::open(config, &Expected { genesis: options.known.genesis.clone() })?;
            let mut split = Split::new(home.chain());
            let own = (!options.split.is_empty()).then_some(&options.plan);
            for path in options.split.iter().chain(own) {
                let added = split.add(PLAN.load(path)?);
                added.map_err(|why| {
                    Failure::new(why.code(), format!("{}: {why}", path.display()))
                })?;
            }
            let reports = options.sent.load(proposal.plan(), home.chain())?;
            let discard_to = options.discard_to.map(Height);
            signed.given_up_height =
                home.seat.sign_against(&reports, &split, &mut proposal, discard_to)?;
            outwait_leases(&proposal);
            signed.validator = Some(home.validator());
        } else if let Some(key) = &options.key {
            let chain = options.known.load()?;
            let key = KeyFile::load_for(key, &chain)?;
            signed.councillor = Some(key.signing(|key| proposal.approve(&chain, key))??);
        }
        Ok(proposal)
    })?;
    Ok(signed)
}

/// Keeps signatures that give heights up from being saved while any client may still rely on a
/// signer's last confirmation of the epoch. The tenth on top allows for clocks that run apart.
pub fn outwait_leases(proposal: &Proposal) {
    if proposal.plan().gives_up {
        std::thread::sleep(CONFIRMED_FOR + CONFIRMED_FOR / 10);
    }
}

impl fmt::Display for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(validator) = self.validator {
            writeln!(f, "Signed as validator {validator}, whose folder is sealed until `apply`.")?;
        }
        if let Some(councillor) = self.councillor {
            writeln!(f, "Signed as councillor {councillor}.")?;
        }
        if let Some(height) = self.given_up_height {
            writeln!(f, "It GIVES UP payments up to height {height}. Tell the venues.")?;
        }
        write!(f, "Send the signed plan to every operator.")
    }
}
