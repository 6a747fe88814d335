//! `tidewater migrate review`: all that a signer agrees to.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use tidewater_hand_over::{Proposal, Room};
use tidewater_settings::{load_chain, load_epochs};
use tidewater_types::protocol::ceilings::FORGOTTEN_FROM;
use tidewater_types::{
    AccountId, Chain, Digest, Epoch, Height, Member, Position, Suspension, ValidatorId,
};

use super::files::PLAN;
use crate::council::{NO_AUDITOR, pledgees_in_words, venue_changes};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The plan.
    plan: PathBuf,
    #[command(flatten)]
    known: Known,
    #[command(flatten)]
    pub format: Format,
}

/// The chain, for one who has no validator's config.
#[derive(clap::Args)]
pub struct Known {
    /// The chain's genesis file [default: genesis.toml].
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
    /// The chain's earlier hand-overs, if it has had any: a validator's epochs.json.
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
}

impl Known {
    pub fn load(&self) -> Result<Chain, Failure> {
        let chain = load_chain(self.genesis.as_deref().unwrap_or(Path::new("genesis.toml")))?;
        if let Some(path) = &self.epochs {
            load_epochs(path, &chain)?;
        }
        Ok(chain.latest())
    }
}

#[derive(Serialize)]
pub struct Review {
    digest: Digest,
    epoch: Epoch,
    protocol_version: u32,
    /// The base's height, its header's digest, and the first position after it.
    height: Height,
    header: Digest,
    next_position: Position,
    absent: Vec<ValidatorId>,
    /// How many may fail to sign before `apply` needs `--allow-absent`.
    safely_absent: usize,
    gives_up: bool,
    /// The serial of the decree whose change of epoch it only finishes.
    #[serde(skip_serializing_if = "Option::is_none")]
    finishes_decree: Option<u64>,
    /// How many heights up to the base were in no log, and are made again from the graphs.
    rebuilt: u64,
    /// The highest height with payments that the drafter or the reports show to be left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    leaves_out: Option<Height>,
    /// The height of the newest receipt that the drafter was shown, and that it undoes.
    #[serde(skip_serializing_if = "Option::is_none")]
    undoes_receipt: Option<Height>,
    /// The serials of the first and the last decree that are known to be left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    undoes_decrees: Option<(u64, u64)>,
    /// The serial of the decree that was waiting for its epoch.
    #[serde(skip_serializing_if = "Option::is_none")]
    drops_pending: Option<u64>,
    /// Why no validator will sign, if the plan is at odds with a report.
    #[serde(skip_serializing_if = "Option::is_none")]
    bad_report: Option<String>,
    /// The heights of receipts that were given to the drafter, and that only a signer can check.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked_receipts: Vec<Height>,
    /// The base's epoch, if the base is below that of the last hand-over.
    #[serde(skip_serializing_if = "Option::is_none")]
    goes_back_to: Option<Epoch>,
    /// No new account or meter gets a number below this.
    #[serde(skip_serializing_if = "Option::is_none")]
    retires_below: Option<AccountId>,
    disputes_from: Option<AccountId>,
    /// Whether it holds every venue, and ends every read key.
    restarts: bool,
    /// The parameters that change.
    parameters: BTreeMap<String, u64>,
    /// What it does to the venues, in words.
    venues: Vec<String>,
    /// The venues whose ids the upgrade to protocol 12 restricts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ids: Vec<Room>,
    /// The new council and the new auditors, each if it changes.
    council: Option<Council>,
    auditors: Option<Vec<Member>>,
}

#[derive(Serialize)]
struct Council {
    threshold: u8,
    members: Vec<Member>,
}

pub fn run(options: &Options) -> Result<Review, Failure> {
    let (proposal, chain): (Proposal, _) = (PLAN.load(&options.plan)?, options.known.load()?);
    proposal.check_terms(&proposal.check(&chain)?)?;
    Review::of(&proposal, &chain)
}

