//! The notes that an anchor orders.

use tidewater_ordering::Payload;
use tidewater_types::{Chain, MAX_VALIDATORS, Note, ValidatorId};

/// Takes the notes off these payloads, and gives each with its author's number.
pub(super) fn take(vertices: &mut [Payload], chain: &Chain) -> Vec<(ValidatorId, Note)> {
    let (mut taken, mut counts) = (Vec::new(), [0; MAX_VALIDATORS]);
    for Payload { author, bytes, .. } in vertices {
        let (mut notes, rest) = Note::split_payload(bytes);
        *bytes = rest;
        notes.truncate(Note::MAX_IN_HEIGHT - counts[author.index()]);
        counts[author.index()] += notes.len();
        taken.extend(notes.into_iter().map(|note| (chain.number_of(*author), note)));
    }
    taken
}
