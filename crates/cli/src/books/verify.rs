//! `tidewater books verify`: holds a venue's last balances in the books, and their assets, against
//! the chain's state root, and its [past](super::past) against the log.
//!
//! Validators prove only their latest height, which the books may not have reached. So the books'
//! last balances are carried forward, through the verified log, to the height of each proof.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_books::{Books, Cut, FalseRow, FalseRows, Holding, Moment};
use tidewater_client::{Client, Cursor, Scanned, pages_of};
use tidewater_types::protocol::PAGE_ACCOUNTS;
use tidewater_types::state::{AssetState, PagesProof};
use tidewater_types::{AccountId, Asset, AssetId, Chain, Height, Position, VenueId, amount};

use super::Where;
use super::past::Log;
use crate::anchored::Anchored;
use crate::chain::{Caller, Genesis, with_client};
use crate::feed::across_hand_overs;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The venue's number.
    venue: u16,
    #[command(flatten)]
    books: Where,
    /// Verifies the entries only after this height, date or time [default: all that validators hold].
    #[arg(long, value_name = "MOMENT")]
    from: Option<Moment>,
    /// Takes what it can from exported history, and only the rest from validators.
    #[arg(long, value_name = "FOLDER")]
    history: Option<PathBuf>,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    /// Where the books end.
    height: Height,
    accounts: usize,
    differences: Vec<Difference>,
    /// The assets that the books call otherwise than the chain, or give other decimals.
    asset_differences: Vec<AssetDifference>,
    /// The first height from which on every row was held against the log.
    from_height: Height,
    /// The first of the rows that differ from the log, and how many do.
    row_differences: Vec<FalseRow>,
    row_difference_count: usize,
    /// What is still only the database's word.
    not_verified: String,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

#[derive(Serialize)]
struct Difference {
    account: AccountId,
    height: Height,
    #[serde(with = "amount")]
    books: i128,
    /// Zero if the chain has no such account of this venue.
    #[serde(with = "amount")]
    chain: u64,
    /// Set if the two differ in what it is an account of. Each is null if it has no such account.
    #[serde(flatten)]
    assets: Option<AccountAssets>,
}

#[derive(Serialize)]
struct AccountAssets {
    books_asset: Option<AssetId>,
    chain_asset: Option<AssetId>,
}

#[derive(Serialize)]
struct AssetDifference {
    asset: AssetId,
    books: Option<Asset>,
    chain: Option<Asset>,
}

const NOT_VERIFIED: &str = "other venues' transactions beyond their entries here, each \
    `cycle_line`, each `line` from before protocol 13, and whether each asset is a currency";

/// Fails if any balance, asset or row differs.
pub fn run(options: &Options) -> ExitCode {
    options.format.finish_unless(verify(options), |report| {
        let message = "the books differ from the chain, as `differences`, `asset_differences` and \
                       `row_differences` list";
        (report.difference_count() > 0).then(|| Failure::new("books_differ", message))
    })
}

impl Report {
    fn difference_count(&self) -> usize {
        self.differences.len() + self.asset_differences.len() + self.row_difference_count
    }
}

fn verify(options: &Options) -> Result<Report, Failure> {
    let chain = options.genesis.load()?;
    let mut books = Books::open(&options.books.location)?;
    books.check_chain(&chain)?;
    let venue = VenueId(options.venue);
    let (end, cursor) = (books.cut(books.end())?, books.cursor(&chain));
    let from = options.from.map(|moment| books.cut(moment)).transpose()?.map(|cut| cut.height);
    let holdings = books.holdings(venue, end)?;
    let identity = options.caller.identity(&chain)?;
    let log =
        Log { chain: &chain, identity: identity.clone(), history: options.history.as_deref() };
    across_hand_overs(&chain, &identity, || {
        let mut accounts = Vec::new();
        let (report, last) = with_client(chain.clone(), identity.clone(), async |client| {
            client.follow_epochs().await?;
            // A hand-over may have dropped the books' last heights, if they are empty.
            let cursor = client.carry_over(cursor).await?;
            let report = compare(&client, venue, (end, cursor), &holdings, &mut accounts).await?;
            let listed = client.at_least(end.height).assets().await?.value;
            let asset_differences = compare_assets(books.assets(), &listed, &holdings);
            Ok((Report { asset_differences, ..report }, cursor.next - 1))
        })?;
        let (span, mut rows) = ((from.unwrap_or_default(), last), FalseRows::default());
        let skipped = log.compare(&mut books, (venue, &accounts), span, &mut rows)?;
        let not_verified: String = match skipped {
            Height(0) => NOT_VERIFIED.into(),
            _ if Some(skipped) == from => format!("heights 1 to {skipped}, {NOT_VERIFIED}"),
            _ => format!(
                "heights 1 to {skipped}, which validators have pruned (pass --history), \
                 {NOT_VERIFIED}"
            ),
        };
        let leaps =
            rows.unjudged_leaps.iter().map(|it| format!("the time of the leap at height {it}, "));
        let not_verified = String::from_iter(leaps) + &not_verified;
        Ok(Report {
            from_height: skipped + 1,
            row_differences: rows.listed,
            row_difference_count: rows.count,
            not_verified,
            ..report
        })
    })
}

