//! Every account's profile, as runs of accounts that are alike, in pages of 1,024.
//!
//! Equal neighbouring pages are one allocation, copied on write. So the millions of accounts in a
//! genesis range cost 8 bytes a page, and a snapshot is a copy of the page table.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_types::state::layout::{self, PAGE_ACCOUNTS, PROFILE_DEPTH};
use tidewater_types::state::{Profile, ProfileRun};
use tidewater_types::{AccountId, Digest};

use crate::prefetch;
use crate::tree::Tree;

/// The profiles, and their tree.
pub struct Profiles {
    pages: Vec<Arc<Page>>,
    count: usize,
    has_meters: bool,
    changed: BTreeSet<usize>,
    tree: Tree,
}

/// Runs of profiles, each different from the one before.
#[derive(Clone, PartialEq)]
pub(crate) struct Page {
    /// Most pages have one run, and it is read without following another pointer.
    first: Profile,
    /// The other runs, each with the offset of its first account.
    rest: Vec<(usize, Profile)>,
    len: usize,
}

impl Page {
    fn uniform(len: usize, profile: Profile) -> Self {
        Self { first: profile, rest: Vec::new(), len }
    }

    /// The page of `runs`, if there are any.
    pub fn from_runs(runs: Vec<ProfileRun>) -> Option<Self> {
        let mut runs = runs.into_iter();
        let mut page = runs.next().map(|run| Self::uniform(run.count.into(), run.profile))?;
        runs.for_each(|run| page.extend(run.count.into(), &run.profile));
        Some(page)
    }

    pub fn runs(&self) -> Vec<ProfileRun> {
        let starts = [(0, &self.first)].into_iter().chain(self.rest.iter().map(|(at, p)| (*at, p)));
        let ends = self.rest.iter().map(|(start, _)| *start).chain([self.len]);
        let run = |((start, profile), end): ((usize, &Profile), usize)| ProfileRun {
            count: (end - start) as u16,
            profile: profile.clone(),
        };
        starts.zip(ends).map(run).collect()
    }

    fn has_meters(&self) -> bool {
        let mut profiles = self.rest.iter().map(|(_, profile)| profile).chain([&self.first]);
        profiles.any(|profile| profile.metering.is_some())
    }

    #[inline]
    fn get(&self, offset: usize) -> &Profile {
        match self.rest.partition_point(|(start, _)| *start <= offset) {
            0 => &self.first,
            run => &self.rest[run - 1].1,
        }
    }

    fn extend(&mut self, count: usize, profile: &Profile) {
        if self.rest.last().map_or(&self.first, |(_, last)| last) != profile {
            self.rest.push((self.len, profile.clone()));
        }
        self.len += count;
    }

    /// Only the boundaries just before and just after `offset` can come or go.
    fn set(&mut self, offset: usize, profile: Profile) {
        let next = (offset + 1 < self.len).then(|| self.get(offset + 1));
        let boundary_after = next.filter(|&next| *next != profile).map(|p| (offset + 1, p.clone()));
        let boundary_before = if offset == 0 {
            self.first = profile;
            None
        } else {
            (*self.get(offset - 1) != profile).then_some((offset, profile))
        };
        let from = self.rest.partition_point(|(start, _)| *start < offset);
        let to = self.rest.partition_point(|(start, _)| *start <= offset + 1);
        self.rest.splice(from..to, boundary_before.into_iter().chain(boundary_after));
    }
}

impl Profiles {
    pub(crate) fn from_pages(pages: Vec<Arc<Page>>) -> Self {
        let count = pages.iter().map(|page| page.len).sum();
        let has_meters = pages.iter().any(|page| page.has_meters());
        let changed = (0..pages.len()).collect();
        Self { count, has_meters, changed, pages, tree: Tree::new(PROFILE_DEPTH) }
    }

    /// Whether there is any meter. None is ever removed.
    #[inline]
    pub fn has_meters(&self) -> bool {
        self.has_meters
    }

    /// How many accounts there are.
    pub fn count(&self) -> u32 {
        self.count as u32
    }

    /// The profile of `account`, if it exists.
    #[inline]
    pub fn get(&self, account: AccountId) -> Option<&Profile> {
        let index = account.index();
        (index < self.count).then(|| self.pages[index / PAGE_ACCOUNTS].get(index % PAGE_ACCOUNTS))
    }

    /// Starts loading the way to the profile of `account`, which need not exist.
    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        if let Some(page) = self.pages.get(account.index() / PAGE_ACCOUNTS) {
            prefetch(page);
        }
    }

    /// Adds `count` accounts with one profile.
    pub(crate) fn extend(&mut self, count: usize, profile: &Profile) {
        self.has_meters |= profile.metering.is_some();
        let end = self.count + count;
        while self.count < end {
            let offset = self.count % PAGE_ACCOUNTS;
            let added = (end - self.count).min(PAGE_ACCOUNTS - offset);
            match self.pages.last_mut() {
                Some(last) if offset > 0 => Arc::make_mut(last).extend(added, profile),
                _ => push_page(&mut self.pages, Page::uniform(added, profile.clone())),
            }
            self.changed.insert(self.pages.len() - 1);
            self.count += added;
        }
    }

    /// Replaces the profile of `account`, which exists.
    pub(crate) fn set(&mut self, account: AccountId, profile: Profile) {
        let page = account.index() / PAGE_ACCOUNTS;
        Arc::make_mut(&mut self.pages[page]).set(account.index() % PAGE_ACCOUNTS, profile);
        self.changed.insert(page);
    }

    pub(crate) fn root(&mut self) -> Digest {
        for page in std::mem::take(&mut self.changed) {
            let digest = if page > 0 && Arc::ptr_eq(&self.pages[page - 1], &self.pages[page]) {
                self.tree.node(0, page - 1)
            } else {
                layout::page_digest(&self.pages[page].runs())
            };
            self.tree.set(page, digest);
        }
        self.tree.root()
    }

    pub(crate) fn pages(&self) -> &[Arc<Page>] {
        &self.pages
    }

    pub(crate) fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The page that holds `account`, and its path.
    pub(crate) fn prove(&self, account: AccountId) -> (Vec<ProfileRun>, Vec<Digest>) {
        let page = account.index() / PAGE_ACCOUNTS;
        (self.pages[page].runs(), self.tree.path(page).collect())
    }
}

/// Appends `page`, sharing the last one's allocation if they are equal.
pub(crate) fn push_page(pages: &mut Vec<Arc<Page>>, page: Page) {
    let equal = pages.last().filter(|last| ***last == page).cloned();
    pages.push(equal.unwrap_or_else(|| Arc::new(page)));
}
