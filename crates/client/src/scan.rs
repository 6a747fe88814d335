//! Verified reads of all the accounts that a caller may see in any number of pages.
//!
//! A venue of a private chain waits a commit for each answer. So it asks for its own accounts *onward*
//! from a page, which passes over other venues', and asks from several places at once.
//!
//! Invariant: each page that was asked for is in exactly one [`Scanned`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use futures_util::future::try_join_all;
use tidewater_types::protocol::PAGE_ACCOUNTS;
use tidewater_types::state::PagesProof;
use tidewater_types::{Account, AccountId, Asked, Height, ProofError, Seen, Told, VenueId};

use crate::{Client, Error, Proved, Remote};

const QUESTIONS_AT_ONCE: usize = 16;

/// A read of many pages, which is under way.
pub struct Scan<'a> {
    client: &'a Client,
    venue: Option<VenueId>,
    unread: VecDeque<Range<u32>>,
}

/// Part of a [`Scan`], at one height.
pub struct Scanned {
    /// It has whichever of these were asked for.
    pub pages: Range<u32>,
    /// Their accounts. A venue of a private chain gets only those that it keeps or administers.
    pub accounts: BTreeMap<AccountId, Account>,
}

impl Client {
    /// Begins to read `pages`, which are in rising order.
    pub fn scan(&self, pages: &[u32]) -> Scan<'_> {
        let runs = pages.chunk_by(|one, next| one + 1 == *next);
        let unread = runs.map(|run| run[0]..run[run.len() - 1] + 1).collect();
        Scan { client: self, venue: None, unread }
    }
}

impl Scan<'_> {
    /// Has it fail unless the caller may read the accounts of `venue`, such as one that it administers.
    pub fn of(self, venue: VenueId) -> Self {
        Self { venue: Some(venue), ..self }
    }

    /// Some more parts, in rising order of height from `floor` on. There are none at the end.
    pub async fn next(&mut self, floor: Height) -> Result<Vec<Proved<Scanned>>, Error> {
        if self.unread.is_empty() {
            Ok(Vec::new())
        } else if self.client.confined_to().is_some() {
            self.ask_onward(floor).await
        } else {
            self.read_whole(floor).await.map(|part| vec![part])
        }
    }

    async fn read_whole(&mut self, floor: Height) -> Result<Proved<Scanned>, Error> {
        let pages = self.unread.iter().cloned().flatten().take(PagesProof::MAX_PAGES);
        let asked = Vec::from_iter(pages);
        let Proved { value, certified } = self.client.at_least(floor).pages(&asked).await?;
        let pages = asked[0]..asked[asked.len() - 1] + 1;
        self.unread.retain_mut(|run| {
            run.start = run.start.max(pages.end);
            run.start < run.end
        });
        Ok(Proved { value: Scanned { pages, accounts: value }, certified })
    }

    async fn ask_onward(&mut self, floor: Height) -> Result<Vec<Proved<Scanned>>, Error> {
        let asked = Vec::from_iter(self.unread.iter().take(QUESTIONS_AT_ONCE).cloned());
        let ask = |run: &Range<u32>| onward(self.client, self.venue, run.clone(), floor);
        let answers = try_join_all(asked.iter().map(ask));
        let mut parts = answers.await?;
        self.unread.drain(..asked.len());
        for (run, Scanned { pages, accounts }) in asked.iter().zip(parts.iter().map(|it| &it.value))
        {
            // The next answers will probably go as far as this one did from its first account.
            let first = accounts.keys().next().map(|&id| PagesProof::page_of(id));
            let (stride, mut from) = (pages.end - first.unwrap_or(pages.start), pages.end);
            while from + stride < run.end && self.unread.len() + 1 < QUESTIONS_AT_ONCE {
                self.unread.push_back(from..from + stride);
                from += stride;
            }
            self.unread.extend((from < run.end).then_some(from..run.end));
        }
        parts.sort_by_key(Proved::height);
        Ok(parts)
    }
}

/// As many of the first of `pages` as one answer has.
pub(crate) async fn onward(
    client: &Client,
    venue: Option<VenueId>,
    pages: Range<u32>,
    floor: Height,
) -> Result<Proved<Scanned>, Error> {
    let Range { start, end } = pages;
    let first = AccountId(start.checked_mul(PAGE_ACCOUNTS as u32).ok_or(Error::BadPages(0))?);
    let ask = |remote: Remote| async move {
        let remote = remote.covering(venue);
        if let (Seen::Part(answered), _) = remote.read_account(first, Asked::Onward).await?
            && let Told::Onward(stretch) = &answered.answer
        {
            let pages = start..stretch.next_page.map_or(end, |next| next.min(end));
            let mut accounts = BTreeMap::from_iter(answered.answer.page());
            accounts.retain(|&id, _| pages.contains(&PagesProof::page_of(id)));
            return Ok(Proved {
                value: Scanned { pages, accounts },
                certified: answered.certified,
            });
        }
        Err(ProofError::Irrelevant("answers another question").into())
    };
    client.ask(floor, ask).await
}
