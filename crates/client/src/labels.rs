//! Labels: proofs of which asset an account holds, to go with a receipt, which names only accounts.
//!
//! Invariant: a label shows no balance, and on a private chain nothing of any other account. It is
//! for someone who may be no member.

use std::sync::Arc;

use futures_util::future::try_join_all;
use tidewater_types::api::CouncilRead;
use tidewater_types::state::{AssetState, ProfileProof};
use tidewater_types::{
    AccountId, Answered, Asked, Asset, AssetId, CertifiedHeader, Chain, Height, ProofError, Seen,
    wire_enum,
};

use crate::{Client, Error, Remote};

/// One such proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Label {
    /// A private chain's answer to the account's keeper.
    Answer(Answered),
    /// An open chain's page of profiles.
    Profile {
        /// The account.
        account: AccountId,
        /// The height that it is of.
        certified: Arc<CertifiedHeader>,
        /// The page.
        proof: ProfileProof,
    },
    /// The council's state, which names the assets that were listed after the genesis.
    Listed(CouncilRead),
}
wire_enum!(Label { 0 => Answer(answer), 1 => Profile { account, certified, proof }, 2 => Listed(read) });

/// What a [`Label`] proves.
pub enum Labelled {
    /// This account holds that asset.
    Account(AccountId, AssetId),
    /// These are the assets, by number.
    Assets(Vec<Asset>),
}

impl Label {
    /// Checks it against a chain that knows its epoch.
    pub fn verify(&self, chain: &Chain) -> Result<Labelled, ProofError> {
        if let Self::Answer(Answered { certified, .. }) | Self::Profile { certified, .. } = self {
            certified.verify(chain)?;
        }
        Ok(match self {
            Self::Answer(answered) => {
                let (venue, id) = (answered.question.venue, answered.question.account);
                let account = answered.verify_path(venue, id, Asked::Label)?.account();
                Labelled::Account(
                    id,
                    account.ok_or(ProofError::Irrelevant("names no asset"))?.asset,
                )
            }
            Self::Profile { account, certified, proof } => {
                Labelled::Account(*account, proof.verify(certified.header.state, *account)?.asset)
            }
            Self::Listed(read) => {
                Labelled::Assets(read.verify(chain)?.assets.iter().map(AssetState::asset).collect())
            }
        })
    }
}

impl Client {
    /// Labels for these accounts as of `floor` or later, with their assets' names if the genesis
    /// lacks any. A private chain gives them only to the accounts' keeper.
    pub async fn labels(&self, accounts: &[AccountId], floor: Height) -> Result<Vec<Label>, Error> {
        let ask = |id| {
            self.ask(
                floor,
                move |it: Remote| async move { it.read_account(id, Asked::Label).await },
            )
        };
        let reads = try_join_all(accounts.iter().copied().map(ask)).await?;
        let (mut labels, mut is_any_listed) = (Vec::new(), false);
        for (&account, (read, found)) in accounts.iter().zip(reads) {
            let Some(found) = found else { continue };
            labels.push(match read {
                Seen::Part(answered) => Label::Answer(answered),
                Seen::Whole(_) if self.chain().is_private() => continue,
                Seen::Whole(read) => {
                    let proof = ProfileProof::of(read.proof).expect("the account exists");
                    Label::Profile { account, certified: read.certified, proof }
                }
            });
            is_any_listed |= found.asset.index() >= self.chain().genesis().assets.len();
        }
        if is_any_listed {
            labels.push(Label::Listed(self.at_least(floor).council_read().await?));
        }
        Ok(labels)
    }
}
