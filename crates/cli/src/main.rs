//! `tidewater`: what operators and venues run. It holds no code that lies.

// Proving that a gateway's settlement is `Send` goes deeper than the default allows.
#![recursion_limit = "256"]
#![allow(clippy::disallowed_methods, reason = "a command may block, and its servers deny this")]

mod anchored;
mod booking;
mod books;
mod chain;
mod client_config;
mod contribution;
mod council;
mod demo;
mod earlier_assets;
mod epochs;
mod evidence;
mod feed;
mod files;
mod following;
#[deny(clippy::disallowed_methods)]
mod gateway;
mod history_folder;
mod localnet;
mod migrate;
mod node;
mod operator;
mod output;
mod progress;
#[deny(clippy::disallowed_methods)]
mod serving;
mod signals;
mod sink;
mod status;
mod suspension;
mod threads;
mod venue;
mod when;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, FromArgMatches, Parser};
use tidewater_cli::testnet;
use tidewater_node::FileError;
use tidewater_types::Versions;

const _: () =
    assert!(!tidewater_types::REMEMBERS_VERDICTS, "that feature is for the simulator only");

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (release, commit) = (env!("CARGO_PKG_VERSION"), env!("TIDEWATER_COMMIT"));
    let Versions { protocol, links, data_folder } = Versions::OURS;
    format!(
        "{release} (commit {commit}, protocol {protocol}, links {links}, data folder {data_folder})"
    )
});

/// A settlement chain for trading venues.
#[derive(Parser)]
#[command(name = "tidewater", version = VERSION.as_str())]
enum Command {
    /// Settles cycles on a small local network, then stops it.
    Demo(demo::Options),
    /// Runs a network of validators on this machine, until SIGTERM or SIGINT.
    Localnet(localnet::Options),
    /// Settles a cycle from a JSON Lines file, at most once for its id, and verifies its receipts.
    Submit(venue::submit::Options),
    /// Serves one venue over plain HTTP, for programs in any language, until SIGTERM or SIGINT.
    Gateway(gateway::Options),
    /// Settles one batch together with other venues, who each sign it.
    #[command(subcommand)]
    Cosign(venue::cosign::Step),
    /// Ends an id, or closes ids that were skipped, so that nothing more can be paid under them.
    Withdraw(venue::withdraw::Options),
    /// Lifts the hold that a restart has put on a venue, and shows its mandates and limits.
    Reopen(venue::reopen::Options),
    /// Shows what has been paid under an id, without ending it.
    Paid(venue::paid::Options),
    /// Lets another venue debit an account, up to a cap.
    Mandate(venue::mandate::Options),
    /// Reads an account or a meter, with proof.
    Account(venue::read::AccountOptions),
    /// Reads many accounts at one height, with proof.
    Accounts(venue::accounts::Options),
    /// Shows a venue's used ids, the first above them all, and its ceiling.
    Ids(venue::ids::Options),
    /// Looks up what became of one line of a venue's cycle, and can save a proof of it.
    Nonce(venue::read::NonceOptions),
    /// Verifies a saved receipt against the genesis file, offline, and shows what it proves.
    Verify(venue::verify::Options),
    /// Shows each validator's height and health. It fails unless a quorum is healthy.
    Status(status::Options),
    /// Shows the newest epoch, and the verified hand-overs that lead to it.
    Epochs(epochs::Options),
    /// Verifies proofs that validators have signed conflicting proposals, offline.
    Evidence(evidence::Options),
    /// Lists every movement on a venue's accounts, from the verified log.
    Statement(venue::statement::Options),
    /// Follows the verified log into SQLite or PostgreSQL.
    Index(books::index::Options),
    /// Answers from the books that `index` keeps: references, statements and balances.
    #[command(subcommand)]
    Books(books::Question),
    /// Makes a key that can read in a venue's name, and can move nothing.
    Delegate(venue::access::DelegateOptions),
    /// Writes a key as a TLS client certificate, for `curl --cert` and other programs.
    ClientCertificate(venue::access::ClientCertificateOptions),
    /// Lets a browser or another program on this machine call one validator with a key.
    Proxy(venue::proxy::Options),
    /// Prints the authority for one validator's TLS certificate, for `curl --cacert`.
    Certificate(venue::access::ValidatorOptions),
    /// Runs one validator, until SIGTERM or SIGINT. SIGHUP has it read its peers' addresses again.
    Node(node::Options),
    /// Passes decrees, which change the members, list assets, and suspend or resume venues.
    #[command(subcommand)]
    Council(council::Step),
    /// Makes a validator's, a venue's or a councillor's key.
    #[command(subcommand)]
    Keygen(operator::keygen::Role),
    /// Assembles or confirms a genesis file.
    #[command(subcommand)]
    Genesis(operator::genesis::Step),
    /// Writes a validator's config, and prepares its data folder.
    Setup(operator::setup::Options),
    /// Begins a new epoch on stopped validators: to upgrade a chain, or after lost disks or a fork.
    #[command(subcommand)]
    Migrate(migrate::Step),
    /// Exports certified heights to files, or restores an archive validator from them.
    #[command(subcommand)]
    History(operator::history::Step),
    /// Replays the whole log on one thread, and names the first difference.
    Audit(operator::audit::Options),
    /// Writes every account as it was at a height, which it audits from a checkpoint.
    ExportAccounts(operator::audit::Export),
}

