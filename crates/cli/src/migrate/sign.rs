//! `tidewater migrate sign`.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use tidewater_hand_over::{Approval, Proposal};
use tidewater_settings::KeyFile;
use tidewater_types::api::CONFIRMED_FOR;
use tidewater_types::{Chain, Digest, Height, ValidatorId};

use super::files::{PLAN, merge_copy};
use super::first_hand::Sent;
use super::home::{Expected, Home};
use super::review::Known;
use crate::council::with_notes;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The plan, or several copies of it. Any signatures that they have are kept.
    #[arg(required = true)]
    plan: Vec<PathBuf>,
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
    /// As a councillor, overrule the objection that a refusal has given this name. Repeat it for
    /// each. It holds only for this plan.
    #[arg(long, value_name = "NAME", requires = "key")]
    waive: Vec<String>,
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
    /// Whether the councillor has only called for the plan, or has done all its part.
    approval: Option<Approval>,
    /// The highest height with payments that the validator knows to be given up.
    given_up_height: Option<Height>,
}

pub fn run(options: &Options) -> Result<Signed, Failure> {
    let mut signed = Signed::default();
    let proposal = PLAN.save(&options.out, || match (&options.config, &options.key) {
        (Some(config), _) => {
            let home = Home::open(config, &Expected { genesis: options.known.genesis.clone() })?;
            let mut proposal = options.load(home.chain())?;
            let reports = options.sent.load(proposal.plan(), home.chain())?;
            let discard_to = options.discard_to.map(Height);
            home.try_writing()?;
            signed.given_up_height =
                home.stopped.sign_against(&reports, &mut proposal, discard_to)?;
            outwait_leases(&proposal);
            signed.validator = Some(home.validator());
            Ok(proposal)
        }
        (None, key) => {
            let (key, chain) = (key.as_ref().expect("one is required"), options.known.load()?);
            let mut proposal = options.load(&chain)?;
            let (councillor, approval) = approve(&mut proposal, key, &options.waive, &chain)?;
            (signed.councillor, signed.approval) = (Some(councillor), Some(approval));
            Ok(proposal)
        }
    })?;
    Ok(Signed { digest: proposal.plan().digest(), ..signed })
}

impl Options {
    fn load(&self, chain: &Chain) -> Result<Proposal, Failure> {
        let mut merged = None;
        self.plan.iter().try_for_each(|path| merge_copy(&mut merged, path, chain))?;
        let proposal = merged.expect("a plan is required");
        if !proposal.plan().digest().to_string().eq_ignore_ascii_case(self.agree.trim()) {
            let plan = self.plan[0].display();
            let message = format!("{plan} is not the plan that you agreed to; review it again");
            return Err(Failure::new("not_agreed", message));
        }
        Ok(proposal)
    }
}

/// Has the councillor with this key file call for the plan, or sign it.
pub fn approve(
    proposal: &mut Proposal,
    key: &Path,
    waive: &[String],
    chain: &Chain,
) -> Result<(u8, Approval), Failure> {
    let secret = KeyFile::load_for(key, chain)?;
    with_notes(key, chain, |notes| {
        waive.iter().for_each(|name| notes.waive(name.trim()));
        Ok(secret.signing(|it| proposal.approve(chain, it, notes))??)
    })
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
        match self.councillor.zip(self.approval) {
            Some((councillor, Approval::Call)) => {
                return write!(
                    f,
                    "Called for the plan as councillor {councillor}. Pass this copy on to the other \
                     councillors, and then to every operator.\nOnce a quorum of validators has \
                     signed it, SIGN AGAIN, giving their copies."
                );
            }
            Some((councillor, Approval::Final)) => {
                writeln!(f, "Signed as councillor {councillor}. You can sign no other plan now.")?
            }
            None => {}
        }
        if let Some(height) = self.given_up_height {
            writeln!(f, "It GIVES UP payments up to height {height}. Tell the venues.")?;
        }
        write!(f, "Send the signed plan to every operator, and to any councillors.")
    }
}
