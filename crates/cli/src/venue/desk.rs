//! What every command that signs for a venue has: its key, its journal, and an id for the job.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewater_client::{
    Class, Client, Consent, Draft, Error, JournalError, Sender, Settled, Stage, Unused, Venue,
    find_key_in_journal, parse_id, venue_of,
};
use tidewater_node::KeyFile;
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Height, Nonce, SecretKey, VenueId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::chain::{Genesis, block_on, client_of, with_client};
use crate::output::Failure;

/// How a read of the chain can fail, besides in ways that pass by themselves.
const OF_THE_CHAIN: [&str; 7] = [
    "bad_credential",
    "credential_required",
    "forked",
    "migration_needed",
    "not_held",
    "not_permitted",
    "unknown_epoch",
];
/// How often a journal that another program has open is tried again.
const BUSY_PAUSE: Duration = Duration::from_millis(50);
/// Commands take turns at a journal in silence, but a gateway never gives its own up.
const QUIET_TRIES: u32 = 40;
/// How long a command that has run out of time waits to learn whether a hold is the cause.
const HOLDS_WAIT: Duration = Duration::from_secs(2);
/// The journal is given this long even under a shorter `--timeout`, since it may have much to read.
const LEAST_DISK_PATIENCE: Duration = Duration::from_secs(20);
const LOOK_AT_DISK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Desk {
    #[command(flatten)]
    pub genesis: Genesis,
    /// The venue's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A file that keeps your batches and receipts, and is made if it is missing. Nothing is paid
    /// twice if it is lost or old.
    #[arg(long, value_name = "FILE")]
    journal: PathBuf,
    /// Your number for this cycle or trade, such as 270104_00017. However often and wherever the
    /// command is run, that is settled at most once for it.
    #[arg(long, allow_hyphen_values = true)]
    id: String,
    /// Stops waiting after this many seconds. They start again with each receipt, height or
    /// account that arrives, since a large cycle needs many.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
    /// After a restart, pays again what this id's lost receipts show as paid. First check that it is
    /// still owed, and never leave this in a script.
    #[arg(long)]
    repeat_lost: bool,
}

/// A desk whose key is a venue's.
pub struct Signer<'a> {
    desk: &'a Desk,
    chain: Arc<Chain>,
    venue: VenueId,
    key: SecretKey,
    id: u64,
    /// See [`Sender::valid_for`].
    pub valid_for: Option<Duration>,
    /// See [`Sender::trust_chain_time`].
    pub trusts_chain_time: bool,
}

/// A venue whose journal is open, and when its command stops waiting.
pub struct Open {
    pub venue: Venue,
    /// The id of the job.
    pub id: u64,
    deadline: Instant,
    timeout: Duration,
}

impl Desk {
    /// Reads the id, the genesis and the key, and finds the key's venue.
    pub fn load(&self) -> Result<Signer<'_>, Failure> {
        let id = parse_id(&self.id)?;
        let chain = self.genesis.load()?;
        let patience = Duration::from_secs(self.timeout);
        let (venue, key) = load_venue_key(&self.key, Some(&self.journal), &chain, patience)?;
        Ok(Signer { desk: self, chain, venue, key, id, valid_for: None, trusts_chain_time: false })
    }
}

/// Reads a key, and finds the venue whose key it is.
pub fn load_venue_key(
    path: &Path,
    journal: Option<&Path>,
    chain: &Chain,
    patience: Duration,
) -> Result<(VenueId, SecretKey), Failure> {
    let key = KeyFile::load_for(path, chain)?;
    if let Some(journal) = journal {
        find_key_in_journal(journal, chain, &key.public());
    }
    crate::chain::follow_for_key(path, chain, patience)?;
    let venue = venue_of(chain, &key.public()).map_err(|why| {
        Failure::new(why.code(), format!("{} cannot be used: {why}", path.display()))
    })?;
    Ok((venue, key))
}

