//! Verified reads of many accounts at one height.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_types::api::{ApiError, Code};
use tidewater_types::state::PagesProof;
use tidewater_types::{Account, AccountId, CertifiedHeader, Header, Height, Order, Outcome, Seen};
use tokio::time::timeout;

use crate::scan::onward;
use crate::{Client, Cursor, Error, Fault, Proved, Reads, Remote};

/// How often a read of several answers begins, if decrees go on changing what its reader may see.
const MOST_ATTEMPTS: usize = 16;

impl Client {
    /// The most pages that one read is sure to prove: 64, or 1 for a venue of a private chain.
    pub fn pages_at_once(&self) -> usize {
        if self.confined_to().is_some() { 1 } else { PagesProof::MAX_PAGES }
    }
}

impl Reads<'_> {
    /// Those of `ids` that had been opened, all at one height. They must lie in at most 64 pages
    /// of 1,024 consecutive numbers.
    pub async fn accounts(
        self,
        ids: &BTreeSet<AccountId>,
    ) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        let mut read = self.pages(&pages_of(ids)).await?;
        read.value.retain(|id, _| ids.contains(id));
        Ok(read)
    }

    /// Every account of up to 64 pages, all at one height.
    ///
    /// A venue of a private chain gets only its own. If it has over 1,024 from the first of those
    /// pages to the last, only their balances are of one height, and all else may be a few older.
    pub async fn pages(self, pages: &[u32]) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        // A chain that has gone private is asked in another way.
        self.client.follow_epochs().await?;
        if !(1..=PagesProof::MAX_PAGES).contains(&pages.len()) {
            return Err(Error::BadPages(pages.len()));
        } else if pages.len() > self.client.pages_at_once() {
            return self.client.in_one_history(|| self.own_pages(pages)).await;
        }
        let read = |remote: Remote| async move { remote.pages(pages).await };
        let Proved { value, certified } = self.client.ask(self.floor, read).await?;
        Ok(Proved { value: value.into_iter().collect(), certified })
    }

    /// Those of `ids` that a [confined](Client::confined_to) venue keeps or administers, each at a
    /// height of its own. They may lie in any number of pages. Any other reader gets none.
    pub async fn own_accounts(
        self,
        ids: &BTreeSet<AccountId>,
    ) -> Result<BTreeMap<AccountId, Account>, Error> {
        if ids.is_empty() || self.client.confined_to().is_none() {
            return Ok(BTreeMap::new());
        }
        let (read, ..) = self.read_apart(&BTreeSet::from_iter(pages_of(ids))).await?;
        let wanted = read.0.into_iter().filter(|(id, _)| ids.contains(id));
        Ok(wanted.map(|(id, (account, _))| (id, account)).collect())
    }

    async fn own_pages(self, pages: &[u32]) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        for _ in 0..MOST_ATTEMPTS {
            if let Some(read) = self.own_pages_once(pages).await? {
                return Ok(read);
            }
        }
        let validator = self.client.order().validators[0];
        Err(Error::Unanswered { validator, fault: Fault::TimedOut })
    }

    /// Each answer of a private chain has a height of its own. So their balances are carried to the
    /// last one's, through the views of their keepers. It gives `None` if those keepers have changed.
    async fn own_pages_once(
        self,
        pages: &[u32],
    ) -> Result<Option<Proved<BTreeMap<AccountId, Account>>>, Error> {
        let (client, wanted) = (self.client, BTreeSet::from_iter(pages.iter().copied()));
        let (mut read, start, last) = self.read_apart(&wanted).await?;
        let end = last.header.height;
        let Some(mut opened) = read.carry_to(client, [&start, &last.header], end).await? else {
            return Ok(None);
        };
        opened.retain(|id| wanted.contains(&PagesProof::page_of(*id)));
        if !opened.is_empty() {
            // These were opened after their pages were answered, so they are carried back.
            let pages = BTreeSet::from_iter(pages_of(&opened));
            let (mut later, _, latest) = client.at_least(end).read_apart(&pages).await?;
            later.0.retain(|id, _| opened.contains(id));
            if later.carry_to(client, [&last.header, &latest.header], end).await?.is_none() {
                return Ok(None);
            }
            read.0.append(&mut later.0);
        }
        let value = read.0.into_iter().map(|(id, (account, _))| (id, account)).collect();
        Ok(Some(Proved { value, certified: last }))
    }

    /// Also gives the headers of the first answer and the last.
    async fn read_apart(
        self,
        pages: &BTreeSet<u32>,
    ) -> Result<(ReadApart, Header, Arc<CertifiedHeader>), Error> {
        let ends = pages.first().zip(pages.last()).expect("there are some");
        let first =
            onward(self.client, None, *ends.0..ends.1.saturating_add(1), self.floor).await?;
        let rest = Vec::from_iter(pages.range(first.value.pages.end..).copied());
        let mut scan = self.client.scan(&rest);
        let (start, mut last) = (first.certified.header, first.certified.clone());
        let (mut accounts, mut parts) = (BTreeMap::new(), vec![first]);
        while !parts.is_empty() {
            for Proved { value, certified } in parts {
                let is_wanted = |it: &(AccountId, _)| pages.contains(&PagesProof::page_of(it.0));
                let read = value.accounts.into_iter().filter(is_wanted);
                accounts.extend(read.map(|(id, account)| (id, (account, certified.header.height))));
                last = certified;
            }
            parts = scan.next(last.header.height).await?;
        }
        Ok((ReadApart(accounts), start, last))
    }
}

