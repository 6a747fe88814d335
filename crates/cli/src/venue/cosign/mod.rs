//! `tidewater cosign`: one batch that several venues sign, each under an id of its own.
//!
//! The batch uses up each signer's id, so whatever fails, running the same command again mends it.

pub mod review;
mod totals;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{fmt, fs, io};

use futures_util::future::try_join_all;
use serde::Serialize;
use tidewater_client::{Client, Consent, Draft, Error, Settled, parse_id};
use tidewater_settings::Opening;
use tidewater_types::{Chain, Digest, Nonce, VenueId, Wire};

use self::review::{Deadline, Review};
use super::cycle_file::CycleFile;
use super::desk::{Desk, Open, Signer};
use super::submit::Fate;
use crate::anchored::Anchored;
use crate::chain::{Genesis, known_venue, with_client};
use crate::files::{replace_only, unreadable, unwritable, write_whole};
use crate::output::{Failure, Format};

/// How many accounts of other venues a review asks about at a time.
const READS_AT_ONCE: usize = 32;

pub const EXPIRED: &str = "This draft has expired (verified), which does not end the trade. Have it \
                           drafted again under the same ids, or withdraw it";

#[derive(clap::Subcommand)]
pub enum Step {
    /// Signs a batch that other venues must sign too, and writes the draft to hand to them.
    Draft(DraftOptions),
    /// Says in plain words what signing a draft would agree to. It needs no network. On a private
    /// chain, `--key` or `--accounts` shows which accounts are yours.
    Review(ReviewOptions),
    /// Co-signs a draft that names your id. Of all that you sign under it, at most one commits.
    Sign(SignOptions),
    /// Sends the batch once every signature is here, or else waits for another signer to. Verifies
    /// its receipt. It withdraws a trade that can no longer commit.
    Settle(SettleOptions),
    /// Cancels a trade that you drafted or co-signed, unless it has committed.
    Withdraw(EndOptions),
}

/// A desk that gives another venue an option, and so checks its deadline.
#[derive(clap::Args)]
struct SigningDesk {
    /// Signs even if the deadline is too distant by this machine's clock. Pass it only if that clock
    /// is known to be slow.
    #[arg(long)]
    trust_chain_time: bool,
    #[command(flatten)]
    desk: Desk,
}

impl SigningDesk {
    fn load(&self) -> Result<Signer<'_>, Failure> {
        let mut signer = self.desk.load()?;
        signer.trusts_chain_time = self.trust_chain_time;
        Ok(signer)
    }
}

