//! `tidewater gateway`: one venue's commands behind plain HTTP, on the venue's own machine.
//!
//! Each route calls the code of the matching command, so it verifies the same things and gives the
//! same JSON. The gateway keeps nothing but the journal, which is a cache. It may be killed at any
//! moment, and any number may run for one venue: callers repeat their requests under the same ids.
//! One that has a read key in place of the venue's has no journal, and only looks things up.

mod cycles;
mod events;
mod guard;
mod health;
mod lookups;
mod monitor;
mod openapi;
mod reads;
mod reopening;
mod reply;
mod shelf;
mod trades;

use std::convert::{Infallible, identity};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::middleware::{from_extractor, from_fn_with_state};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use bytes::Bytes;
use tidewater_books::Location;
use tidewater_client::{Class, Client, Sender, Venue};
use tidewater_node::{FileError, start_logging};
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Nonce, SigningError, VenueId};
use tokio::net::TcpListener;

use self::guard::Token;
use self::reply::Parameters;
use crate::chain::Genesis;
use crate::output::{Failure, Format};
use crate::threads::compute;
use crate::venue::cycle_file::CycleFile;
use crate::venue::desk::{Open, load_venue_key};
use crate::venue::directory::Translator;

/// The largest body: 512 bytes for each of the most transactions that a cycle can have.
const MAX_BODY_BYTES: usize = 512 << 20;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    genesis: Genesis,
    /// The venue's key file, or a read key's for a gateway that cannot pay.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A file that keeps your batches and receipts, and is made if it is missing. Each gateway that
    /// pays needs its own, and one with a read key has none.
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// The venue's books, which `tidewater index` keeps, for lookups: a SQLite file or a
    /// postgresql:// URL.
    #[arg(long, value_name = "FILE|URL", default_value = "books.db")]
    books: Location,
    /// Where to listen. Nothing is encrypted, so any address but loopback shows the token to that
    /// network.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7400")]
    listen: String,
    /// The file with the token that callers must send, which is made if it is missing. By default it
    /// is the journal's name, or the read key's, with `.token` added.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A CSV file of your own names for accounts, such as IBANs, which the lines may then use. An
    /// amount beside a name is in whole units, such as "98.50". It is read again when it changes.
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
    /// Answers `unanswered` when no receipt or proof has come for this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u32,
    /// Signs drafts even if their deadlines are too distant by this machine's clock. Pass it only if
    /// that clock is known to be slow.
    #[arg(long)]
    trust_chain_time: bool,
}

/// What every route shares.
struct Gateway {
    id: VenueId,
    client: Client,
    /// There is none with a read key.
    venue: Option<Venue>,
    shelf: shelf::Shelf,
    token: Token,
    directory: Option<Arc<Translator>>,
    timeout: Duration,
    statement: events::IdleStatement,
    monitor: monitor::Monitor,
    health: health::Health,
}

impl Gateway {
    fn payer(&self) -> Result<&Venue, Failure> {
        let message = "this gateway has only a read key; ask the one that pays";
        self.venue.as_ref().ok_or_else(|| Failure::new("read_only", message))
    }

    fn job_without_id(&self) -> Result<Open, Failure> {
        Ok(Open::new(self.payer()?.clone(), 0, self.timeout))
    }

    /// Reads a body as a cycle's file, and gives what `finish` makes of that.
    async fn read_cycle<T: Send + 'static>(
        &self,
        mut body: Bytes,
        finish: impl FnOnce(CycleFile) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        const NAME: &str = "the body";
        if let Some(directory) = &self.directory {
            body = directory.translate(&self.client, (body, NAME), self.timeout).await?.into();
        }
        compute(move || finish(CycleFile::parse(&body, NAME)?)).await
    }
}

type Shared = State<Arc<Gateway>>;

pub fn run(options: &Options) -> ExitCode {
    start_logging();
    let runtime = tokio::runtime::Runtime::new().map_err(system);
    let failure = runtime.map(|runtime| {
        let Err(failure) = runtime.block_on(serve(options));
        runtime.shutdown_background();
        failure
    });
    Format { json: false }.finish(Err::<&str, _>(failure.unwrap_or_else(identity)))
}

/// Ends the process as a kill would. An orderly exit would wait for a disk or an HSM that hangs.
fn stop() -> ! {
    _ = writeln!(io::stdout(), "stopped");
    signal_hook::low_level::exit(0)
}

async fn serve(options: &Options) -> Result<Infallible, Failure> {
    let chain = options.genesis.load()?;
    // While this is kept, a key's module is not unloaded between the reads of its file.
    let _loaded = match tidewater_node::KeyFile::load(&options.key) {
        Err(pin) if pin.is_refused_pin() => return refuse_everything(&options.listen, pin).await,
        loaded => loaded?,
    };
    let timeout = Duration::from_secs(options.timeout.into());
    let payer = options
        .journal
        .as_deref()
        .map(|it| load_venue_key(&options.key, Some(it), &chain, timeout));
    let payer = payer.transpose()?;
    let (id, identity) = match &payer {
        Some((id, key)) => (*id, Identity::venue(&chain, key.clone())),
        None => load_read_key(&options.key, &chain).map(|(id, reader)| (id, Some(reader)))?,
    };
    let (listener, address) = listen(&options.listen).await?;
    let settings = tidewater_client::Options { identity, ..Default::default() };
    let client = Client::connect(chain, settings).await?;
    let open = |((id, key), journal): (_, &PathBuf)| {
        let sender = Sender::new(client.clone(), id, key, Nonce(0))?;
        Venue::open_with(sender.trust_chain_time(options.trust_chain_time), journal)
    };
    let venue = payer.zip(options.journal.as_ref()).map(open).transpose()?;
    let warn: fn(&str) = |why| tracing::warn!("{why}");
    let directory = options.directory.as_deref().map(|path| Translator::new(path, warn));
    if let Some(directory) = &directory {
        directory.refresh(&client)?;
    }
    let beside = || options.journal.as_ref().unwrap_or(&options.key).with_added_extension("token");
    let token_file = options.token_file.clone().unwrap_or_else(beside);
    let gateway = Arc::new(Gateway {
        id,
        shelf: shelf::Shelf::new(&options.books, client.chain(), id)?,
        client,
        venue,
        token: Token::load_or_make(&token_file)?,
        directory,
        timeout,
        statement: Default::default(),
        monitor: Default::default(),
        health: Default::default(),
    });
    tokio::spawn(health::keep_judging(gateway.clone()));
    tokio::spawn(keep_returning_memory());
    let serving = async {
        let file = token_file.display();
        // It must serve even if nobody can read this.
        _ = writeln!(io::stdout(), "venue {id}, with the token in {file}, is at http://{address}");
        crate::serving::serve(listener, routes(gateway)).await
    };
    until_signalled(serving).await
}

