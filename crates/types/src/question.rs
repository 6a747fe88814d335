//! Questions: how a venue gets a proved read of an account on a private chain.
//!
//! A proof from the state would show the neighbouring accounts. So a validator puts the question in
//! a [`crate::Note`], and every validator answers it after that height's transactions, with a leaf
//! under the header's `results`.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::protocol::PAGE_ACCOUNTS;
use crate::state::Profile;
use crate::{
    Account, AccountId, CertifiedHeader, Digest, Domain, MerklePath, Note, ProofError, Salt,
    VenueId, Wire, wire_enum, wire_struct,
};

const ANSWER: Domain = Domain::new("tidewater/answer");
const COVER: Domain = Domain::new("tidewater/cover");

/// What a venue asks of one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// Drawn at random by the validator that asks. It hides the question and its answer.
    pub salt: Salt,
    /// Whose rights decide the answer.
    pub venue: VenueId,
    /// The account.
    pub account: AccountId,
    /// What is asked of it.
    #[serde(rename = "as")]
    pub kind: Asked,
}
wire_struct!(Question { salt, venue, account, kind });

/// The kinds of question.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Asked {
    /// All that the venue may know of the account.
    #[default]
    Account,
    /// Only the asset and the keeper of the venue's own account, to be shown to cosigners.
    Label,
    /// The venue's own accounts in that account's page of 1,024.
    Page,
    /// The same in that page and in later ones, as far as one answer goes.
    Onward,
}
wire_enum!(Asked { 0 => Account, 1 => Label, 2 => Page, 3 => Onward });

impl Asked {
    /// Whether its answer can have a page's worth of accounts.
    pub fn is_large(self) -> bool {
        matches!(self, Self::Page | Self::Onward)
    }
}

/// An answer to a question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Told {
    /// It is `None` if the venue may know nothing, whether or not the account exists.
    Account(Option<Account>),
    /// In rising order.
    Page(Vec<KeptRun>),
    /// The accounts of several pages.
    Onward(Stretch),
}
wire_enum!(Told { 0 => Account(account), 1 => Page(runs[PAGE_ACCOUNTS]), 2 => Onward(stretch) });

/// All of a venue's accounts from one page up to another, which are at most 1,024.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Stretch {
    /// In rising order.
    pub runs: Vec<KeptRun>,
    /// The first later page in which it has any.
    pub next_page: Option<u32>,
}
wire_struct!(Stretch { runs[PAGE_ACCOUNTS], next_page });

/// Consecutive accounts with one profile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct KeptRun {
    /// The number of the first.
    pub first: AccountId,
    /// What they share. Their keeper is the venue that asked, or one that it administers.
    pub profile: Profile,
    /// What each holds.
    #[serde(serialize_with = "amounts")]
    #[schemars(with = "Vec<crate::schema::Amount>")]
    pub balances: Vec<u64>,
}
wire_struct!(KeptRun { first, profile, balances[PAGE_ACCOUNTS] });

fn amounts<S: serde::Serializer>(amounts: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(amounts.iter().map(u64::to_string))
}

impl Told {
    /// The runs of a page or a stretch, in rising order.
    pub fn runs(&self) -> &[KeptRun] {
        match self {
            Self::Page(runs) | Self::Onward(Stretch { runs, .. }) => runs,
            Self::Account(_) => &[],
        }
    }

    /// Their accounts.
    pub fn page(&self) -> Vec<(AccountId, Account)> {
        let mut accounts = Vec::new();
        for KeptRun { first, profile, balances } in self.runs() {
            let whole = balances.iter().map(|&balance| profile.with_balance(balance));
            accounts.extend((first.0..=u32::MAX).map(AccountId).zip(whole));
        }
        accounts
    }

    /// The account, if it tells of one.
    pub fn account(&self) -> Option<Account> {
        match self {
            Self::Account(account) => account.clone(),
            Self::Page(_) | Self::Onward(_) => None,
        }
    }
}

impl Question {
    /// The questions among the notes of a height with this ordering state.
    pub fn all_in(resume: &bytes::Bytes) -> Vec<Self> {
        let question = |(_, note)| if let Note::Question(it) = note { Some(it) } else { None };
        Note::split_resume(resume).0.into_iter().filter_map(question).collect()
    }

    /// The leaf that gives it this answer.
    pub fn leaf(&self, answer: &Told) -> Digest {
        let mut bytes = Vec::with_capacity(64);
        self.put(&mut bytes);
        answer.put(&mut bytes);
        ANSWER.hash(&bytes)
    }

    /// Names the `venues` whose accounts its answer covers, in rising order.
    pub fn cover(&self, venues: &[VenueId]) -> Digest {
        let mut bytes = Vec::with_capacity(64);
        self.put(&mut bytes);
        crate::wire::put_list(venues, &mut bytes);
        COVER.hash(&bytes)
    }

    /// What stands for this answer among a height's leaves, and the path up to that. A client of
    /// protocol 12 takes the `cover` for any other sibling.
    pub fn place(&self, answer: &Told, cover: Option<Digest>) -> (Digest, MerklePath) {
        let path = MerklePath { sides: 0, siblings: Vec::from_iter(cover) };
        (path.root(self.leaf(answer)).expect("no sibling is on the left"), path)
    }
}

/// A question's answer at one height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Answered {
    /// The height that ordered the question.
    pub certified: Arc<CertifiedHeader>,
    /// The question.
    pub question: Question,
    /// The answer.
    #[serde(flatten)]
    pub answer: Told,
    /// Where the answer lies under the header's `results`.
    pub path: MerklePath,
}
wire_struct!(Answered { certified, question, answer, path });

impl Answered {
    /// Whether it says that it covers the accounts of just these venues. None does before protocol
    /// 13. The answer has been verified.
    pub fn covers_just(&self, venues: &[VenueId]) -> bool {
        self.path.siblings.first() == Some(&self.question.cover(venues))
    }

    /// Checks that it answers what `venue` asked, for one who has already verified the header.
    pub fn verify_path(
        &self,
        venue: VenueId,
        account: AccountId,
        kind: Asked,
    ) -> Result<&Told, ProofError> {
        if self.question != (Question { venue, account, kind, salt: self.question.salt }) {
            Err(ProofError::Irrelevant("answers another question"))
        } else if self.path.root(self.question.leaf(&self.answer))
            != Some(self.certified.header.results)
        {
            Err(ProofError::Mismatch("answer"))
        } else {
            Ok(&self.answer)
        }
    }
}
