//! Asking the running validators whether exported history is of the side that they run.
//!
//! After a fork that no hand-over has ended, both sides have true certificates, and an empty folder
//! has nothing to hold them against. A certified header that differs proves the fork, so no liar can
//! refuse a chain's only history.
//!
//! Invariant: no validator is shown a header from the files, since one of another history halts it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use futures_util::future::join_all;
use tidewater_types::api::{Code, Identity};
use tidewater_types::{Chain, Header, Height, SecretKey, ValidatorId};

use crate::chain::{block_on, client_of};
use crate::history_folder::Reader;
use crate::output::Failure;

/// The other validators, as one of them reaches their API.
pub struct Peers {
    /// It follows their hand-overs, so it is not the folder's.
    chain: Arc<Chain>,
    own: ValidatorId,
    identity: Identity,
    /// The operator answers for the files, if none of them can.
    pub is_vouched_for: bool,
}

impl Peers {
    pub fn of(chain: Chain, own: ValidatorId, key: SecretKey, is_vouched_for: bool) -> Self {
        Self { chain: chain.into(), own, identity: Identity::unplaced(key, None), is_vouched_for }
    }

    /// Fails if one has another header than these `heights` of the `folder`. Says how many have
    /// the last. One that is behind may have stopped before a fork, and so confirms nothing.
    pub(super) fn confirm(
        self,
        folder: &Path,
        chain: &Arc<Chain>,
        heights: RangeInclusive<Height>,
    ) -> Result<usize, Failure> {
        let mut shown = self.headers_up_to(*heights.end())?;
        shown.retain(|(_, header)| heights.contains(&header.height));
        let (mut reader, mut ours) = (Reader::open(folder, chain.clone(), None)?, BTreeMap::new());
        shown.sort_by_key(|(_, header)| header.height);
        for &(id, theirs @ Header { height, .. }) in &shown {
            reader.skip_to(height);
            if reader.next_height() == height {
                ours.extend(reader.next()?.map(|record| (height, *record.header())));
            }
            if ours.get(&height) != Some(&theirs) {
                let (code, advice) = match theirs.epoch() > chain.latest().epoch() {
                    true => {
                        ("epoch_ended", "run `tidewater migrate apply` on its epochs file first")
                    }
                    false => ("forked", "the chain has two histories"),
                };
                let message = format!(
                    "validator {id} has another height {height}, and nothing was added; {advice}"
                );
                return Err(Failure::new(code, message));
            }
        }
        Ok(shown.iter().filter(|(_, header)| header.height == *heights.end()).count())
    }

    /// Each one's header of that height, or its latest if it lacks that.
    fn headers_up_to(self, last: Height) -> Result<Vec<(ValidatorId, Header)>, Failure> {
        block_on(async {
            let client = client_of(&self.chain, Some(self.identity))?;
            let ask = async |id| {
                let certified = match client.validator(id).header(last).await {
                    Err(fault) if fault.code() == Some(Code::NotHeld) => {
                        client.validator(id).latest_header().await
                    }
                    header => header,
                };
                Some((id, certified.ok()?.header))
            };
            let others = client.validators().iter().filter(|&id| id != self.own);
            Ok(join_all(others.map(ask)).await.into_iter().flatten().collect())
        })
    }
}
