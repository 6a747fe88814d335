//! A proof of whole pages of accounts under one state root.
//!
//! A page's balances are a subtree of the balance tree, so they need one path between them. That
//! is about ten bytes for each account, where an [`crate::AccountProof`] takes 2,500.

use schemars::JsonSchema;
use serde::Serialize;

use crate::state::layout::{self, ARITY, LEAF_ACCOUNTS, PAGE_ACCOUNTS, PROFILE_DEPTH};
use crate::state::{Account, ProfileRun, StateSummary};
use crate::{AccountId, Digest, ProofError, wire_struct};

/// Shows every account of some pages. It names none: the verifier's own question does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct PagesProof {
    /// Its count of accounts shows which pages exist.
    pub summary: StateSummary,
    /// Those that were asked for and exist, in the order asked.
    pub pages: Vec<PageLeaves>,
}
wire_struct!(PagesProof { summary, pages[PagesProof::MAX_PAGES] });

/// What the two trees hold of one page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct PageLeaves {
    /// One for each of its accounts.
    pub balances: Vec<u64>,
    /// The siblings of the node that covers them.
    pub balance_path: Vec<Digest>,
    /// Its profiles.
    pub profiles: Vec<ProfileRun>,
    /// Their siblings.
    pub profile_path: Vec<Digest>,
}
wire_struct!(PageLeaves { balances[PAGE_ACCOUNTS], balance_path, profiles[PAGE_ACCOUNTS], profile_path });

impl PagesProof {
    /// The most pages in one proof. Execution waits while a validator copies them.
    pub const MAX_PAGES: usize = 64;

    /// The page that holds an account.
    pub fn page_of(account: AccountId) -> u32 {
        account.0 / PAGE_ACCOUNTS as u32
    }

    /// Every account of `pages` in the state that has `state_root`.
    pub fn verify(
        &self,
        state_root: Digest,
        pages: &[u32],
    ) -> Result<Vec<(AccountId, Account)>, ProofError> {
        let firsts = pages.iter().filter_map(|page| page.checked_mul(PAGE_ACCOUNTS as u32));
        let firsts = Vec::from_iter(firsts.filter(|&first| first < self.summary.accounts));
        if self.summary.root() != state_root || firsts.len() != self.pages.len() {
            return Err(ProofError::Mismatch("state summary"));
        }
        let mut accounts = Vec::new();
        for (first, page) in firsts.into_iter().zip(&self.pages) {
            if !page.holds(&self.summary, first) {
                return Err(ProofError::Mismatch("page of accounts"));
            }
            let profiles =
                page.profiles.iter().flat_map(|run| (0..run.count).map(|_| &run.profile));
            let whole = profiles.zip(&page.balances).map(|(it, &balance)| it.with_balance(balance));
            accounts.extend((first..=u32::MAX).map(AccountId).zip(whole));
        }
        Ok(accounts)
    }
}

impl PageLeaves {
    fn holds(&self, summary: &StateSummary, first: u32) -> bool {
        let climb = |node, path| {
            super::proof::top(node, first as usize / PAGE_ACCOUNTS, path, PROFILE_DEPTH)
        };
        // A leaf is padded with zeros, so only the count shows that no empty account is left out.
        self.balances.len() == PAGE_ACCOUNTS.min((summary.accounts - first) as usize)
            && climb(self.balance_node(), &self.balance_path) == Some(summary.balances)
            && climb(layout::page_digest(&self.profiles), &self.profile_path)
                == Some(summary.profiles)
    }

    fn balance_node(&self) -> Digest {
        let leaf = |balances: &[u64]| {
            let mut bytes = [[0; 8]; LEAF_ACCOUNTS];
            bytes.iter_mut().zip(balances).for_each(|(to, balance)| *to = balance.to_le_bytes());
            layout::BALANCES.hash(bytes.as_flattened())
        };
        let parent = |children: &[Digest]| {
            layout::node_digest(std::array::from_fn(|at| {
                children.get(at).copied().unwrap_or_default()
            }))
        };
        let mut nodes = Vec::from_iter(self.balances.chunks(LEAF_ACCOUNTS).map(leaf));
        for _ in PROFILE_DEPTH..layout::BALANCE_DEPTH {
            nodes = nodes.chunks(ARITY).map(parent).collect();
        }
        nodes[0]
    }
}
