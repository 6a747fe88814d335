//! `tidewater migrate all`: every step, for validators whose files are on one machine.
//!
//! Invariants:
//! - No folder is sealed until all would sign, and the plan is on disk from then until the run has
//!   answered. So a refusal leaves the old chain able to run, and a run that is cut short is
//!   finished by the next.
//! - A run carries out only its own arguments. It takes up an earlier run's plan only if that had
//!   the same ones, and a folder is bound to it.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fmt, fs};

use serde::{Deserialize, Serialize};
use tidewater_cli::UNDER_WAY;
use tidewater_hand_over::{
    Attempt, Consent, FirstHand, Progress, Proposal, Refusal, Report, Reporting,
};
use tidewater_settings::sync_name;
use tidewater_types::{Digest, Header, Height, Plan, ValidatorId};

use super::apply::{Converted, convert};
use super::draft::{Asked, Terms};
use super::files::{PLAN, try_creating};
use super::home::{Expected, Home};
use super::review::Review;
use super::sign::{approve, outwait_leases};
use crate::files::unwritable;
use crate::history_folder::fingerprint;
use crate::output::{Failure, Format};
use crate::progress::during;

#[derive(clap::Args)]
pub struct Options {
    /// Each validator's config file, also of any that has left or awaits its seat.
    #[arg(required = true)]
    configs: Vec<PathBuf>,
    #[command(flatten)]
    terms: Terms,
    /// Exported history. The first seated validator's folder that it joins takes its later heights.
    #[arg(long, value_name = "FOLDER")]
    history: Option<PathBuf>,
    /// A councillor's key file, if the chain has a council. Repeat it for each that must sign.
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
    /// For those councillors, overrule the objection that a refusal has given this name. Repeat it
    /// for each.
    #[arg(long, value_name = "NAME", requires = "key")]
    waive: Vec<String>,
    /// Go on although the upgrade leaves this venue too few ids, for good. Repeat it for each.
    #[arg(long, value_name = "VENUE")]
    without_room: Vec<u16>,
    /// Go on although that undoes payments up to this height. `--height` consents to all above it,
    /// but for a `--receipt`.
    #[arg(long, value_name = "H", requires = "give_up")]
    discard_to: Option<u64>,
    /// For an archive on the lost side of a fork: the last height that both sides share.
    #[arg(long, value_name = "H")]
    shared_to: Option<u64>,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Serialize)]
pub struct Migrated {
    #[serde(flatten)]
    review: Review,
    /// Whether it finished the plan of an earlier run that had the same arguments.
    resumed: bool,
    validators: Vec<Converted>,
    /// The file [`UNDER_WAY`].
    #[serde(skip)]
    under_way: PathBuf,
}

/// The file [`UNDER_WAY`].
#[derive(Serialize, Deserialize)]
struct UnderWay {
    #[serde(flatten)]
    proposal: Proposal,
    /// An earlier release did not note this.
    asked: Option<Asked>,
    #[serde(default)]
    sources: Sources,
}

/// What a run was given to keep, beyond the seated validators' folders.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Sources {
    receipts: BTreeSet<Digest>,
    /// The export's [`fingerprint`], since a folder can be brought up to date under its name.
    history: Option<Digest>,
    /// Whose each other folder is, and the digest of its highest header.
    unseated: BTreeSet<(ValidatorId, Option<Digest>)>,
}

impl Sources {
    fn of(options: &Options, unseated: &[Home]) -> Result<Self, Failure> {
        let extent = |it: &Home| Ok((it.validator(), it.stopped.highest()?.map(|it| it.digest())));
        Ok(Self {
            receipts: options.terms.receipts()?.iter().map(|it| it.header.digest()).collect(),
            history: options.history.as_deref().map(fingerprint).transpose()?,
            unseated: unseated.iter().map(extent).collect::<Result<_, Refusal>>()?,
        })
    }
}