async fn until_signalled(serving: impl Future<Output = Infallible>) -> Result<Infallible, Failure> {
    tokio::select! {
        biased;
        signalled = crate::signals::signalled() => signalled.map(|()| stop()),
        never = serving => Ok(never),
    }
}

/// Fails every request, and stays up. If it exited, whatever runs it would start it again and
/// again, and a few wrong PINs lock a token.
async fn refuse_everything(address: &str, refusal: FileError) -> Result<Infallible, Failure> {
    let message = format!("{refusal}. Put the PIN right, and restart the gateway");
    tracing::error!(code = SigningError::CODE, "{message}");
    let failure =
        Failure { class: Some(Class::Person), ..Failure::new(SigningError::CODE, message) };
    let (listener, address) = listen(address).await?;
    _ = writeln!(io::stdout(), "a gateway that cannot sign is at http://{address}");
    until_signalled(crate::serving::serve(listener, Router::new().fallback(async || failure))).await
}

/// The allocator gives freed memory back only as it frees more, which an idle gateway never does.
async fn keep_returning_memory() {
    loop {
        tokio::time::sleep(Duration::from_secs(10)).await;
        compute(|| mimalloc::collect(true)).await;
    }
}

/// A key that can pay is refused, so that it is never left on a machine that needs only to read.
fn load_read_key(path: &Path, chain: &Chain) -> Result<(VenueId, Identity), Failure> {
    let is_delegated = tidewater_node::KeyFile::load(path)?.delegation.is_some();
    let identity = crate::chain::load_identity(path, chain)?;
    let message = format!(
        "{} is no read key. Pass --journal to pay with a venue's key, or make a read key with \
         `tidewater delegate`",
        path.display()
    );
    let venue = identity.signer().venue().filter(|_| is_delegated);
    venue.map(|venue| (venue, identity)).ok_or_else(|| Failure::new("bad_key", message))
}

async fn listen(address: &str) -> Result<(TcpListener, SocketAddr), Failure> {
    let refused = |why| Failure::new("cannot_listen", format!("cannot listen on {address}: {why}"));
    let listener = TcpListener::bind(address).await.map_err(refused)?;
    let address = listener.local_addr().map_err(refused)?;
    if !address.ip().is_loopback() {
        tracing::warn!("{address} is not loopback, and whoever can read its traffic has the token");
    }
    Ok((listener, address))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

fn routes(gateway: Arc<Gateway>) -> Router {
    let unknown = async || Failure::new("unknown_path", "no such path; see /openapi.json");
    let wrong = async || Failure::new("method_not_allowed", "wrong method; see /openapi.json");
    let without_parameters = Router::new()
        .route("/cycles", get(cycles::unfinished))
        .route("/cycles/{id}", get(cycles::look_up).delete(cycles::withdraw))
        .route("/cycles/{id}/receipts", get(cycles::receipts))
        .route("/ids", get(reads::ids))
        .route("/assets", get(reads::assets))
        .route("/rights", get(reopening::rights))
        .route("/repeats/{id}", put(reopening::allow_repeat))
        .route("/drafts/review", post(trades::review))
        .route("/accounts/{number}", get(reads::account))
        .route("/openapi.json", get(Json(Arc::new(openapi::describe()))))
        .route_layer(from_extractor::<Parameters<NoParameters>>());
    // Each of these checks its own.
    without_parameters
        .route("/cycles/{id}", put(cycles::settle))
        .route("/reopenings/{id}", put(reopening::reopen))
        .route("/trades/{id}/draft", put(trades::draft))
        .route("/trades/{id}/signature", put(trades::sign))
        .route("/trades/{id}", put(trades::settle))
        .route("/accounts", get(reads::many_accounts))
        .route("/proof", get(reads::proof))
        .route("/payments", get(lookups::payments))
        .route("/failures", get(lookups::failures))
        .route("/statement", get(lookups::statement))
        .route("/balances", get(lookups::balances))
        .route("/events", get(events::page))
        // Probes and scrapers add parameters of their own.
        .route("/metrics", get(monitor::metrics))
        .route("/health", get(health::health))
        .fallback(unknown)
        .method_not_allowed_fallback(wrong)
        .layer(from_fn_with_state(gateway.clone(), guard::admit))
        .layer(from_fn_with_state(gateway.clone(), monitor::count))
        .with_state(gateway)
}

fn system(error: impl ToString) -> Failure {
    Failure::new("system", error)
}
