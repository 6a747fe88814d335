//! How high this venue's ids had gone before a restart, by the validators' word.
//!
//! The heights that used them may be lost, and so may the journal that sent them. Each validator
//! keeps a note outside its data folder. Nothing proves a note, so what counts is the lowest id that
//! a quorum has not seen.
//!
//! Invariant: if the honest validators answer, liars can neither raise that above what an honest one
//! has seen, nor lower it below what `f + 1` honest ones have.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tidewater_types::api::{Code, SeenIds};
use tidewater_types::protocol::ceilings::IDS_FOR_A_KEY;
use tidewater_types::state::VenueState;
use tidewater_types::{DecodeError, Height, ValidatorId, VenueId};

use super::Venue;
use crate::link::MAX_SHORT_BYTES;
use crate::{Error, Fault, Remote};

impl Venue {
    /// The highest id that the validators have seen, if that is `from` or above.
    pub(super) async fn highest_seen_id(
        &self,
        leaf: &VenueState,
        from: u64,
    ) -> Result<Option<u64>, Error> {
        let (client, venue) = (self.client(), self.id());
        let ask = |remote| first_fresh_id(remote, venue);
        let mut answers =
            BTreeMap::from_iter(client.ask_several(|it| it.quorum(), Height(0), ask).await?);
        let quorum = answers.len();
        if answers.values().any(|&first| first > from) {
            // Those may be liars, whom the rest can outvote.
            let rest = client.validators().iter().filter(|id| !answers.contains_key(id));
            let more = join_all(rest.map(|id| ask(client.validator(id)))).await;
            answers.extend(more.into_iter().flatten());
        }
        let mut firsts = Vec::from_iter(answers.into_values());
        firsts.sort_unstable();
        // A thief may have used the very last id, and a new key brings more only above a kept one.
        let most = leaf.ceiling.map_or(u64::MAX, |it| it.saturating_sub(IDS_FOR_A_KEY / 2));
        Ok(firsts[quorum - 1].min(most).checked_sub(1).filter(|&highest| highest >= from))
    }
}

async fn first_fresh_id(remote: Remote, venue: VenueId) -> Result<(ValidatorId, u64), Fault> {
    let first = match remote.get(&format!("/v1/venues/{venue}/seen"), MAX_SHORT_BYTES).await {
        // An earlier release keeps no note.
        Err(fault) if fault.code() == Some(Code::UnknownPath) => 0,
        answer => {
            let seen = serde_json::from_slice::<SeenIds>(&answer?);
            seen.map_err(|_| DecodeError::Invalid("seen ids"))?.first_fresh_id
        }
    };
    Ok((remote.id(), first))
}
