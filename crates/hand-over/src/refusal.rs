//! Why a step of a hand-over was refused, and the way on.

use tidewater_store::StoreError;
use tidewater_types::{Digest, Epoch, Flaw, Height, ProofError, ValidatorId, VenueId};

/// Why a step was refused. Unless the disk failed, nothing has changed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each case's message says what it and its fields are")]
pub enum Refusal {
    #[error(
        "validator {validator}'s folder is not drained: {problem}. A venue may hold a receipt for \
         a height that no folder has. Keep the venues stopped, start the validators with the \
         program that they last ran, wait ten seconds once they commit, stop them, and begin again \
         with `report`. If they cannot commit, see `--give-up` in docs/operators/restarting.md"
    )]
    NotDrained { validator: ValidatorId, problem: String },
    #[error(
        "validator {validator} holds a certificate for height {height}, which this plan leaves \
         out. Draft again from new reports, with that validator's among them. To go on without \
         that height, see `--give-up` in docs/operators/restarting.md"
    )]
    WouldGiveUp { validator: ValidatorId, height: Height },
    #[error(
        "validator {validator}'s vertices lead to height {height}, whose number this plan would use \
         again. Draft again from new reports, with that validator's among them"
    )]
    WouldNumberAgain { validator: ValidatorId, height: Height },
    #[error(
        "this folder holds a certificate for height {0}, with payments that the hand-over leaves \
         out and that its signers did not know of. Tell the other operators and the venues. Then \
         pass `--give-up`, which sets those heights aside in the folder"
    )]
    PaidAboveBase(Height),
    #[error(
        "a receipt or a report shows payments up to height {0}, which these folders do not lead to. \
         They may be old images. Draft again with the report of a folder that has that height. If \
         none has, see `--give-up` in docs/operators/restarting.md"
    )]
    Refuted(Height),
    #[error(
        "this plan would undo payments up to height {height}, which validator {validator}'s folder, \
         a report or a receipt shows. Nothing is sealed. To keep them, draft again with no \
         `--height`, from new reports of every validator, including any that has left or awaits \
         its seat. Give one of those reports the exported history, as `--history`. To give them \
         up, pass `--discard-to {height}`"
    )]
    NeedsConsent { validator: ValidatorId, height: Height },
    #[error(
        "validator {validator} has no seat, and only its report has the heights up to {height}. \
         Keys that have been retired since could have forged those. If you trust its operator, \
         pass `--height {height}`. Otherwise leave that report out"
    )]
    Unanchored { validator: ValidatorId, height: Height },
    #[error(
        "validators {ids} gave no report, and were running when the others stopped. If the others' \
         disks are old images, only they hold the newest receipts. Give their reports too. If they \
         can give none, pass `--absent {ids}`",
        ids = listed(.0)
    )]
    Awaited(Vec<ValidatorId>),
    #[error(
        "this plan was not drafted from validator {validator}'s latest report, and its folder has \
         gone on to height {height}. Destroy the plan, and begin again with `report`"
    )]
    Outrun { validator: ValidatorId, height: Height },
    #[error(
        "the plan's last heights do not follow from its vertices and parcels; {}",
        .0.map_or("have someone else draft it".into(), |id| {
            format!("draft again without validator {id}'s report, from which it took them")
        })
    )]
    FalselyRebuilt(Option<ValidatorId>),
    #[error(
        "this plan goes back to a height {0} that is of a fork's side which an earlier hand-over gave \
         up. Draft again with `--height`, and list first a report of the side that was kept"
    )]
    LostSide(Height),
    #[error("the plan's {0}; draft it again")]
    BadOrders(#[from] Flaw),
    #[error(
        "validator {validator}'s folder has a state only at height {height}, and the plan does not \
         lead from there to its base. Leave it out, and have it only `apply` the hand-over. Or let \
         it catch up, and begin again. With `--give-up`, have someone else draft from new reports, \
         made with the plan's `--height` if it has one"
    )]
    Behind { validator: ValidatorId, height: Height },
    #[error(
        "validator {validator}'s folder stops at height {height}, and nothing shows whether that \
         leads to the base or is of a fork. Run `apply` while a validator that holds the heights \
         between is running, with `--key` if strangers may not read it. If none holds them, pass \
         `--shared-to {height}` if the chain has not forked, or else the last height before the \
         fork. But if no disk has the base any longer, keep this folder as it is: give it another \
         validator's epochs.json, and hand over again with `--give-up`"
    )]
    SideUnknown { validator: ValidatorId, height: Height },
    #[error(
        "validator {validator} is an archive on the other side of a fork, and nothing shows where \
         after height {start} that began. It may hold the only copy of the history before. Run \
         `apply` while an archive of the kept side is running, or pass the last height that both \
         sides share as `--shared-to`"
    )]
    ForkUnplaced { validator: ValidatorId, start: Height },
    #[error(
        "this folder is bound to the plan {0}, and signs no other: it is being converted, the chain \
         has no council, or an earlier release sealed it. Finish that plan; or, if a quorum signs \
         another, `apply` that one"
    )]
    Sealed(Digest),
    #[error(
        "you have signed the plan {0} to end this epoch, and a councillor signs one only, or the \
         chain could fork. Pass your signed copy of that plan on to the other councillors"
    )]
    Picked(Digest),
    #[error(
        "{found} councillors have called for this plan, and it needs {needed}. Nothing is sealed. \
         Have the councillors `sign` it first, and then sign the copy that they give"
    )]
    NotCalled { found: usize, needed: usize },
    #[error(
        "this needs the final signatures of {needed} councillors, and has {found}. Now that a quorum \
         of validators has signed, have the councillors `sign` those copies, and give theirs too"
    )]
    NotPicked { found: usize, needed: usize },
    #[error(
        "you signed decree {serial}, which suspends venue {venue}, and this plan does not show that \
         suspension to be kept. Have it drafted again with a `suspend` order. If the decree never \
         passed, or a `resume` has PASSED since, add `--waive {name}`"
    )]
    DropsSuspension { venue: VenueId, serial: u64, name: String },
    #[error(
        "you signed decree {serial}, which decides {office}, and this plan may give a power back to \
         {}. Have it drafted again, from reports with no `--brief`, with a `suspend` order for that \
         venue, and a `remove` if it would get a new key. Once the chain runs, pass the decree again, \
         and only then resume it or give it a key. If the decree never passed, \
         or has been replaced since, add `--waive {name}`",
        .venue.map_or("some venue".into(), |venue| format!("venue {venue}"))
    )]
    RestoresOffice { office: String, venue: Option<VenueId>, serial: u64, name: String },
    #[error(
        "you signed decree {serial}, which ends the key of venue {venue}, and under this plan that \
         key works. Have it drafted again with that order, or with a `suspend`. If the decree never \
         passed, or has been replaced since, add `--waive {name}`"
    )]
    RestoresKey { venue: VenueId, serial: u64, name: String },
    #[error(
        "this plan gives venue {venue} the new key of a pending decree, and you signed decree \
         {serial}, which replaces that one and does not give it that key. Have it drafted again with \
         a `rekey` or a `remove` order for that venue. If decree {serial} never passed, add `--waive \
         {name}`"
    )]
    InstallsKey { venue: VenueId, serial: u64, name: String },
    #[error(
        "a report shows that the council took a power from venue {0}, and a new key would have that \
         power back. Draft again with no `rekey` of that venue. Once the chain runs, pass the lost \
         decree again, and only then give it the key"
    )]
    RekeysOusted(VenueId),
    #[error(
        "your reports prove decree {0}, and this plan hides that it undoes or drops that. Have \
         someone else draft from every report that you have"
    )]
    HidesDecree(u64),
    #[error(
        "the upgrade leaves venue {0} without room for ids, and this plan does not say so. Have \
         someone else draft from new reports"
    )]
    HidesRoom(VenueId),
    #[error(
        "this plan loses heights from before epoch {epoch}, when another council sat, and nothing \
         proves what that council had decided by then. Have it drafted again from the report of a \
         validator that still has its `epochs.json.council`. If none has, ask the former councillors \
         which venues they suspended or took a power from, and have a `suspend` order added for \
         each. Only then add `--waive {name}`"
    )]
    FormerCouncil { epoch: Epoch, name: String },
    #[error(
        "you signed decree {serial}, which may have begun a new epoch in the heights that are lost. \
         This plan would then be a rival of its hand-over, and bring the old keys back. Ask every \
         operator for its epochs.json, and the venues for `tidewater epochs --json` or their newest \
         receipts. If any has a later epoch, `apply` that first. If none has, add `--waive {name}`"
    )]
    MayHaveBegun { serial: u64, name: String },
    #[error(
        "a decree has ended the epoch in validator {0}'s folder, and any other plan would be a rival \
         of that decree's hand-over. Start the validators, and they finish it. If they cannot, \
         `draft --give-up` with that validator's report and no `--height` makes the plan that does. \
         If it makes another, the report is false: leave it out, as `--absent`"
    )]
    Ending(ValidatorId),
    #[error(
        "this folder has forgotten what it signed, and the plan lacks its latest token, so it \
         could not help to start the new epoch. Make a new report, and draft again"
    )]
    StaleToken,
    #[error(
        "a plan that gives heights up is judged by every validator's report, and none from {ids} is \
         shown to be of this attempt. All must give `report` and `sign` the same new `--attempt NAME`. \
         Get the reports from their own operators, never from the drafter, and give them all as \
         `--reports`, or give `all` their configs. If they cannot report, pass `--absent {ids}`: a receipt that only they hold is \
         then undone",
        ids = listed(.0)
    )]
    Unheard(Vec<ValidatorId>),
    #[error(
        "a report shows that venue {0} was suspended, or lost a power as an issuer, an \
         administrator or a lister, and this plan would undo that. Draft again \
         from every report, or with a `suspend` order"
    )]
    LiftsSuspension(VenueId),
    #[error(
        "this plan and your reports differ on whether the chain has forked, or on the account numbers \
         that both sides may have given out. Have someone else draft from every report that you have"
    )]
    MisstatesFork,
    #[error("validator {validator}'s report {problem}")]
    BadReport { validator: ValidatorId, problem: String },
    #[error("this needs {needed} {what}, and has {found}; give the files of more")]
    TooFew { what: &'static str, found: usize, needed: usize },
    #[error(
        "no report has the state at {}; give the report of a folder that has. A report holds only \
         its last 256 heights, unless it is made with `--height`",
        .0.map_or("any certified height".into(), |height| format!("height {height}"))
    )]
    NoBase(Option<Height>),
    #[error(
        "some folder cannot rebuild the state at height {height}, which validator {holder} has \
         reported, and no report carries it. Have that validator report again, with no `--brief`, \
         and with the same `--height` if you chose one. If that does not help, choose a higher \
         height, or leave its report out"
    )]
    NoState { holder: ValidatorId, height: Height },
    #[error(
        "{absent} validators have not signed. With more than {most}, liars among the signers could \
         hide a payment above the base. Get more signatures, or pass `--allow-absent`"
    )]
    TooManyAbsent { absent: usize, most: usize },
    #[error(
        "{absent} validators gave no report. With more than {most}, liars among the others could \
         hide a payment above the base. Get more reports, or draft with `--give-up`"
    )]
    TooManyUnreported { absent: usize, most: usize },
    #[error("the files are of two plans, {0} and {1}; give the signed copies of one")]
    OtherPlan(Digest, Digest),
    #[error("the key is no councillor's in the epoch that ends; a validator signs with `--config`")]
    NotACouncillor,
    #[error("{0}; check the genesis, the epochs file and the plan")]
    BadPlan(#[from] ProofError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the folder has no checkpoint, so it needs the opening accounts: {0}")]
    NoOpening(String),
}