/// Accounts, each with the height at which it was read.
struct ReadApart(BTreeMap<AccountId, (Account, Height)>);

impl ReadApart {
    /// Gives each account its balance at `end`. All were read from `start` to `last`. Returns the
    /// other accounts that their keepers or this venue opened or moved up to `end`, or `None` if
    /// whose accounts this venue may read has perhaps changed since `start`.
    async fn carry_to(
        &mut self,
        client: &Client,
        [start, last]: [&Header; 2],
        end: Height,
    ) -> Result<Option<BTreeSet<AccountId>>, Error> {
        // A hand-over's own orders are in no view.
        if start.epoch() != last.epoch() {
            return Ok(None);
        }
        let keepers = self.0.values().map(|(account, _)| account.venue);
        let mut others = BTreeSet::new();
        for keeper in BTreeSet::from_iter(keepers.chain(client.confined_to())) {
            let after = Cursor::after(client.chain(), start.epoch(), start.into());
            let (mut views, mut height) = (client.views(keeper, after.into()), start.height);
            while height < last.height {
                // The log outwaits any outage, and a read must not.
                let next = timeout(client.options().read_timeout, views.next()).await;
                let validator = client.order().validators[0];
                let seen =
                    next.map_err(|_| Error::Unanswered { validator, fault: Fault::TimedOut })?;
                let view = match seen {
                    Err(Error::NotAdmitted(ApiError { code: Code::NotPermitted, .. }))
                        if Some(keeper) != client.confined_to() =>
                    {
                        return Ok(None);
                    }
                    Ok(Seen::Part(view)) => view,
                    other => return Err(other.err().unwrap_or(Error::NotHeld)),
                };
                if view.decrees.iter().flat_map(|(decree, _)| &decree.orders).any(changes_sight) {
                    return Ok(None);
                }
                height = view.certified.header.height;
                for line in view.lines() {
                    let Some((account, read_at)) = self.0.get_mut(&line.account) else {
                        others.extend((height <= end).then_some(line.account));
                        continue;
                    };
                    // A posting may overdraw an account until a later line of its transaction.
                    let sign = i64::from(height <= end) - i64::from(height <= *read_at);
                    account.balance = account.balance.wrapping_add_signed(sign * line.delta);
                }
                let outcomes = view.results.iter().flat_map(|result| result.outcomes.iter());
                others.extend(outcomes.filter_map(|outcome| match outcome {
                    Outcome::Opened(id)
                    | Outcome::Metered(id)
                    | Outcome::Listed { account: id, .. }
                        if height <= end && !self.0.contains_key(&id) =>
                    {
                        Some(id)
                    }
                    _ => None,
                }));
            }
        }
        Ok(Some(others))
    }
}

/// Whether it can change, within an epoch, whose accounts a venue may read.
fn changes_sight(order: &Order) -> bool {
    matches!(
        order,
        Order::Suspend(_)
            | Order::Resume(_)
            | Order::Administer(_)
            | Order::Rekey(_)
            | Order::Remove(_)
    )
}

/// The pages that hold some accounts, in rising order.
pub fn pages_of<'a>(ids: impl IntoIterator<Item = &'a AccountId>) -> Vec<u32> {
    Vec::from_iter(BTreeSet::from_iter(ids.into_iter().copied().map(PagesProof::page_of)))
}