impl Signer<'_> {
    /// Connects to the chain, opens the journal, and does one job.
    pub fn online<T>(
        &self,
        job: impl AsyncFnOnce(Open) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        block_on(async {
            let client = client_of(&self.chain, self.identity())?;
            // A journal's hand-overs are held against the trusted one.
            if self.chain.awaited().is_some() {
                client.follow_epochs().await?;
            }
            // They also say who the validators are now, so the survey comes after.
            let mut open = self.open(client.clone()).await?;
            let began = Instant::now();
            client.survey().await;
            open.deadline += began.elapsed();
            if self.desk.repeat_lost {
                open.allow_repeat().await?;
            }
            job(open).await
        })
    }

    /// Makes what the job will sign. If that fails, so does this, as [`Open::prepared`] says.
    pub fn prepare<T>(&self, make: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
        make().map_err(|refusal| {
            if refusal.class() == Class::Retry {
                return refusal;
            }
            let asked = self.online(async |open| Ok(open.refuse(refusal.clone()).await));
            asked.unwrap_or_else(|_| in_doubt(refusal, self.id))
        })
    }

    /// The same as [`Signer::online`] without the journal.
    pub fn connect<T>(
        &self,
        job: impl AsyncFnOnce(Client) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        with_client(self.chain.clone(), self.identity(), job)
    }

    fn identity(&self) -> Option<Identity> {
        Identity::venue(&self.chain, self.key.clone())
    }

    async fn open(&self, client: Client) -> Result<Open, Failure> {
        // A longer wait than this would overflow the clock.
        let timeout = Duration::from_secs(self.desk.timeout.min(u32::MAX.into()));
        let deadline = Instant::now() + timeout;
        let sender = Sender::new(client, self.venue, self.key.clone(), Nonce(0))?;
        let sender = sender.valid_for(self.valid_for).trust_chain_time(self.trusts_chain_time);
        let mut tries = 0;
        loop {
            match Venue::open_with(sender.clone(), &self.desk.journal) {
                Err(Error::Journal { source: JournalError::Busy, .. })
                    if Instant::now() < deadline =>
                {
                    tries += 1;
                    if tries == QUIET_TRIES {
                        _ = writeln!(
                            io::stderr(),
                            "waiting for {}, which another program has open. If that is a gateway, \
                             ask it, or name another journal: any will do",
                            self.desk.journal.display()
                        );
                    }
                    sleep(BUSY_PAUSE).await;
                }
                opened => return Ok(Open { venue: opened?, id: self.id, deadline, timeout }),
            }
        }
    }
}

/// A refusal whose id is in doubt must be repeated, or it would pass for "unpaid".
fn in_doubt(refusal: Failure, id: u64) -> Failure {
    let message = format!(
        "{}. The id {id} could not be looked up, and an earlier attempt may have paid it, so repeat \
         this under the same id",
        refusal.message
    );
    Failure { message, class: Some(Class::Retry), ..refusal }
}

impl Open {
    /// A job that begins now.
    pub fn new(venue: Venue, id: u64, timeout: Duration) -> Self {
        Self { venue, id, deadline: Instant::now() + timeout, timeout }
    }

    /// The same job with its whole time again, once its input has been read.
    pub fn restarted(self) -> Self {
        Self::new(self.venue, self.id, self.timeout)
    }

    /// Lets the job's id pay again what a restart has undone.
    pub async fn allow_repeat(&self) -> Result<(), Failure> {
        self.before_deadline(self.venue.allow_repeat(self.id)).await
    }

    /// Passes on what was made for the job to sign. A refusal gains what is known of the id, which
    /// an earlier attempt may have paid.
    pub async fn prepared<T>(&self, made: Result<T, Failure>) -> Result<T, Failure> {
        match made {
            Ok(made) => Ok(made),
            Err(refusal) => Err(self.refuse(refusal).await),
        }
    }

    /// The same for the library's `answer`, which does not tell whether it could look the id up.
    pub async fn signed<T>(&self, answer: Result<T, Failure>) -> Result<T, Failure> {
        match answer {
            Err(refusal) if ["bad_cycle", "malformed_transaction"].contains(&refusal.code) => {
                Err(self.refuse(refusal).await)
            }
            answer => answer,
        }
    }

    /// The same for a draft, some of whose refusals already say what became of the id.
    async fn judged<T>(&self, answer: Result<T, Error>) -> Result<T, Failure> {
        match answer {
            Err(refusal) if refusal.is_refusal() => Err(self.refuse(refusal.into()).await),
            answer => Ok(answer?),
        }
    }

    /// Signs another venue's draft under the job's id.
    pub async fn cosign(&self, draft: &Draft, consent: Consent) -> Result<Draft, Failure> {
        let work = async { Ok(self.venue.cosign(self.id, draft, consent).await) };
        self.judged(self.before_deadline(work).await?).await
    }

