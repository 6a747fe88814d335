//! How high this venue's ids had gone before a restart, by the validators' word.
//!
//! The heights that used them may be lost, and so may the journal that sent them. Each validator
//! keeps a note outside its data folder. Nothing proves a note, and one honest note may be all that
//! is left. So every note counts, and only the venue, by its own books, can call one false.
//!
//! Invariants:
//! - No id passes for new while a validator that answers has seen it, unless the venue overrules it.
//! - Liars alone neither raise the id that a venue is told to go above, nor make a refusal final.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures_util::future::join_all;
use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::api::{Code, SeenIds};
use tidewater_types::protocol::ceilings::IDS_FOR_A_KEY;
use tidewater_types::schema::Amount;
use tidewater_types::state::VenueState;
use tidewater_types::{DecodeError, Height, ValidatorId, VenueId, amount};

use super::Venue;
use crate::link::MAX_SHORT_BYTES;
use crate::{Error, Fault, Remote};

/// One validator's word, which nothing proves, on how high a venue's ids had gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct IdNote {
    /// Who says so.
    pub validator: ValidatorId,
    /// The highest id that it has seen used.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub id: u64,
}

/// What the validators have said.
pub(super) struct Notes {
    /// The highest first.
    all: Vec<IdNote>,
    /// The id that the venue must go above, whomever it overrules.
    pub sure: Option<u64>,
    pub unheard: Vec<ValidatorId>,
}

impl Notes {
    /// Those of ids from `first` up.
    pub fn reaching(&self, first: u64) -> impl Iterator<Item = IdNote> {
        self.all.iter().copied().take_while(move |it| it.id >= first)
    }
}

impl Venue {
    /// Asks every validator, and fails unless a quorum answers.
    pub(super) async fn notes_of_ids(&self, leaf: &VenueState) -> Result<Notes, Error> {
        let (client, venue) = (self.client(), self.id());
        let ask = |remote| first_fresh_id(remote, venue);
        let mut answers =
            BTreeMap::from_iter(client.ask_several(|it| it.quorum(), Height(0), ask).await?);
        let rest = client.validators().iter().filter(|id| !answers.contains_key(id));
        let more = join_all(rest.map(|id| ask(client.validator(id)))).await;
        answers.extend(more.into_iter().flatten());
        let unheard = client.validators().iter().filter(|id| !answers.contains_key(id)).collect();

        let note =
            |(validator, first): (_, u64)| Some(IdNote { validator, id: first.checked_sub(1)? });
        let mut all = Vec::from_iter(answers.into_iter().filter_map(note));
        all.sort_by_key(|it| Reverse(it.id));
        // A thief may have used the very last id, and a new key brings more only above a kept one.
        let most = leaf.ceiling.map_or(u64::MAX, |it| it.saturating_sub(IDS_FOR_A_KEY / 2 + 1));
        let sure = all.get(client.committee().max_faulty()).map(|it| it.id.min(most));
        Ok(Notes { all, sure, unheard })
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