#[derive(clap::Args)]
pub struct DraftOptions {
    /// The transactions, one a line. Put both sides of a trade in one `settle`.
    cycle: PathBuf,
    /// A CSV file of your own names for accounts, such as IBANs, which the lines may then use. An
    /// amount beside a name is in whole units, such as "98.50".
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
    /// A venue that must sign too, and its own id for the trade, such as 1:270104_00042. Give it once
    /// for each, up to 15.
    #[arg(long, value_name = "VENUE:ID", required = true)]
    cosigner: Vec<String>,
    /// Where to write the draft. It replaces no file but a draft.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long the batch can commit, and so how long another signer can keep it as an option.
    /// After that, the same command drafts it again.
    #[arg(long, value_name = "SECONDS", default_value_t = Draft::USUAL_LIFE.as_secs())]
    valid_for: u64,
    #[command(flatten)]
    desk: SigningDesk,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct ReviewOptions {
    /// The draft.
    draft: PathBuf,
    /// Your venue's number.
    #[arg(long)]
    venue: u16,
    /// On a private chain, your key or a read key, with which to ask which accounts are yours.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// On a private chain, your opening, which tells that of your first accounts with no network.
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct SignOptions {
    /// The draft.
    draft: PathBuf,
    /// The digest that `review` showed, so that you sign just what you have read.
    #[arg(long, value_name = "DIGEST")]
    agree: String,
    /// Where to write the draft with your signature. It replaces no file but a draft.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Refuses a draft that its venue could keep as an option for longer than this.
    #[arg(long, value_name = "SECONDS", default_value_t = Consent::DEFAULT.longest.as_secs())]
    max_valid_for: u64,
    /// Signs even if the batch waits for another of its venue's nonces, and so commits only when
    /// that venue chooses.
    #[arg(long)]
    allow_after: bool,
    /// Signs even if you signed another draft of this trade. That gives its venue a new option at
    /// the old price.
    #[arg(long)]
    allow_renewal: bool,
    #[command(flatten)]
    desk: SigningDesk,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct SettleOptions {
    /// Copies of the draft that have other venues' signatures. If the journal is lost, give one.
    drafts: Vec<PathBuf>,
    /// As a cosigner, does not withdraw when the draft expires, so that you can sign a renewal.
    #[arg(long)]
    allow_renewal: bool,
    #[command(flatten)]
    end: EndOptions,
}

#[derive(clap::Args)]
pub struct EndOptions {
    #[command(flatten)]
    desk: Desk,
    /// Saves the batch with its receipt in this folder, as VENUE-NONCE.json.
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

/// A draft that has been written.
#[derive(Serialize)]
struct Written {
    file: PathBuf,
    digest: Digest,
    unsigned: Vec<VenueId>,
    #[serde(flatten)]
    deadline: Deadline,
}

#[derive(Serialize)]
#[serde(transparent)]
struct Ending(Fate);

pub fn run(step: &Step) -> ExitCode {
    match step {
        Step::Draft(options) => options.format.finish(draft(options)),
        Step::Review(options) => options.format.finish(review(options)),
        Step::Sign(options) => options.format.finish(sign(options)),
        Step::Settle(options) => options.end.finish(settle(options), true),
        Step::Withdraw(options) => options.finish(withdraw(options), false),
    }
}

fn draft(options: &DraftOptions) -> Result<Written, Failure> {
    let (signer, directory) = (options.desk.load()?, options.directory.as_deref());
    let (transactions, mut cosigners) = signer.prepare(|| {
        let transactions = CycleFile::read(&options.cycle, directory, &signer)?.transactions;
        let cosigners = options.cosigner.iter().map(|text| parse_cosigner(text));
        Ok((transactions, cosigners.collect::<Result<Vec<_>, _>>()?))
    })?;
    cosigners.sort_unstable();
    signer.online(async |open| {
        open.prepared(check_out(&options.out)).await?;
        let valid_for = Duration::from_secs(options.valid_for);
        let drafted = open.venue.draft(open.id, transactions, &cosigners, valid_for);
        let draft = open.signed(open.before_deadline(drafted).await).await?;
        write(&options.out, &draft, open.venue.client().chain())
    })
}

pub fn parse_cosigner(text: &str) -> Result<(VenueId, u64), Failure> {
    let named = text.split_once(':').and_then(|(venue, id)| Some((venue.parse().ok()?, id)));
    let Some((venue, id)) = named else {
        let message = format!(
            "--cosigner {text} must be a venue and its own id for the trade, such as \
             1:270104_00042; ask that venue for its id"
        );
        return Err(Failure::new("bad_id", message));
    };
    Ok((VenueId(venue), parse_id(id)?))
}

fn review(options: &ReviewOptions) -> Result<Review, Failure> {
    let chain = options.genesis.load()?;
    let draft = read(&options.draft)?;
    // This follows its hand-overs, which may have admitted the reader. The review judges it.
    _ = draft.verify(&chain);
    let reader = known_venue(&chain, options.venue)?;
    let mut review = Review::new(&draft, chain.clone(), reader).map_err(Error::from)?;
    if let Some(path) = &options.accounts {
        let unnamed = || {
            Failure::new(
                "bad_accounts_file",
                format!("{} is no opening of this genesis", path.display()),
            )
        };
        let opening = Opening::load(path, chain.genesis())?.ok_or_else(unnamed)?;
        let own = |id| Some((id, opening.accounts.get(&id)?.0.with_balance(0)));
        review.describe(review.undescribed().into_iter().filter_map(own));
    }
    if let Some(key) = &options.key {
        let identity = crate::chain::load_identity(key, &chain)?;
        with_client(chain, Some(identity), async |client| describe(&mut review, &client).await)?;
    }
    Ok(review)
}

/// Asks the chain about the accounts that the draft does not prove.
pub async fn describe(review: &mut Review, client: &Client) -> Result<(), Failure> {
    // An account's keeper never changes, so this machine's clock need not vouch for the height.
    let now = client.at_least(client.header_of_an_honest_validator().await?.header.height);
    review.describe(now.own_accounts(&review.undescribed()).await?);
    // Each further question takes a commit of the draft's short life, and is answered only if the
    // reader has a right on the account. So they end once that finds nothing.
    let read = |id| async move { now.account(id).await.map(|read| read.value.map(|it| (id, it))) };
    let mut found = Vec::new();
    for ids in Vec::from_iter(review.undescribed()).chunks(READS_AT_ONCE) {
        let answers = try_join_all(ids.iter().copied().map(read)).await?;
        if answers.iter().all(Option::is_none) {
            break;
        }
        found.extend(answers.into_iter().flatten());
    }
    review.describe(found);
    Ok(())
}

fn sign(options: &SignOptions) -> Result<Written, Failure> {
    let signer = options.desk.load()?;
    let draft = signer.prepare(|| {
        let draft = read(&options.draft)?;
        if draft.batch().digest().to_string() != options.agree {
            let file = options.draft.display();
            let message = format!("{file} is not the draft that you agreed to; review it again");
            return Err(Failure::new("bad_draft", message));
        }
        Ok(draft)
    })?;
    let consent = Consent {
        longest: Duration::from_secs(options.max_valid_for),
        after: options.allow_after,
        renewal: options.allow_renewal,
    };
    signer.online(async |open| {
        open.prepared(check_out(&options.out)).await?;
        let signed = open.cosign(&draft, consent).await?;
        write(&options.out, &signed, open.venue.client().chain())
    })
}

fn settle(options: &SettleOptions) -> Result<Fate, Failure> {
    let signer = options.end.desk.load()?;
    let drafts: Vec<Draft> =
        signer.prepare(|| options.drafts.iter().map(|path| read(path)).collect())?;
    signer.online(async |open| {
        options.end.keep(&open, &open.conclude(&drafts, options.allow_renewal).await?)
    })
}

fn withdraw(options: &EndOptions) -> Result<Fate, Failure> {
    options.desk.load()?.online(async |open| {
        let (first_nonce, last_nonce) = Nonce::all_of(open.id).into_inner();
        let ended = open.in_time(open.venue.withdraw_marked(open.id)).await?;
        match &ended.batches[..] {
            [] => {
                let anchored = Anchored(ended.is_anchored);
                Ok(Fate::Superseded { first_nonce, last_nonce, anchored })
            }
            // If the journal knows the trade, it must be that one.
            [paid] if paid.batch.signature_count() > 1 => {
                match open.venue.conclude(open.id, &[]).await {
                    Ok(_) | Err(Error::UnknownId(_)) => options.keep(&open, paid),
                    Err(error) => Err(error.into()),
                }
            }
            _ => Err(Error::IdReused(open.id).into()),
        }
    })
}

impl EndOptions {
    fn keep(&self, open: &Open, settled: &Settled) -> Result<Fate, Failure> {
        Fate::keep(open.venue.client(), settled, self.receipts.as_deref())
    }

    /// Reports the trade's answer, and fails unless it committed just if it was `meant_to`.
    fn finish(&self, fate: Result<Fate, Failure>, meant_to: bool) -> ExitCode {
        self.format.finish_unless(fate.map(Ending), |ending| match (ending.0.loss(), meant_to) {
            (Some(loss), true) => Some(Failure::new(loss.code, ending)),
            (None, false) => Some(super::withdraw::already_committed()),
            _ => None,
        })
    }
}

pub fn read(path: &Path) -> Result<Draft, Failure> {
    let bytes = fs::read(path).map_err(|why| unreadable(path, why))?;
    Draft::decode(&bytes.into()).map_err(|why| unreadable(path, why))
}

/// This comes before anything is signed, and after a missing journal has been made.
fn check_out(path: &Path) -> Result<(), Failure> {
    // The draft is renamed into place, so it would replace a link or a device, and not be written to it.
    if path.symlink_metadata().is_ok_and(|found| !found.is_file()) {
        return Err(unwritable(path, io::Error::other("it is not a plain file; name another")));
    }
    replace_only("a draft", b"tidewater draft ", path)
}

fn write(path: &Path, draft: &Draft, chain: &Chain) -> Result<Written, Failure> {
    let deadline = Deadline::of(draft, chain).map_err(Error::from)?;
    write_whole(path, &draft.encode(), |from, to| fs::rename(from, to))?;
    let (digest, unsigned) = (draft.batch().digest(), draft.unsigned());
    Ok(Written { file: path.into(), digest, unsigned, deadline })
}

impl fmt::Display for Written {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "wrote {}, which ", self.file.display())?;
        match &self.unsigned[..] {
            [] => write!(f, "has every signature"),
            unsigned => write!(f, "waits for {}", review::venues(unsigned)),
        }?;
        write!(f, ".\nAnother signer can keep it as an option {}.", self.deadline)
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Fate::Committed(summary) => write!(f, "{summary}"),
            Fate::Superseded { anchored, .. } => {
                write!(
                    f,
                    "NOT committed, and it never will be: your id is withdrawn (verified){anchored}"
                )
            }
            Fate::Expired { anchored, .. } => write!(f, "{EXPIRED}{anchored}"),
        }
    }
}