/// The plan goes only once the answer is out. Otherwise the repeat of a run that was cut short between
/// the two would hand over again, and name no loss.
pub fn run(options: &Options) -> ExitCode {
    let migrated = during("Migrating the data folders", || migrate(options));
    let under_way = migrated.as_ref().ok().map(|it| it.under_way.clone());
    let code = options.format.finish(migrated);
    if let Some(Err(why)) = under_way.filter(|_| code == ExitCode::SUCCESS).map(|it| remove(&it)) {
        _ = writeln!(io::stderr(), "warning: the hand-over is finished, but {}", why.message);
    }
    code
}

fn migrate(options: &Options) -> Result<Migrated, Failure> {
    let (migrated, plan) = hand_over(options)?;
    if plan.online.is_none() {
        return Ok(migrated);
    }
    remove(&migrated.under_way)?;
    // That has only finished a decree's change of epoch. What was asked for is still to be done.
    hand_over(options).map(|(migrated, _)| migrated).map_err(|failure| {
        let message = format!(
            "a decree's change of epoch had to be finished first, and epoch {} has begun. Repeat \
             this command with that epoch's validators and councillors. It failed there: {}",
            plan.epoch(),
            failure.message
        );
        Failure::new(failure.code, message)
    })
}

/// Those that have a seat in the latest epoch that any of them knows, and the others.
fn open(options: &Options) -> Result<(Vec<Home>, Vec<Home>), Failure> {
    let open = |config: &PathBuf| Home::open_to_report(config, &options.expected);
    let homes: Vec<Home> = options.configs.iter().map(open).collect::<Result<_, _>>()?;
    let chains = homes.iter().map(|it| it.chain().latest());
    let latest = chains.max_by_key(|it| it.epoch()).expect("a config is required");
    let (seated, others): (Vec<_>, _) =
        homes.into_iter().partition(|it| it.sits_in(latest.charter()));
    if seated.is_empty() {
        let needed = latest.committee().quorum();
        return Err(Refusal::TooFew { what: "seated validators", found: 0, needed }.into());
    }
    Ok((seated, others))
}

fn hand_over(options: &Options) -> Result<(Migrated, Plan), Failure> {
    let (homes, unseated) = &open(options)?;
    let places = [
        Vec::from_iter(homes.iter().map(|it| it.file.path().with_file_name(UNDER_WAY))),
        Vec::from_iter(homes.iter().map(|it| it.file.config.data_dir.join(UNDER_WAY))),
    ]
    .concat();
    let (asked, mut earlier) = (options.terms.asked()?, None);
    let sources = Sources::of(options, unseated)?;
    for path in places.iter().filter(|path| path.exists()) {
        earlier = take_up(path, (&asked, &sources), homes)?.map(|it| (path, it)).or(earlier);
    }
    let resumed = earlier.is_some();
    let begin =
        || Ok(UnderWay { proposal: agree(options, homes, unseated)?, asked: Some(asked), sources });
    let (path, mut under_way) = match earlier {
        Some(earlier) => earlier,
        None => {
            // The first config's folder may be read only, and its data folder is not.
            let path = &places[if try_creating(&places[0]).is_ok() { 0 } else { homes.len() }];
            (path, PLAN.save(path, begin)?)
        }
    };
    if under_way.proposal.hand_over.validators.is_empty() {
        for home in homes {
            home.stopped.sign_discarding(&mut under_way.proposal, options.discard_to())?;
        }
        outwait_leases(&under_way.proposal);
        options.approve(&mut under_way.proposal, &homes[0])?;
        // Otherwise a repeat with too few keys would save a plan that no later one completes.
        under_way.proposal.enact(homes[0].chain(), true)?;
        PLAN.save(path, || Ok(&under_way))?;
    }
    let consent = Consent { shared_to: options.shared_to.map(Height), ..Consent::default() };
    let (proposal, mut validators) = (under_way.proposal, Vec::new());
    let newcomers = unseated.iter().filter(|it| it.sits_in(&proposal.plan().charter));
    for home in homes.iter().chain(newcomers) {
        proposal.enact(home.chain(), true)?;
        let ask_folders = |last: &Header| leads_to_base(last, &proposal, homes);
        validators.push(convert(home, Some(&proposal), consent, ask_folders)?);
    }
    let review = Review::of(&proposal, homes[0].chain())?;
    Ok((Migrated { review, resumed, validators, under_way: path.clone() }, proposal.hand_over.plan))
}

