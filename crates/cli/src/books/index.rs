//! `tidewater index`: keeps the books up to date. It can be killed at any moment.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use serde::Serialize;
use tidewater_books::{Bookkeeper, Books, Moment, Settings, last_unseen_height, numbered};
use tidewater_node::Accounts;
use tidewater_settings::Opening;
use tidewater_types::api::Identity;
use tidewater_types::state::AssetState;
use tidewater_types::{CertifiedHeader, Chain, HandOver, Height, Seen, Timestamp};

use super::Where;
use crate::booking::Booking;
use crate::chain::{Caller, Genesis, leads_on};
use crate::earlier_assets;
use crate::feed::{Feed, across_hand_overs};
use crate::following::Metrics;
use crate::history_folder::{Reader, follow_epochs};
use crate::output::{Failure, Format};
use crate::progress::{self, start_logging};
use crate::sink::Sink;
use crate::when::When;

/// Each commit rewrites most pages of the open period's entries, so they should not be many.
const COMMIT_AFTER: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    books: Where,
    /// Keeps only this venue's accounts, and the transactions that concern it. On an always private
    /// chain the default is the venue of your key.
    #[arg(long, value_name = "NUMBER")]
    venue: Option<u16>,
    /// Stops once the books have passed this height, date or time, or `now`.
    #[arg(long, value_name = "MOMENT")]
    until: Option<When>,
    /// Takes what it can from exported history, and only the rest from validators.
    #[arg(long, value_name = "FOLDER")]
    history: Option<PathBuf>,
    /// For new books: the opening accounts, if the genesis names a file of them. On a chain that
    /// began private, a venue gives its own opening. One that a private chain admitted needs none.
    #[arg(long, value_name = "FILE", default_value = "accounts.csv")]
    accounts: PathBuf,
    /// For new books: the rows of a period, which should fit in the database's cache.
    #[arg(long, value_name = "ROWS", default_value_t = Settings::PERIOD_ROWS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    period_rows: u64,
    #[command(flatten)]
    metrics: Metrics,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Ending {
    height: Height,
    /// False if they end in an epoch that may have forked, and no validator showed on which side.
    /// Also false if too few validators answered to rule out a hand-over.
    anchored: bool,
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The books are whole up to height {}.", self.height)?;
        if !self.anchored {
            write!(
                f,
                " They are NOT ANCHORED: a hand-over may have given that height up. Index again with a \
                 quorum of validators in reach, or up to the end of its epoch."
            )?;
        }
        Ok(())
    }
}

pub fn run(options: &Options) -> ExitCode {
    start_logging();
    options.format.finish(index(options))
}

fn index(options: &Options) -> Result<Ending, Failure> {
    let chain = options.genesis.load()?;
    let ending = index_chain(options, chain.clone());
    if matches!(ending, Err(Failure { code: "forked" | "given_up", .. }))
        && let Err(why) = Bookkeeper::note_fork(&options.books.location, &chain)
    {
        tracing::warn!("the books still answer, although the chain has forked, since {why}");
    }
    let ending = ending?;
    if let Some(When::At(until @ Moment::HeightIn(..))) = options.until {
        Books::open(&options.books.location)?.cut(until)?;
    }
    Ok(ending)
}

fn index_chain(options: &Options, chain: Arc<Chain>) -> Result<Ending, Failure> {
    let identity = options.caller.identity(&chain)?;
    options.metrics.serve(identity.as_ref())?;
    options.history.iter().try_for_each(|folder| follow_epochs(folder, &chain))?;
    across_hand_overs(&chain, &identity, || {
        index_known_epochs(options, chain.clone(), identity.clone())
    })
}