    /// What became of the trade under the job's id.
    pub async fn conclude(
        &self,
        drafts: &[Draft],
        allows_renewal: bool,
    ) -> Result<Settled, Failure> {
        let work = async {
            Ok(match allows_renewal {
                true => self.venue.conclude_allowing_renewal(self.id, drafts).await,
                false => self.venue.conclude(self.id, drafts).await,
            })
        };
        self.judged(self.in_time(work).await?).await
    }

    async fn refuse(&self, refusal: Failure) -> Failure {
        if refusal.code == "not_permitted"
            && matches!(self.venue.client().is_suspended().await, Ok(true))
        {
            return Error::Withheld(self.venue.id()).into();
        }
        // A failure to read is no fault of the cycle, and claims nothing of its id.
        if refusal.class() == Class::Retry || OF_THE_CHAIN.contains(&refusal.code) {
            return refusal;
        }
        let unused = self.unless_disk_hangs(self.venue.check_unused(self.id, &refusal.message));
        match unused.await.unwrap_or(Ok(Unused::Unproved)) {
            Ok(Unused::Proved) => {
                let message =
                    format!("{}; nothing was sent, and the id is unused", refusal.message);
                Failure { message, ..refusal }
            }
            Ok(Unused::Unproved) => in_doubt(refusal, self.id),
            Err(error) => error.into(),
        }
    }

    /// Waits for `work` on the job's id. One that is only read from the journal has no time limit.
    pub async fn in_time<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Failure> {
        if Nonce::is_number(self.id)
            && self.unless_disk_hangs(self.venue.has_all_receipts(self.id)).await??
        {
            return Ok(self.unless_disk_hangs(work).await??);
        }
        self.before_deadline(work).await
    }

    /// See [`Venue::stage`].
    pub async fn stage(&self) -> Result<Stage, Failure> {
        self.unless_disk_hangs(self.venue.stage(self.id)).await
    }

    /// See [`Venue::unfinished`].
    pub async fn unfinished(&self) -> Result<Vec<u64>, Failure> {
        self.unless_disk_hangs(self.venue.unfinished()).await
    }

    /// Waits for `work` for as long as the journal goes on taking new jobs.
    async fn unless_disk_hangs<T>(&self, work: impl Future<Output = T>) -> Result<T, Failure> {
        let patience = self.timeout.max(LEAST_DISK_PATIENCE);
        let hung = async {
            while timeout(patience, self.venue.stage(self.id)).await.is_ok() {
                sleep(LOOK_AT_DISK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            done = Box::pin(work) => Ok(done),
            () = hung => Err(Failure::new("unanswered", format!(
                "the journal's disk has not answered for {patience:?}. Whatever was sent may still \
                 commit, so repeat this under the same id"
            ))),
        }
    }

    /// Names the venues that a cycle may be waiting for.
    async fn describe_holds(&self) -> Option<String> {
        let holds = self.venue.client().at_least(Height(0)).holds();
        let holds = timeout_at(Instant::now() + HOLDS_WAIT, holds).await.ok()?.ok()?;
        let venues = Vec::from_iter(holds.iter().map(|hold| hold.venue.to_string())).join(", ");
        let why = "A batch that debits their accounts or moves their assets waits until they have reopened";
        (!holds.is_empty())
            .then(|| format!("These venues are on hold after a restart: {venues}. {why}"))
    }

    /// Waits for `work`, which may need the chain whatever the journal has.
    pub async fn before_deadline<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Failure> {
        let message = "the cycle has no answer yet and may commit; run the same command again, \
                       with a longer --timeout if this recurs, or withdraw the id";
        let progress = self.venue.progress(self.id);
        let (mut work, mut deadline) = (pin!(work), self.deadline);
        loop {
            if let Ok(done) = timeout_at(deadline, &mut work).await {
                return Ok(done?);
            }
            match progress.fetched_at().map(|at| Instant::from_std(at) + self.timeout) {
                Some(later) if later > deadline => deadline = later,
                _ => {
                    self.venue.client().check_unforked()?;
                    let why = match self.venue.client().describe_unreachable() {
                        None => self.describe_holds().await,
                        unreachable => unreachable,
                    };
                    let why = why.map(|why| format!(". {why}")).unwrap_or_default();
                    return Err(Failure::new("unanswered", format!("{message}{why}")));
                }
            }
        }
    }
}
