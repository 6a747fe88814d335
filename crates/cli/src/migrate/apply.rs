//! `tidewater migrate apply`.

use std::fmt;
use std::path::PathBuf;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tidewater_hand_over::{Consent, Proposal};
use tidewater_settings::load_epochs;
use tidewater_types::{Digest, Epoch, Header, Height, ValidatorId};

use super::files::{PLAN, merge_copy};
use super::home::{Expected, Home};
use crate::chain::{Caller, upholds};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The signed copies of the plan. One who comes later may give what /v1/epochs answers instead.
    #[arg(required = true)]
    signed: Vec<PathBuf>,
    /// The validator's config file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Go on although so few have signed that liars among them could hide a payment.
    #[arg(long)]
    allow_absent: bool,
    /// Go on although this folder holds payments that the plan leaves out.
    #[arg(long)]
    give_up: bool,
    /// Vouch that this validator, which gave no report, has never run in the new epoch. It then
    /// needs no quorum of others to start. Never pass it for a disk that was restored.
    #[arg(long)]
    never_ran: bool,
    /// For an archive on the lost side of a fork: the last height that both sides share.
    #[arg(long, value_name = "H")]
    shared_to: Option<u64>,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Serialize)]
pub struct Converted {
    validator: ValidatorId,
    epoch: Epoch,
    digest: Digest,
    height: Height,
    /// False if an earlier run had finished. The next three are then absent.
    converted: bool,
    has_base: Option<bool>,
    forgotten: Option<bool>,
    given_up_height: Option<Height>,
    commented_out: Vec<&'static str>,
}

/// Enough of a file to tell a list of hand-overs from a plan.
#[derive(Deserialize)]
struct Outline {
    hand_overs: Option<IgnoredAny>,
}

pub fn run(options: &Options) -> Result<Converted, Failure> {
    let home = Home::open_any(&options.config, &options.expected)?;
    let identity = options.caller.identity(home.chain())?;
    let mut merged: Option<Proposal> = None;
    for path in &options.signed {
        match PLAN.load::<Outline>(path)?.hand_overs {
            Some(_) => load_epochs(path, home.chain())?,
            None => merge_copy(&mut merged, path, home.chain())?,
        }
    }
    if let Some(proposal) = &merged {
        proposal.enact(home.chain(), options.allow_absent)?;
    }
    if home.chain().hand_overs().is_empty() {
        return Err(Failure::new("bad_plan", "the file has no hand-over; give the signed plans"));
    }
    if !options.allow_absent {
        home.stopped.count_absent()?;
    }
    let is_latest = |it: &Proposal| it.plan().epoch() == home.chain().latest().epoch();
    convert(
        &home,
        merged.filter(is_latest).as_ref(),
        Consent {
            give_up: options.give_up,
            never_ran: options.never_ran,
            shared_to: options.shared_to.map(Height),
            ..Consent::default()
        },
        |last| upholds(&home.chain().latest().into(), identity.clone(), last).ok(),
    )
}

/// Brings all of a validator's files into the latest epoch that its chain has followed.
pub fn convert(
    home: &Home,
    proposal: Option<&Proposal>,
    consent: Consent,
    leads_to_base: impl FnMut(&Header) -> Option<bool>,
) -> Result<Converted, Failure> {
    let chain = home.chain().latest();
    let consent = Consent { was_replaced: home.file.config.was_replaced_in(&chain)?, ..consent };
    let applied =
        home.stopped.apply(proposal, consent, rand::random(), leads_to_base, |forgets| {
            if forgets || consent.never_ran {
                home.file.config.note_replaced_in(&chain)?;
            }
            home.file.config.save_epochs(&chain)?;
            home.file.comment_out().map_err(Failure::from)
        })?;
    if applied.is_some_and(|it| it.has_forgotten) {
        home.file.config.note_replaced_in(&chain)?;
    }
    Ok(Converted {
        validator: home.validator(),
        epoch: chain.epoch(),
        digest: chain.epoch_id(),
        height: chain.base_height(),
        converted: applied.is_some(),
        has_base: applied.map(|it| it.has_base),
        forgotten: applied.map(|it| it.has_forgotten),
        given_up_height: applied.and_then(|it| it.gave_up),
        commented_out: home.file.retired.clone(),
    })
}

impl fmt::Display for Converted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validator, epoch, height, .. } = self;
        let when = if self.converted { "is now" } else { "was already" };
        write!(f, "Validator {validator} {when} in epoch {epoch}, which follows height {height}.")?;
        if let Some(height) = self.given_up_height {
            write!(f, "\n  It GAVE UP its certificate for height {height}. Tell the venues.")?;
        }
        if self.has_base == Some(false) {
            write!(f, "\n  It lacks that height, and will fetch it from its peers.")?;
        }
        if self.forgotten == Some(true) {
            write!(
                f,
                "\n  It has forgotten what it signed, so a quorum of others must run first."
            )?;
        }
        for key in &self.commented_out {
            write!(f, "\n  `{key}` is no longer a setting, and is commented out in its config.")?;
        }
        Ok(())
    }
}