impl Options {
    fn approve(&self, proposal: &mut Proposal, home: &Home) -> Result<(), Failure> {
        self.key
            .iter()
            .try_for_each(|key| approve(proposal, key, &self.waive, home.chain()).map(drop))
    }

    /// Nobody reviews this command's plan, and only the earlier release can give a venue room.
    fn check_rooms(&self, proposal: &Proposal) -> Result<(), Failure> {
        let exhausted = proposal.rooms.iter().filter(|room| room.is_exhausted);
        let unnamed = exhausted.filter(|room| !self.without_room.contains(&room.venue.0));
        let venues = Vec::from_iter(unnamed.map(|room| format!("venue {}", room.venue)));
        if venues.is_empty() {
            return Ok(());
        }
        let message = format!(
            "the upgrade would leave {} WITHOUT ROOM for ids, and no new key would give more. If a \
             thief used the highest, free them first with the earlier release's `--free-from`. \
             Otherwise pass `--without-room VENUE` for each. No folder has been sealed",
            venues.join(" and ")
        );
        Err(Failure::new("without_room", message))
    }

    fn discard_to(&self) -> Option<Height> {
        self.discard_to.or(self.terms.height.and(Some(u64::MAX))).map(Height)
    }
}

/// The plan that an earlier run left at `path`, if this run is to finish it. One that no folder
/// waits for is removed.
fn take_up(
    path: &Path,
    (asked, sources): (&Asked, &Sources),
    homes: &[Home],
) -> Result<Option<UnderWay>, Failure> {
    let earlier: UnderWay = PLAN.load(path)?;
    let plan = earlier.proposal.plan();
    let progress = homes.iter().map(|home| home.stopped.progress(plan));
    let progress: Vec<Progress> = progress.collect::<Result<_, _>>()?;
    let is_given = |(id, _): &(_, _)| homes.iter().any(|home| home.validator() == *id);
    let has_all = plan.tokens.iter().all(is_given);
    let was_asked = earlier.asked.clone().or_else(|| Asked::plainly(plan, homes[0].chain()));
    let is_same = was_asked.as_ref() == Some(asked)
        && has_all
        && (plan.online.is_some()
            || plan.tokens.len() == homes.len() && earlier.sources == *sources);

    let is_picked = !earlier.proposal.hand_over.councillors.is_empty();
    let never_began = has_all && !is_picked && progress.iter().all(|it| *it == Progress::Unsealed);
    // Once the new epoch has run, a folder that knows nothing of the plan has lost it since.
    let is_over = match progress.contains(&Progress::Outrun) {
        true => !progress.contains(&Progress::Bound),
        false => !is_same && progress.iter().all(|it| *it == Progress::Converted),
    };
    if never_began || is_over {
        return remove(path).map(|()| None);
    } else if is_same {
        return Ok(Some(earlier));
    }
    let validators = Vec::from_iter(plan.tokens.iter().map(|(id, _)| id.to_string())).join(", ");
    let other_way = match (is_picked, earlier.proposal.calls.is_empty()) {
        (true, _) => "Keep that file, since the council has picked its plan and signs no other",
        // A councillor may have noted its pick, and been cut short before the file had that.
        (false, false) => {
            "Or move that file aside, and repeat this command. If a councillor then refuses as \
             `already_signed`, put the file back and finish it"
        }
        (false, true) => {
            "If no folder is converted, you can instead remove that file and every `sealed.*`, as \
             \"Beginning again\" in docs/operators/upgrading.md says"
        }
    };
    let message = format!(
        "an earlier `migrate all` for validators {validators} was cut short, and had other \
         arguments{}, or other receipts, history or configs. Finish it first: repeat that command, \
         or `sign` and `apply` its plan, {}. {other_way}",
        was_asked.map(|it| format!(" ({it})")).unwrap_or_default(),
        path.display()
    );
    Err(Failure::new("hand_over_under_way", message))
}