fn listed(validators: &[ValidatorId]) -> String {
    Vec::from_iter(validators.iter().map(ToString::to_string)).join(",")
}

impl Refusal {
    /// A name for the refusal that will not change.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotDrained { .. } => "not_drained",
            Self::WouldGiveUp { .. }
            | Self::WouldNumberAgain { .. }
            | Self::PaidAboveBase(_)
            | Self::Refuted(_)
            | Self::NeedsConsent { .. }
            | Self::Outrun { .. } => "would_give_up",
            Self::Unheard(_) | Self::Awaited(_) => "reports_missing",
            Self::Unanchored { .. } => "unanchored",
            Self::BadOrders(_) | Self::LiftsSuspension(_) | Self::DropsSuspension { .. } => {
                "bad_orders"
            }
            Self::RestoresOffice { .. }
            | Self::RestoresKey { .. }
            | Self::InstallsKey { .. }
            | Self::RekeysOusted(_)
            | Self::FormerCouncil { .. } => "bad_orders",
            Self::Ending(_) | Self::MayHaveBegun { .. } => "epoch_ending",
            Self::Behind { .. } => "too_far_behind",
            Self::SideUnknown { .. } | Self::ForkUnplaced { .. } => "side_unknown",
            Self::Sealed(_) | Self::Picked(_) => "already_signed",
            Self::StaleToken => "stale_token",
            Self::BadReport { .. } => "bad_report",
            Self::TooFew { .. } | Self::NotCalled { .. } | Self::NotPicked { .. } => "too_few",
            Self::NoBase(_) | Self::NoState { .. } => "no_base",
            Self::TooManyAbsent { .. } | Self::TooManyUnreported { .. } => "too_many_absent",
            Self::BadPlan(ProofError::RivalHandOver(_)) => "forked",
            Self::OtherPlan(..)
            | Self::FalselyRebuilt(_)
            | Self::LostSide(_)
            | Self::MisstatesFork
            | Self::HidesDecree(_)
            | Self::HidesRoom(_)
            | Self::BadPlan(_) => "bad_plan",
            Self::NotACouncillor => "not_a_councillor",
            Self::Store(error) => error.code(),
            Self::NoOpening(_) => "bad_accounts_file",
        }
    }
}
