//! Proofs of one account, or of one venue's used nonces, under a header's state root.
//!
//! A proof names no account or venue: the verifier's own question picks the way up the tree.
//!
//! On a private chain each path ends with a salt. It blinds the root of the balance tree or the
//! profile tree, and each leaf of the venue tree, so a venue's proof shows nothing of the others.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::state::layout::{self, LEAF_ACCOUNTS, PAGE_ACCOUNTS};
use crate::state::{Account, Profile, ProfileRun, UsedNonces, VenueState};
use crate::{AccountId, DecodeError, Digest, ProofError, Reader, VenueId, Wire, wire_struct};

/// What the state root is the digest of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StateSummary {
    /// How many accounts there are.
    pub accounts: u32,
    /// The root of the balance tree.
    pub balances: Digest,
    /// The root of the profile tree.
    pub profiles: Digest,
    /// The root of the venue tree.
    pub venues: Digest,
    /// The digest of the council's state. Protocol 9 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub council: Option<Digest>,
}

/// Added to the count of accounts, it says that a fourth digest follows. No count is so high, so a
/// summary without one keeps its bytes.
const HAS_COUNCIL: u64 = 1 << 32;

impl Wire for StateSummary {
    const MIN_BYTES: usize = 1 + 3 * Digest::MIN_BYTES;

    fn put(&self, out: &mut Vec<u8>) {
        let count = u64::from(self.accounts) + self.council.map_or(0, |_| HAS_COUNCIL);
        (count, (self.balances, (self.profiles, self.venues))).put(out);
        self.council.iter().for_each(|council| council.put(out));
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let count: u64 = reader.take()?;
        if count >= 2 * HAS_COUNCIL {
            return Err(DecodeError::Invalid("integer"));
        }
        let (balances, (profiles, venues)) = reader.take()?;
        let council = (count >= HAS_COUNCIL).then(|| reader.take()).transpose()?;
        Ok(Self { accounts: count as u32, balances, profiles, venues, council })
    }
}

impl StateSummary {
    /// The state root.
    pub fn root(&self) -> Digest {
        layout::SUMMARY.hash_value(self)
    }
}

/// Shows what an account holds, or that it does not exist.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountProof {
    /// Its count of accounts is enough to prove absence.
    pub summary: StateSummary,
    /// Present exactly when the account exists.
    pub leaves: Option<AccountLeaves>,
}
wire_struct!(AccountProof { summary, leaves });

/// The two leaves that hold an account, and their paths.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountLeaves {
    /// The leaf of balances, as it is hashed.
    #[serde(with = "hex")]
    #[schemars(with = "String")]
    pub balances: [u8; 8 * LEAF_ACCOUNTS],
    /// Its siblings, lowest first, and left to right in each level.
    pub balance_path: Vec<Digest>,
    /// The page of profiles.
    pub profiles: Vec<ProfileRun>,
    /// Its siblings, in the same order.
    pub profile_path: Vec<Digest>,
}
wire_struct!(AccountLeaves { balances, balance_path, profiles[PAGE_ACCOUNTS], profile_path });

impl AccountProof {
    /// Account `id` in the state that has `state_root`, or `None` if it had not been opened.
    pub fn verify(&self, state_root: Digest, id: AccountId) -> Result<Option<Account>, ProofError> {
        require(self.summary.root() == state_root, "state summary")?;
        require(self.leaves.is_some() == (id.0 < self.summary.accounts), "account's existence")?;
        self.leaves.as_ref().map(|leaves| leaves.verify(&self.summary, id.index())).transpose()
    }
}

impl AccountLeaves {
    fn verify(&self, summary: &StateSummary, account: usize) -> Result<Account, ProofError> {
        let leaf = layout::BALANCES.hash(&self.balances);
        let root = top(leaf, account / LEAF_ACCOUNTS, &self.balance_path, layout::BALANCE_DEPTH);
        require(root == Some(summary.balances), "balance")?;
        let balance = u64::from_le_bytes(self.balances.as_chunks().0[account % LEAF_ACCOUNTS]);

        Ok(profile_in(&self.profiles, &self.profile_path, summary, account)?.with_balance(balance))
    }
}

fn profile_in<'a>(
    page: &'a [ProfileRun],
    path: &[Digest],
    summary: &StateSummary,
    account: usize,
) -> Result<&'a Profile, ProofError> {
    let root = top(layout::page_digest(page), account / PAGE_ACCOUNTS, path, layout::PROFILE_DEPTH);
    require(root == Some(summary.profiles), "profile")?;
    let mut end = 0;
    let run = page.iter().find(|run| {
        end += usize::from(run.count);
        account % PAGE_ACCOUNTS < end
    });
    Ok(&run.ok_or(ProofError::Mismatch("profile"))?.profile)
}

/// The half of an [`AccountProof`] that shows no balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProfileProof {
    summary: StateSummary,
    profiles: Vec<ProfileRun>,
    path: Vec<Digest>,
}
wire_struct!(ProfileProof { summary, profiles[PAGE_ACCOUNTS], path });

impl ProfileProof {
    /// That half of `whole`, if its account exists.
    pub fn of(whole: AccountProof) -> Option<Self> {
        let AccountLeaves { profiles, profile_path: path, .. } = whole.leaves?;
        Some(Self { summary: whole.summary, profiles, path })
    }

    /// The profile of account `id` in the state that has `state_root`.
    pub fn verify(&self, state_root: Digest, id: AccountId) -> Result<&Profile, ProofError> {
        require(self.summary.root() == state_root, "state summary")?;
        require(id.0 < self.summary.accounts, "account's existence")?;
        profile_in(&self.profiles, &self.path, &self.summary, id.index())
    }
}

/// Shows exactly which nonces a venue has used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NonceProof {
    /// What the state root is the digest of.
    pub summary: StateSummary,
    /// The venue's leaf.
    pub leaf: VenueState,
    /// Its siblings, lowest first, and left to right in each level.
    pub path: Vec<Digest>,
}
wire_struct!(NonceProof { summary, leaf, path });

impl NonceProof {
    /// The nonces that `venue` has used in the state that has `state_root`.
    pub fn verify(&self, state_root: Digest, venue: VenueId) -> Result<UsedNonces, ProofError> {
        require(self.summary.root() == state_root, "state summary")?;
        let (siblings, blind) = split_salt(&self.path, layout::VENUE_DEPTH);
        let leaf = blind(layout::venue_digest(&self.leaf));
        let root = layout::climb(leaf, venue.index(), siblings, layout::VENUE_DEPTH);
        require(root == Some(self.summary.venues), "set of used nonces")?;
        Ok(self.leaf.used.clone())
    }
}

/// The siblings in the path of a tree of `depth`, and what its salt, if it has one, does.
fn split_salt(path: &[Digest], depth: usize) -> (&[Digest], impl Fn(Digest) -> Digest) {
    let salted = path.split_last().filter(|(_, rest)| rest.len() == depth * (layout::ARITY - 1));
    let blind = move |digest: Digest| salted.map_or(digest, |(&salt, _)| digest.blinded(salt));
    (salted.map_or(path, |(_, siblings)| siblings), blind)
}

/// What the summary holds for the tree in which `leaf` has this path.
pub(super) fn top(leaf: Digest, index: usize, path: &[Digest], depth: usize) -> Option<Digest> {
    let (siblings, blind) = split_salt(path, depth);
    layout::climb(leaf, index, siblings, depth).map(blind)
}

fn require(matches: bool, what: &'static str) -> Result<(), ProofError> {
    if matches { Ok(()) } else { Err(ProofError::Mismatch(what)) }
}