fn remove(path: &Path) -> Result<(), Failure> {
    fs::remove_file(path).and_then(|()| sync_name(path)).map_err(|why| unwritable(path, why))
}

/// A plan that the council has called for, that every one of `homes` would sign, and that would then
/// have enough signatures.
fn agree(options: &Options, homes: &[Home], unseated: &[Home]) -> Result<Proposal, Failure> {
    let chain = homes[0].chain();
    homes.iter().try_for_each(Home::try_writing)?;
    let gives_up = options.terms.give_up;
    let height = options.terms.height.map(Height).filter(|_| gives_up);
    options.history.iter().try_for_each(|it| give_history(it, homes, height))?;
    let asked = Reporting { height, is_brief: !gives_up, keeps_token: false };
    let mut first_hand = FirstHand::new(chain, Attempt::JustMade, options.terms.absent());
    let seats = homes.iter().map(|it| (it, false)).chain(unseated.iter().map(|it| (it, true)));
    let reports = seats.map(|(home, has_no_seat)| {
        // One that has left may not know so.
        let report = Report { has_no_seat, ..home.describe(asked)? };
        if gives_up {
            first_hand.add(&report)?;
        }
        Ok(report)
    });
    let mut proposal = options.terms.draft(chain, reports)?;
    // A signer checks the older receipts too, but takes `--height` for consent to their loss.
    let older = std::mem::take(&mut proposal.receipts);
    for header in older.iter().map(|it| &it.header) {
        let is_held = || homes.iter().any(|home| home.stopped.holds(header.height));
        match leads_to_base(header, &proposal, homes) {
            Some(true) => {}
            Some(false) => {
                proposal.undoes_receipt = proposal.undoes_receipt.max(Some(header.height))
            }
            None if options.terms.height.is_none() && is_held() => {}
            None => {
                let message = format!(
                    "no folder leads from height {} to the base any longer, so its receipt cannot be \
                     checked. Add an archive's config, or leave that receipt out",
                    header.height
                );
                return Err(Failure::new("bad_receipt", message).not_final());
            }
        }
    }
    proposal.receipts = older;
    if let Some(height) = proposal.undoes_receipt.filter(|it| Some(it.0) > options.discard_to) {
        return Err(Refusal::NeedsConsent { validator: homes[0].validator(), height }.into());
    }
    options.check_rooms(&proposal)?;
    for home in homes {
        let ask_folders = |last: &Header| leads_to_base(last, &proposal, homes);
        home.stopped.consider_against(
            Some(&first_hand),
            &proposal,
            options.discard_to(),
            options.shared_to.map(Height),
            ask_folders,
        )?;
    }
    proposal.receipts.clear();
    options.approve(&mut proposal, &homes[0])?;
    proposal.count_calls(chain).map_err(|why| match why {
        Refusal::NotCalled { found, needed } => {
            Refusal::TooFew { what: "councillors' keys, as `--key`", found, needed }
        }
        other => other,
    })?;
    Ok(proposal)
}

fn give_history(history: &Path, homes: &[Home], height: Option<Height>) -> Result<(), Failure> {
    let mut refusal = None;
    for home in homes {
        match home.take_history(history, height) {
            Err(gap @ Failure { code: "history_gap", .. }) => refusal = refusal.or(Some(gap)),
            // Another folder may hold the heights that the files have lost.
            Err(flaw @ Failure { code: "bad_history" | "not_held", .. }) => refusal = Some(flaw),
            taken => return taken,
        }
    }
    Err(refusal.expect("a config is required"))
}

/// `header` is below the proposal's heights. No log need hold the base, but one holds the last of
/// those.
fn leads_to_base(header: &Header, proposal: &Proposal, homes: &[Home]) -> Option<bool> {
    homes.iter().find_map(|home| home.stopped.joins(header, proposal.heights.last()?))
}

impl fmt::Display for Migrated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.resumed {
            writeln!(f, "An earlier run of this command was cut short, and is now finished.")?;
        }
        write!(f, "{}", self.review)?;
        self.validators.iter().try_for_each(|converted| write!(f, "\n{converted}"))
    }
}
