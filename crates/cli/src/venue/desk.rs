//! What every command that signs for a venue has: its key, its journal, and an id for the job.

use std::path::PathBuf;
use std::time::Duration;

use tidewater_client::{Client, Error, JournalError, Stage, Venue};
use tidewater_node::KeyFile;
use tidewater_types::{Chain, SecretKey, VenueId};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Access, Genesis};
use crate::output::Failure;

/// How often a journal that another program has open is tried again.
const BUSY_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct KeyAndJournal {
    #[command(flatten)]
    pub genesis: Genesis,
    /// The venue's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The file that remembers every id. Keep one for each key. It is made by itself only for a key
    /// that has never settled: `journal recover` rebuilds one that is lost.
    #[arg(long, value_name = "FILE")]
    pub journal: PathBuf,
}

#[derive(clap::Args)]
pub struct Desk {
    #[command(flatten)]
    pub files: KeyAndJournal,
    /// Your name for this cycle or trade. However often the command is run or interrupted, that is
    /// settled at most once for it, and every run that ends gives the same receipts.
    #[arg(long)]
    pub id: String,
    /// Stops waiting after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
}

/// A desk whose files have been read.
pub struct Signer<'a> {
    desk: &'a Desk,
    access: Access,
    key: SecretKey,
}

/// A venue whose journal is open, and when its command stops waiting.
pub struct Open {
    pub venue: Venue,
    deadline: Instant,
}

impl KeyAndJournal {
    /// Reads the genesis and the key. The hand-overs are cached beside the journal, unless elsewhere.
    pub fn load(&self) -> Result<(Access, SecretKey), Failure> {
        let chain = self.genesis.load()?;
        let key = KeyFile::load_for(&self.key, &chain)?;
        if chain.genesis().council.is_none() {
            self.venue(&chain, &key)?;
        }
        let genesis = self.genesis.caching_at(self.journal.with_added_extension("epochs"));
        Ok((genesis.access(Some(&self.key))?, key))
    }

    /// The venue that has the key in the epoch of `chain`.
    pub fn venue(&self, chain: &Chain, key: &SecretKey) -> Result<VenueId, Failure> {
        let message = format!("{} is not the key of a venue of this chain", self.key.display());
        chain
            .charter()
            .venue_of(&key.public())
            .ok_or_else(|| Failure::new("unknown_venue", message))
    }
}

impl Desk {
    /// Reads the genesis and the key.
    pub fn load(&self) -> Result<Signer<'_>, Failure> {
        let (access, key) = self.files.load()?;
        Ok(Signer { desk: self, access, key })
    }
}

impl Signer<'_> {
    /// Connects to the chain, opens the journal, and does one job.
    pub fn online<T>(
        &self,
        job: impl AsyncFnOnce(Open) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.access.online(async |client| job(self.open(client).await?).await)
    }

    async fn open(&self, client: Client) -> Result<Open, Failure> {
        // A longer wait than this would overflow the clock.
        let deadline = Instant::now() + Duration::from_secs(self.desk.timeout.min(u32::MAX.into()));
        let id = self.desk.files.venue(&client.chain(), &self.key)?;
        loop {
            match Venue::open(client.clone(), id, self.key.clone(), &self.desk.files.journal) {
                Err(Error::Journal { source: JournalError::Busy, .. })
                    if Instant::now() < deadline =>
                {
                    sleep(BUSY_PAUSE).await;
                }
                opened => return Ok(Open { venue: opened?, deadline }),
            }
        }
    }
}

impl Open {
    /// Waits for `work` on the cycle of `id`. One that is finished is only read from the journal,
    /// and has no time limit.
    pub async fn in_time<T>(
        &self,
        id: &str,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Failure> {
        if self.venue.stage(id).await == Stage::Finished {
            return Ok(work.await?);
        }
        self.before_deadline(work).await
    }

    /// Waits for `work`, which may need the chain whatever the journal has.
    pub async fn before_deadline<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Failure> {
        let message = "the cycle has no answer yet and may commit; run the same command again";
        let in_time = timeout_at(self.deadline, work).await;
        Ok(in_time.map_err(|_| Failure::new("unanswered", message))??)
    }
}
