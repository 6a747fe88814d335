//! `tidewater council submit`: gathers the signatures on a decree, and has a venue carry it.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use serde::Serialize;
use tidewater_client::{Cycle, Error, Settled, Venue};
use tidewater_types::api::Answer;
use tidewater_types::{
    AccountId, AssetId, Charter, Decree, Digest, Epoch, Failure as Refusal, Height, NewAsset,
    Outcome, Transaction,
};

use super::file::Proposal;
use super::upgraded;
use crate::output::{Failure, Format};
use crate::venue::desk::Desk;

#[derive(clap::Args)]
pub struct Options {
    /// The decree's file, or several copies of it with different councillors' signatures.
    #[arg(required = true, value_name = "DECREE")]
    decrees: Vec<PathBuf>,
    /// Raise the version though this validator is not upgraded. It stops until it is.
    #[arg(long, value_name = "VALIDATOR", value_delimiter = ',')]
    without: Vec<u16>,
    #[command(flatten)]
    desk: Desk,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    serial: u64,
    digest: Digest,
    /// `ok`, or the name of the failure.
    outcome: &'static str,
    message: String,
    /// Where it committed. One that has too few signatures is not sent.
    height: Option<Height>,
    listed: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    name: String,
    asset: AssetId,
    /// It holds the whole supply.
    account: AccountId,
}

/// Fails unless the decree passed.
pub fn run(options: &Options) -> ExitCode {
    options.format.finish_unless(submit(options), |report| {
        let has_failed = report.outcome != Outcome::Ok.code();
        has_failed.then(|| Failure::new("decree_failed", &report.message))
    })
}

fn submit(options: &Options) -> Result<Report, Failure> {
    let (proposal, signer) = (gather(options)?, options.desk.load()?);
    let (decree, state) = (&proposal.decree, proposal.state());
    if !decree.is_approved_by(&state.charter) {
        let (has, needs) = (decree.signatures.len(), state.charter.threshold);
        let message =
            format!("It has {has} of the {needs} signatures that it needs, and was not sent.");
        return Ok(Report {
            message,
            ..Report::new(&proposal, &Outcome::Failed(Refusal::NotApproved))
        });
    }
    let settled = signer.online(async |open| {
        upgraded::check(&open, decree, &options.without).await?;
        open.in_time(hand_in(&open.venue, open.id, &proposal)).await
    })?;
    let Some(Answer::Committed(receipt)) = settled.first().map(|one| &one.answer) else {
        let message = "that id has been withdrawn, so the decree was not handed in; use another";
        return Err(Failure::new("superseded", message));
    };
    let outcome = receipt.result.outcomes.get(0).expect("a receipt has an outcome");
    Ok(Report { height: Some(receipt.certified.header.height), ..Report::new(&proposal, &outcome) })
}

/// A signature names its councillor by number, and a suspension may outlast the council that gave
/// those. So it goes with the latest council's numbers, or with the ones that its id already has.
async fn hand_in(venue: &Venue, id: u64, proposal: &Proposal) -> Result<Vec<Settled>, Error> {
    let (decree, drafted) = (&proposal.decree, &proposal.state().charter);
    let mut forms = vec![decree.clone()];
    if decree.only_suspends() {
        if !venue.has_all_receipts(id).await? {
            venue.client().ask_for_hand_overs().await?;
        }
        let chain = venue.client().chain().latest();
        let since =
            (drafted.epoch.0 + 1..=chain.epoch().0).filter_map(|it| chain.in_epoch(Epoch(it)));
        forms.extend(since.filter_map(|it| renumbered(decree, drafted, it.charter())));
        forms.dedup();
    }
    loop {
        let form = forms.pop().expect("the last one returns");
        match venue.settle(id, Cycle::new(vec![Transaction::Decree(Arc::new(form))])).await {
            Err(Error::IdReused(_) | Error::IdInUse(_)) if !forms.is_empty() => {}
            answer => return answer,
        }
    }
}

/// The decree with the signatures of those who are still in the council of `now`, if they are enough.
fn renumbered(decree: &Decree, drafted: &Charter, now: &Charter) -> Option<Decree> {
    let mut renumbered = Decree { signatures: Vec::new(), ..decree.clone() };
    for &(number, signature) in &decree.signatures {
        if let Some(number) = now.councillor_of(&drafted.councillors[usize::from(number)].key) {
            renumbered.add_signature(number, signature);
        }
    }
    renumbered.is_approved_by(now).then_some(renumbered)
}

/// The first file's decree, with the signatures of all.
fn gather(Options { decrees, desk, .. }: &Options) -> Result<Proposal, Failure> {
    let mut proposal = Proposal::load(&decrees[0], &desk.genesis)?;
    for path in &decrees[1..] {
        let other = Proposal::load(path, &desk.genesis)?.decree;
        if other.digest() != proposal.decree.digest() {
            let message =
                format!("{} and {} are different decrees", decrees[0].display(), path.display());
            return Err(Failure::new("bad_decree", message));
        }
        for (councillor, signature) in other.signatures {
            proposal.decree.add_signature(councillor, signature);
        }
    }
    Ok(proposal)
}

impl Report {
    fn new(Proposal { decree, .. }: &Proposal, outcome: &Outcome) -> Self {
        let message = match outcome {
            Outcome::Failed(refusal) => format!("It changed nothing: {}.", explain(refusal)),
            _ if decree.changes_charter() => {
                "It has passed, and `tidewater epochs` shows when its epoch has begun. A `migrate` \
                 before then keeps only its changes of venues' keys."
                    .into()
            }
            _ => "It is in effect from the next height.".into(),
        };
        let named = |(asset, account, new): (_, _, &NewAsset)| Listed {
            name: new.name.clone(),
            asset,
            account,
        };
        let listed = decree.listings(outcome).into_iter().map(named).collect();
        let (serial, digest) = (decree.serial, decree.digest());
        Self { serial, digest, outcome: outcome.code(), message, height: None, listed }
    }
}

fn explain(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::WrongSerial => {
            "it has passed already, or another decree has voided it. See `council show`, and \
             draft it again if need be"
        }
        Refusal::WrongEpoch => "a new epoch has begun since it was drafted; draft it again",
        Refusal::DecreeExpired => "it has expired; draft it again",
        Refusal::NotApproved => "it is not signed by enough of the present council",
        _ => "one of its orders is not allowed; draft it again to see which",
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Decree {}: {}. {}", self.serial, self.outcome, self.message)?;
        self.listed.iter().try_for_each(|Listed { name, asset, account }| {
            write!(f, "\n{name:?} is asset {asset}, and its supply is in account {account}.")
        })
    }
}