/// The chain may have listed more assets since, but none that the books hold.
fn compare_assets(
    books: &[Asset],
    chain: &[AssetState],
    holdings: &[Holding],
) -> Vec<AssetDifference> {
    let count = holdings.iter().map(|it| it.asset.index() + 1).fold(books.len(), usize::max);
    let plain = |asset: Asset| (asset.name, asset.decimals);
    let differ = |asset: AssetId| {
        let (books, chain) = (books.get(asset.index()), chain.get(asset.index()));
        let (books, chain) = (books.cloned(), chain.map(AssetState::asset));
        let is_same = books.clone().map(plain) == chain.clone().map(plain);
        (!is_same).then_some(AssetDifference { asset, books, chain })
    };
    (0..=u16::MAX).take(count).map(AssetId).filter_map(differ).collect()
}

/// It adds to `kept` each account that the chain proves the venue to have.
async fn compare(
    client: &Client,
    venue: VenueId,
    (end, cursor): (Cut, Cursor),
    holdings: &[Holding],
    kept: &mut Vec<AccountId>,
) -> Result<Report, Failure> {
    let mut balances =
        BTreeMap::from_iter(holdings.iter().map(|one| (one.account, i128::from(one.balance))));
    let asset_of = |account| {
        holdings.binary_search_by_key(&account, |it| it.account).ok().map(|at| holdings[at].asset)
    };
    let (accounts, anchored) = (balances.len(), Anchored(client.knows_newest_epoch()));
    let mut report = Report {
        height: end.height,
        accounts,
        differences: Vec::new(),
        asset_differences: Vec::new(),
        from_height: end.height + 1,
        row_differences: Vec::new(),
        row_difference_count: 0,
        not_verified: String::new(),
        anchored,
    };
    let (mut statement, mut height) = (client.statement(venue, cursor), cursor.next - 1);
    let mut pages = possible_pages(client.chain(), venue, end.position);
    pages.extend(pages_of(balances.keys()));
    let mut scan = client.scan(&Vec::from_iter(pages)).of(venue);
    while let parts = scan.next(height).await?
        && !parts.is_empty()
    {
        for proved in parts {
            report.anchored = Anchored(client.is_anchored(&proved.certified.header));
            while height < proved.height() {
                let page = statement.next().await?;
                height = page.certified.header.height;
                for movement in page.movements {
                    *balances.entry(movement.account).or_default() += movement.delta;
                }
            }
            let Scanned { pages, mut accounts } = proved.value;
            accounts.retain(|_, one| one.venue == venue && one.meter_of.is_none());
            kept.extend(accounts.keys());
            // An account that the books lack must have been empty where they end.
            accounts.keys().for_each(|&account| _ = balances.entry(account).or_default());
            let onward = balances.range(AccountId(pages.start * PAGE_ACCOUNTS as u32)..);
            let covered = onward.take_while(|(id, _)| pages.contains(&PagesProof::page_of(**id)));
            for (&account, &books) in covered {
                let (proved, books_asset) = (accounts.get(&account), asset_of(account));
                let (chain, chain_asset) =
                    (proved.map_or(0, |it| it.balance), proved.map(|it| it.asset));
                let assets = (books_asset.is_some() && books_asset != chain_asset)
                    .then_some(AccountAssets { books_asset, chain_asset });
                if books != i128::from(chain) || assets.is_some() {
                    report.differences.push(Difference { account, height, books, chain, assets });
                }
            }
        }
    }
    report.differences.sort_by_key(|difference| difference.account);
    Ok(report)
}

/// Every page in which `venue` can have had an account before `position`, whatever the books say.
///
/// A private chain proves no count of accounts, so this goes by the most that there can be.
fn possible_pages(chain: &Chain, venue: VenueId, position: Position) -> BTreeSet<u32> {
    let (genesis, mut spans, mut next) = (chain.genesis(), Vec::new(), 0);
    for range in &genesis.accounts {
        let span = next..next + u64::from(range.count);
        next = span.end;
        spans.extend((range.venue == venue).then_some(span));
    }
    let most = chain.latest().most_accounts(position);
    spans.push(next..most.min(u32::MAX.into()));
    let page = PAGE_ACCOUNTS as u64;
    let pages = spans.into_iter().flat_map(|span| span.start / page..span.end.div_ceil(page));
    pages.map(|page| page as u32).collect()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, accounts, differences, not_verified, anchored, .. } = self;
        for Difference { account, height, books, chain, assets } in differences {
            let of = |asset: Option<AssetId>| match (assets, asset) {
                (None, _) => String::new(),
                (_, None) => " in no such account".into(),
                (_, Some(asset)) => format!(" of asset {asset}"),
            };
            let (ours, theirs) =
                assets.as_ref().map(|it| (it.books_asset, it.chain_asset)).unwrap_or_default();
            writeln!(
                f,
                "account {account} at height {height}: {books} smallest units{} by the books, and \
                 {chain}{} on the chain",
                of(ours),
                of(theirs)
            )?;
        }
        for AssetDifference { asset, books, chain } in &self.asset_differences {
            let [books, chain] = [books, chain].map(|it| match it {
                Some(Asset { name, decimals, .. }) => format!("{name:?} with {decimals} decimals"),
                None => "missing".into(),
            });
            writeln!(f, "asset {asset}: {books} in the books, and {chain} on the chain")?;
        }
        for FalseRow { table, key } in &self.row_differences {
            let key = Vec::from_iter(key.iter().map(|(column, value)| format!("{column} {value}")));
            writeln!(f, "{table}, at {}: not as the log has it", key.join(" and "))?;
        }
        write!(f, "The books end at height {height}, with {accounts} accounts. ")?;
        match self.difference_count() {
            0 => write!(
                f,
                "Every balance agrees with the chain (verified), and so does its asset, and every \
                 entry from height {} on.\nNot verified: {not_verified}.{anchored}",
                self.from_height
            ),
            count => write!(f, "{count} DIFFER from the chain. Index into new books.{anchored}"),
        }
    }
}