fn index_known_epochs(
    options: &Options,
    chain: Arc<Chain>,
    identity: Option<Identity>,
) -> Result<Ending, Failure> {
    let venue = options
        .venue
        .map(|venue| crate::chain::find_venue(&chain, identity.clone(), venue))
        .transpose()?;
    let reader = identity.as_ref().and_then(|identity| identity.signer().venue());
    let venue = venue.or(reader.filter(|_| chain.is_private()));
    let settings = Settings { venue, period_rows: options.period_rows };
    let opening = || -> io::Result<Box<dyn Iterator<Item = _>>> {
        // A venue that was admitted later began with nothing, and may not see what others did.
        if venue.and_then(|venue| last_unseen_height(&chain, venue)).is_some() {
            return Ok(Box::new(std::iter::empty()));
        }
        let own = Opening::load(&options.accounts, chain.genesis()).map_err(io::Error::other)?;
        if let Some(Opening { venue: whose, accounts, .. }) = own {
            let is_theirs = || io::Error::other(format!("they are only venue {whose}'s"));
            venue.filter(|&venue| venue == whose).ok_or_else(is_theirs)?;
            return Ok(Box::new(accounts.into_iter().map(Ok)));
        }
        let open = |file| Accounts::open(&options.accounts, Some(file)).map_err(io::Error::other);
        let listed = chain.genesis().accounts_file.map(open).transpose()?.into_iter().flatten();
        let listed = listed.map(|account| account.map_err(io::Error::other));
        Ok(Box::new(numbered(chain.genesis().ranged_accounts().map(Ok).chain(listed))))
    };
    let mut keeper = progress::during("Opening the books", || {
        Bookkeeper::open_numbered(&options.books.location, &chain, settings, opening)
    })?;
    tracing::info!(height = %keeper.height(), "opened the books");
    let is_auditor = identity.is_some() && reader.is_none();
    let unseen = venue.and_then(|venue| last_unseen_height(&chain, venue));
    // Whole heights have each asset's kind as it was, where a proof has only the present one.
    let sees_all = || match &options.history {
        None => is_auditor,
        Some(folder) => {
            matches!(
                Reader::open(folder, chain.clone(), unseen).and_then(|mut it| it.next()),
                Ok(Some(_))
            )
        }
    };
    if keeper.lacks_earlier_assets()? && !sees_all() {
        let exported = options.history.as_ref().and_then(|it| earlier_assets::exported(it, &chain));
        let ask = || earlier_assets::ask(&chain, identity.clone(), options.history.is_none());
        match exported.map_or_else(ask, Ok) {
            Ok(read) => {
                let assets = Vec::from_iter(read.proof.state.assets.iter().map(AssetState::asset));
                keeper.enter_earlier_assets(&assets, read.certified.header.height)?;
            }
            // Books that lack a listing say so when they are asked.
            Err(why) if options.history.is_some() => {
                tracing::warn!("no earlier assets could be learnt: {}", why.message);
            }
            Err(why) => return Err(why),
        }
    }
    let (first, history) = (keeper.height() + 1, options.history.clone());
    let booking =
        Some(Booking::after(keeper.last_certified().map(|last| last.header), keeper.booked()));
    // An auditor has taken no proof, and the venue's views from before its admission are empty.
    let needs_whole = is_auditor && unseen.is_some_and(|unseen| first <= unseen);
    let feed = Feed {
        outwaits_a_stall: true,
        chain: chain.clone(),
        identity: identity.clone(),
        venue: venue.filter(|_| !needs_whole),
        first,
        until: options.until,
        history,
        booking,
    };
    let has_passed = matches!(options.until, Some(When::At(until)) if keeper.has_passed(until));
    let is_confirmed = match has_passed {
        true => feed.confirm(chain.latest().epoch())?.holds(),
        false => feed.pour(&mut keeper, COMMIT_AFTER)?.holds(),
    };
    keeper.check_unforked()?;
    let height = keeper.height();
    let leads_on = check_anchor(keeper, &chain, identity, options.history.as_deref())?;
    Ok(Ending { height, anchored: leads_on && is_confirmed })
}

/// Books that stop short of a base have not met the height that would show them to be on the lost
/// side of a fork. This closes them if they are, and gives false if nobody can tell.
fn check_anchor(
    keeper: Bookkeeper,
    chain: &Arc<Chain>,
    identity: Option<Identity>,
    history: Option<&Path>,
) -> Result<bool, Failure> {
    let Some(last) = keeper.last_certified().map(|last| last.header) else {
        // Books of the first release kept no header.
        let is_above =
            |it: &Arc<HandOver>| it.plan.gives_up && it.plan.base.height > keeper.height();
        return Ok(!chain.hand_overs().iter().any(is_above));
    };
    let leads_on = leads_on(chain, identity, &last);
    match (leads_on, history) {
        (Some(false), _) => Err(keeper.give_up(last.epoch()).into()),
        (None, Some(folder)) => {
            Reader::open(folder, chain.clone(), Some(last.height + 1))?.leads_on(last)
        }
        _ => Ok(leads_on.is_some()),
    }
}

impl Sink for Bookkeeper {
    fn take(&mut self, record: &Seen, booked: Timestamp) -> Result<(), Failure> {
        Ok(self.enter_at(record, booked)?)
    }

    fn leap_unconfirmed(&mut self, times: Range<Timestamp>) {
        Bookkeeper::leap_unconfirmed(self, times);
    }

    fn continued(&mut self) {
        self.note_continued();
    }

    fn witness(&self) -> Option<Arc<CertifiedHeader>> {
        self.last_certified().cloned()
    }

    fn commit(&mut self) -> Result<(), Failure> {
        Ok(Bookkeeper::commit(self)?)
    }
}
