//! Keeps a directory, and what the chain has proved of its accounts, up to date for many requests.
//!
//! Invariant: however many requests wait, one thread looks at the file, and one task asks the
//! chain. Those that arrive while it asks share the next round of questions.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tidewater_client::Client;
use tidewater_types::Epoch;
use tokio::time::timeout;

use super::Directory;
use super::translate::{Known, Pass, Wanted};
use crate::output::Failure;
use crate::threads::{compute, joined};
use crate::venue::assets::Assets;

/// How many bad rows are listed each time that the file changes.
const MOST_WARNINGS: usize = 20;
/// Parsing 333,000 rows takes about half a second, so a file that takes this long has hung.
const LEAST_DISK_PATIENCE: Duration = Duration::from_secs(20);

/// A directory's file.
pub struct Translator {
    path: PathBuf,
    warn: fn(&str),
    /// It is held while the file is read, so no worker of a runtime may take it.
    last: Mutex<Option<Arc<Edition>>>,
    turn_at_file: Arc<tokio::sync::Mutex<()>>,
}

/// A file's inode, its length, and when it last changed.
type Version = (u64, u64, i64, i64);

/// One version of the file in one epoch.
struct Edition {
    version: Option<Version>,
    /// A hand-over may give up the opening of an account, whose number is then opened again.
    epoch: Epoch,
    known: Mutex<Arc<Known>>,
    next_round: Mutex<Option<(Wanted, Round)>>,
    turn_to_ask: tokio::sync::Mutex<()>,
}

type Round = Shared<BoxFuture<'static, Result<Arc<Known>, Failure>>>;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic under the lock")
}

impl Translator {
    /// `warn` is told of each bad row, once for each version of the file.
    pub fn new(path: &Path, warn: fn(&str)) -> Arc<Self> {
        let (last, turn_at_file) = Default::default();
        Arc::new(Self { path: path.into(), warn, last, turn_at_file })
    }

    /// Reads the file if it has changed, and fails if none of its names can be used. This blocks.
    pub fn refresh(&self, client: &Client) -> Result<Arc<Directory>, Failure> {
        self.current(client).known().directory.clone()
    }

    /// The cycle's file `bytes`, with numbers for its names and smallest units for their amounts.
    /// It waits for the chain no longer than `patience`, and what it has asked for is kept even so.
    pub async fn translate(
        self: &Arc<Self>,
        client: &Client,
        (bytes, name): (Bytes, &str),
        patience: Duration,
    ) -> Result<Vec<u8>, Failure> {
        let unanswered = |who: &str| {
            let why = "so the cycle's names could not be checked. Repeat it under the same id";
            Failure::new("unanswered", format!("{who} has not answered in time, {why}"))
        };
        // This asks nobody while the client's lease on its epoch holds.
        client.follow_epochs().await?;
        let edition = timeout(patience.max(LEAST_DISK_PATIENCE), self.look_at_file(client)).await;
        let edition = edition.map_err(|_| unanswered("the directory's disk"))?;
        let pass = |known: Arc<Known>, wanted| {
            let (bytes, name) = (bytes.clone(), name.to_owned());
            let is_confined = client.confined_to().is_some();
            compute(move || {
                let mut pass = Pass { known: &known, is_confined, wanted };
                let translated = pass.translate_lines(&encoding_rs::UTF_8.decode(&bytes).0, &name);
                translated.map(|it| (it, pass.wanted.unwrap_or_default()))
            })
        };
        let (translated, wanted) = pass(edition.known(), Some(Wanted::default())).await?;
        if wanted.is_empty() {
            return Ok(translated);
        }
        drop(translated);
        let learnt = timeout(patience, self.join_round(&edition, client, wanted)).await;
        Ok(pass(learnt.map_err(|_| unanswered("the chain"))??, None).await?.0)
    }

    #[expect(clippy::disallowed_methods, reason = "the job keeps the turn, so only one runs")]
    async fn look_at_file(self: &Arc<Self>, client: &Client) -> Arc<Edition> {
        let turn = self.turn_at_file.clone().lock_owned().await;
        let (translator, client) = (self.clone(), client.clone());
        joined(tokio::task::spawn_blocking(move || (translator.current(&client), turn).0).await)
            .await
    }

    #[expect(clippy::disallowed_methods, reason = "its callers may block")]
    fn current(&self, client: &Client) -> Arc<Edition> {
        let mut last = lock(&self.last);
        let file = self.path.metadata().ok();
        let version = file.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        let epoch = client.chain().latest().epoch();
        let assets = match last.as_ref().filter(|it| it.epoch == epoch) {
            Some(same) if same.version == version => return same.clone(),
            Some(older) => older.known().assets.clone(),
            None => Assets::new(client.chain()).into(),
        };
        let known = Known::new(Directory::read(&self.path).map(Arc::new), assets);
        let told = last.as_ref().filter(|it| it.version == version).map(|it| it.known());
        self.warn_of_news(told.as_deref(), &known);
        let (known, (next_round, turn_to_ask)) = (Mutex::new(known.into()), Default::default());
        last.insert(Edition { version, epoch, known, next_round, turn_to_ask }.into()).clone()
    }

    /// Adds `wanted` to a round that has yet to begin, so its answers are newer than this call.
    fn join_round(
        self: &Arc<Self>,
        edition: &Arc<Edition>,
        client: &Client,
        wanted: Wanted,
    ) -> Round {
        let mut next = lock(&edition.next_round);
        let (all, round) = next.get_or_insert_with(|| {
            let task = tokio::spawn(self.clone().ask(edition.clone(), client.clone()));
            (Wanted::default(), task.then(joined).boxed().shared())
        });
        all.accounts.extend(wanted.accounts);
        all.witnesses |= wanted.witnesses;
        round.clone()
    }

    async fn ask(
        self: Arc<Self>,
        edition: Arc<Edition>,
        client: Client,
    ) -> Result<Arc<Known>, Failure> {
        let _turn = edition.turn_to_ask.lock().await;
        let (wanted, _) = lock(&edition.next_round).take().expect("each round has one task");
        let before = edition.known();
        let (directory, mut assets) = (before.directory.clone()?, Assets::clone(&before.assets));
        let witnesses = if wanted.witnesses { directory.witnesses() } else { BTreeSet::new() };
        assets.learn_all(&client, &wanted.accounts, &witnesses).await?;
        let mut known = compute(move || Known::new(Ok(directory), assets.into())).await;
        known.has_witnesses = before.has_witnesses || wanted.witnesses;
        self.warn_of_news(Some(&before), &known);
        *lock(&edition.known) = known.into();
        Ok(edition.known())
    }

    /// `told` is what was known of the same version of the file.
    fn warn_of_news(&self, told: Option<&Known>, known: &Known) {
        let old = BTreeSet::from_iter(told.into_iter().flat_map(Known::flaws));
        let news = Vec::from_iter(known.flaws().filter(|it| !old.contains(it)));
        let file = self.path.display();
        for flaw in news.iter().take(MOST_WARNINGS) {
            (self.warn)(&format!("{file}: {flaw}. A cycle that uses a name of that is refused"));
        }
        if news.len() > MOST_WARNINGS {
            (self.warn)(&format!("{file}: {} more rows are bad", news.len() - MOST_WARNINGS));
        }
        if let (Err(failure), None) = (&known.directory, told) {
            (self.warn)(&format!("{}. A cycle that uses any name is refused", failure.message));
        }
    }
}

impl Edition {
    fn known(&self) -> Arc<Known> {
        lock(&self.known).clone()
    }
}