impl Review {
    pub fn of(proposal: &Proposal, chain: &Chain) -> Result<Self, Failure> {
        let (ending, plan) = (proposal.check(chain)?, proposal.plan());
        let (old, new) = (ending.charter(), &plan.charter);
        let mut parameters = new.parameters.0.clone();
        parameters.retain(|name, value| old.parameters.0.get(name) != Some(value));
        let keeps_council = (new.threshold, &new.councillors) == (old.threshold, &old.councillors);
        let council = Council { threshold: new.threshold, members: new.councillors.clone() };
        let suspension = |Suspension { venue, pledgees }| {
            let pledgees = pledgees_in_words(pledgees);
            format!("SUSPEND venue {venue}, until the council resumes it.\n{pledgees}")
        };
        let of_accounts = |venue| {
            format!(
                "Keep venue {venue}'s accounts SUSPENDED, and its pledgees BLOCKED. Its new key works."
            )
        };
        let suspensions = plan
            .suspensions()
            .map(suspension)
            .chain(plan.suspends_accounts.iter().map(of_accounts));
        let reported = proposal.check_reports(&ending);
        Ok(Self {
            digest: plan.digest(),
            epoch: plan.epoch(),
            protocol_version: new.version,
            height: plan.base.height,
            header: plan.base.digest(),
            next_position: plan.base.next_position(),
            absent: if plan.online.is_none() { proposal.absent(&ending) } else { Vec::new() },
            safely_absent: Proposal::safely_absent(&ending),
            gives_up: plan.gives_up,
            finishes_decree: plan.online.as_ref().map(|online| online.decree.serial),
            rebuilt: plan.rebuilt,
            undoes_decrees: proposal.undone_decrees(&ending),
            drops_pending: proposal.dropped_decree(&ending),
            bad_report: reported.as_ref().err().map(ToString::to_string),
            leaves_out: proposal.leaves_out.max(reported.unwrap_or_default()),
            undoes_receipt: proposal.undoes_receipt,
            unchecked_receipts: proposal.receipts.iter().map(|it| it.header.height).collect(),
            goes_back_to: (plan.base.height < ending.base_height()).then(|| plan.base.epoch()),
            retires_below: plan.retires_below,
            disputes_from: plan.disputes_from.filter(|first| first.0 < u32::MAX),
            restarts: plan.restarts(&ending),
            parameters,
            venues: suspensions.chain(venue_changes(old, new)).collect(),
            ids: proposal.rooms.clone(),
            council: (!keeps_council).then_some(council),
            auditors: (new.auditors != old.auditors).then(|| new.auditors.clone()),
        })
    }
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, protocol_version, height, header, next_position, .. } = self;
        writeln!(
            f,
            "Epoch {epoch}, in protocol {protocol_version}, goes on from height {height}."
        )?;
        writeln!(f, "  that header:   {header}\n  next position: {next_position}")?;
        if let Some(serial) = self.finishes_decree {
            writeln!(
                f,
                "It ONLY FINISHES the change of epoch that decree {serial} began. It gives nothing \
                 up, and carries out no other order. Apply it, and then make another hand-over."
            )?;
        }
        if self.rebuilt > 0 {
            let count = self.rebuilt;
            writeln!(
                f,
                "No log held the last {count} of those heights. Each signer makes them again."
            )?;
        }
        for (name, value) in &self.parameters {
            writeln!(f, "It sets {name} to {value}.")?;
        }
        if let Some(Council { threshold, members }) = &self.council {
            writeln!(f, "It names the whole council, in which {threshold} of these must sign:")?;
            members.iter().try_for_each(|one| writeln!(f, "  {} {:?}", one.key, one.name))?;
        }
        if self.auditors.as_ref().is_some_and(Vec::is_empty) {
            writeln!(f, "It removes every auditor. {NO_AUDITOR}")?;
        } else if let Some(auditors) = &self.auditors {
            writeln!(f, "It names all {} auditors, who can READ EVERY TRADE:", auditors.len())?;
            auditors.iter().try_for_each(|one| writeln!(f, "  {} {:?}", one.key, one.name))?;
        }
        self.venues.iter().try_for_each(|words| writeln!(f, "{}", words.replace('\n', "\n  ")))?;
        for Room { venue, first_fresh_id, ceiling, is_exhausted } in &self.ids {
            if *is_exhausted {
                let left = ceiling.saturating_sub(*first_fresh_id);
                writeln!(
                    f,
                    "Venue {venue} is LEFT WITHOUT ROOM: only {left} ids are above those that it has \
                     used, and no new key gives it more. If a thief used the highest, free them \
                     before the upgrade, with the earlier release's `--free-from`."
                )?;
            } else {
                writeln!(
                    f,
                    "Venue {venue}'s freed ids become used, below {FORGOTTEN_FROM}. Its fresh ones \
                     go from {first_fresh_id} up to its ceiling, {ceiling}. If higher ones may have \
                     been used and freed, it is ON HOLD until it runs `tidewater reopen`."
                )?;
            }
        }
        if !self.absent.is_empty() {
            let absent = Vec::from_iter(self.absent.iter().map(ToString::to_string)).join(", ");
            writeln!(f, "These validators gave no report: {absent}.")?;
        }
        if let Some(why) = &self.bad_report {
            writeln!(f, "NO VALIDATOR WILL SIGN IT: {why}.")?;
        }
        if let Some(epoch) = self.goes_back_to {
            writeln!(
                f,
                "It GOES BACK into epoch {epoch}. Sign only if no disk has a later height."
            )?;
        }
        if let Some(height) = self.leaves_out {
            writeln!(f, "It UNDOES PAYMENTS that are certified, up to height {height}.")?;
        }
        if let Some(height) = self.undoes_receipt {
            writeln!(
                f,
                "It UNDOES A RECEIPT of height {height}, so each operator must consent. Exported \
                 history may hold it,\nor the folder of a validator that has no seat: give \
                 `report` either, and draft again."
            )?;
        }
        if let Some((first, last)) = self.undoes_decrees {
            writeln!(f, "It UNDOES DECREES {first} to {last}, which the council must pass again.")?;
        }
        if let Some(serial) = self.drops_pending {
            writeln!(
                f,
                "It DROPS the pending decree {serial}, but for the changes of venues' keys above. \
                 Pass its other orders again."
            )?;
        }
        if let Some(end) = self.retires_below {
            writeln!(f, "It retires the unused account numbers below {end}.")?;
        }
        if let Some(first) = self.disputes_from {
            writeln!(
                f,
                "Both sides of a FORK may have given out the account numbers from {first} on."
            )?;
        }
        if self.restarts {
            if !self.gives_up {
                writeln!(
                    f,
                    "This chain has given heights up before, so its upgrade restarts it once."
                )?;
            }
            writeln!(
                f,
                "It ENDS EVERY READ KEY, and HOLDS EVERY VENUE until that runs `tidewater reopen`."
            )?;
        }
        if let Some(height) = self.unchecked_receipts.iter().min() {
            let advice = "A signer checks those that its log reaches, so let an archive sign first";
            writeln!(f, "Receipts as old as height {height} are NOT YET CHECKED. {advice}.")?;
        }
        if self.gives_up {
            writeln!(f, "It GIVES UP every receipt that does not lead to that header.")?;
        } else if self.absent.len() > self.safely_absent {
            writeln!(f, "Unless more of them sign, `apply` will need `--allow-absent`.")?;
        }
        write!(f, "Its digest is {}", self.digest)
    }
}
