//! `tidewater books verify`: holds a venue's balances in the books against the chain's state root.
//!
//! Validators prove only their latest height, which the books may not have reached. So the books'
//! last balances are carried forward, through the verified log, to the height of each proof.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_books::{Books, Cut};
use tidewater_client::{Client, Cursor, Scanned, pages_of};
use tidewater_types::protocol::PAGE_ACCOUNTS;
use tidewater_types::state::PagesProof;
use tidewater_types::{AccountId, Chain, Height, Position, VenueId, amount};

use super::Where;
use crate::anchored::Anchored;
use crate::chain::{Caller, Genesis, with_client};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The venue's number.
    venue: u16,
    #[command(flatten)]
    books: Where,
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
}

/// Fails if any balance differs.
pub fn run(options: &Options) -> ExitCode {
    options.format.finish_unless(verify(options), |report| {
        let message = "the books differ from the chain in the accounts that `differences` lists";
        report.differences.first().map(|_| Failure::new("books_differ", message))
    })
}

fn verify(options: &Options) -> Result<Report, Failure> {
    let (chain, venue) = (options.genesis.load()?, VenueId(options.venue));
    let mut books = Books::open(&options.books.location)?;
    books.check_chain(&chain)?;
    let (end, cursor) = (books.cut(books.end())?, books.cursor(&chain));
    let balances = books.holdings(venue, end)?.into_iter();
    let balances = balances.map(|one| (one.account, one.balance.into())).collect();
    let identity = options.caller.identity(&chain)?;
    with_client(chain, identity, async |client| {
        compare(&client, venue, (end, cursor), balances).await
    })
}

async fn compare(
    client: &Client,
    venue: VenueId,
    (end, cursor): (Cut, Cursor),
    mut balances: BTreeMap<AccountId, i128>,
) -> Result<Report, Failure> {
    client.follow_epochs().await?;
    let (accounts, anchored) = (balances.len(), Anchored(client.knows_newest_epoch()));
    let mut report = Report { height: end.height, accounts, differences: Vec::new(), anchored };
    let cursor = client.carry_over(cursor).await?;
    let (mut statement, mut height) = (client.statement(venue, cursor), cursor.next - 1);
    let mut pages = possible_pages(client.chain(), venue, end.position);
    pages.extend(pages_of(balances.keys()));
    let mut scan = client.scan(&Vec::from_iter(pages));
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
            // An account that the books lack must have been empty where they end.
            accounts.keys().for_each(|&account| _ = balances.entry(account).or_default());
            let onward = balances.range(AccountId(pages.start * PAGE_ACCOUNTS as u32)..);
            let covered = onward.take_while(|(id, _)| pages.contains(&PagesProof::page_of(**id)));
            for (&account, &books) in covered {
                let chain = accounts.get(&account).map_or(0, |one| one.balance);
                if books != i128::from(chain) {
                    report.differences.push(Difference { account, height, books, chain });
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
        let Self { height, accounts, differences, anchored } = self;
        for Difference { account, height, books, chain } in differences {
            writeln!(
                f,
                "account {account} at height {height}: {books} smallest units by the books, and {chain} on the chain"
            )?;
        }
        write!(f, "The books end at height {height}, with {accounts} accounts. ")?;
        match differences.len() {
            0 => write!(f, "Every balance agrees with the chain (verified).{anchored}"),
            count => write!(f, "{count} DIFFER from the chain. Index into new books.{anchored}"),
        }
    }
}