fn parse() -> Result<Command, output::Failure> {
    let matches = client_config::apply(Command::command())?.try_get_matches();
    let command = matches.and_then(|matches| Command::from_arg_matches(&matches));
    Ok(command.unwrap_or_else(|error| {
        if error.use_stderr() && asked_format().json {
            let failure = output::Failure::new("bad_request", error.to_string().trim_end());
            asked_format().finish(Err::<&str, _>(failure));
        }
        error.exit()
    }))
}

/// The format for an error that comes before the command line has been understood.
fn asked_format() -> output::Format {
    output::Format { json: std::env::args_os().any(|word| word == "--json") }
}

fn main() -> ExitCode {
    let command = match parse() {
        Ok(command) => command,
        Err(failure) => return asked_format().finish(Err::<&str, _>(failure)),
    };
    // These have validators to stop, and listen from their first moment.
    if !matches!(command, Command::Demo(_) | Command::Localnet(_) | Command::Node(_)) {
        signals::end_by_default();
    }
    match command {
        Command::Demo(options) => with_local_network(demo::run(&options)),
        Command::Localnet(options) => with_local_network(localnet::run(&options)),
        Command::Submit(options) => venue::submit::run(&options),
        Command::Gateway(options) => gateway::run(&options),
        Command::Cosign(step) => venue::cosign::run(&step),
        Command::Withdraw(options) => venue::withdraw::run(&options),
        Command::Reopen(options) => venue::reopen::run(&options),
        Command::Paid(options) => venue::paid::run(&options),
        Command::Mandate(options) => venue::mandate::run(&options),
        Command::Account(options) => venue::read::account(&options),
        Command::Accounts(options) => venue::accounts::run(&options),
        Command::Ids(options) => venue::ids::run(&options),
        Command::Nonce(options) => venue::read::nonce(&options),
        Command::Verify(options) => venue::verify::run(&options),
        Command::Status(options) => status::run(&options),
        Command::Epochs(options) => epochs::run(&options),
        Command::Evidence(options) => evidence::run(&options),
        Command::Statement(options) => venue::statement::run(&options),
        Command::Index(options) => books::index::run(&options),
        Command::Books(question) => books::run(&question),
        Command::Delegate(options) => venue::access::delegate(&options),
        Command::ClientCertificate(options) => venue::access::client_certificate(&options),
        Command::Proxy(options) => venue::proxy::run(&options),
        Command::Certificate(options) => venue::access::certificate(&options),
        Command::Node(options) => node::run(&options),
        Command::Council(step) => council::run(&step),
        Command::Keygen(role) => operator::keygen::run(role),
        Command::Genesis(step) => operator::genesis::run(&step),
        Command::Setup(options) => operator::setup::run(&options),
        Command::Migrate(step) => migrate::run(&step),
        Command::History(step) => operator::history::run(&step),
        Command::Audit(options) => operator::audit::run(&options),
        Command::ExportAccounts(options) => operator::audit::export(&options),
    }
}

/// Runs a command that starts validators. A signal drops it, and that stops them.
fn with_local_network(command: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    let Err(error) = testnet::until_interrupted(command) else { return ExitCode::SUCCESS };
    let code = error.downcast_ref().map_or("local_network_failed", FileError::code);
    eprintln!("error[{code}]: {error:#}");
    ExitCode::FAILURE
}
