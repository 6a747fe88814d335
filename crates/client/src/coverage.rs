//! Whether a private chain's answer covers a venue's accounts.
//!
//! "You have nothing here" and "you may not read now" are the same answer, and a validator that lags
//! or lies can show either long afterwards. So an answer that has none of the venue's accounts
//! counts only once the reader's rights at its very height are proved.
//!
//! From protocol 13 its path names the venues that it covers. On 12 it takes two proofs of the
//! council, one from each side of the answer, with no decree or hand-over between them, since
//! validators prove only their latest state.

use std::sync::Mutex;

use tidewater_types::api::{ApiError, Code};
use tidewater_types::{Answered, Digest, Epoch, Height, Told, VenueId};

use crate::{Fault, Remote};

/// The last proof of the council that a client has verified for this purpose.
#[derive(Default)]
pub(crate) struct LastDecision(Mutex<Option<Decided>>);

/// All that can change who reads what, as of one height.
#[derive(Clone, Copy)]
pub(crate) struct Decided {
    place: (Epoch, Height),
    /// The latest hand-over, and the serial of the latest decree.
    decision: (Digest, u64),
}

impl LastDecision {
    pub fn get(&self) -> Option<Decided> {
        *self.0.lock().expect("no panic under the lock")
    }

    fn set(&self, decided: Decided) {
        *self.0.lock().expect("no panic under the lock") = Some(decided);
    }
}

impl Remote {
    /// Whether `reader` is proved to have had the right to read as `venue` when it was answered. It
    /// fails if it lacks that right now. `before` is what was known when the question was put.
    pub(crate) async fn check_covers(
        &self,
        answered: &Answered,
        (reader, venue): (VenueId, VenueId),
        before: Option<Decided>,
    ) -> Result<bool, Fault> {
        // Only a working key is told of any account at all.
        let shows_it = |keeper| keeper == venue || reader == venue;
        let is_evident = match &answered.answer {
            Told::Account(account) => account.as_ref().is_some_and(|it| shows_it(it.venue)),
            told => told.runs().iter().any(|run| shows_it(run.profile.venue)),
        };
        if is_evident || reader == venue && answered.covers_just(&[reader]) {
            return Ok(true);
        }
        let header = answered.certified.header;
        let read = self.clone().at_least(header.height).read_council().await?;
        let (council, last) = (&read.proof.state, read.certified.header);
        let after = Decided {
            place: (last.epoch(), last.height),
            decision: (council.hand_over, council.serial),
        };
        self.client().0.last_decision.set(after);
        if !council.reads_as(reader, venue) {
            let why = format!(
                "at height {} this key may not read venue {venue}'s accounts, since it is suspended \
                 or does not administer that venue",
                last.height
            );
            return Err(ApiError::new(Code::NotPermitted, why).into());
        }
        if header.rules().answers_say_whom_they_cover() {
            return Ok(answered.covers_just(&council.read_by(reader)));
        }
        let genesis = Decided { place: Default::default(), decision: (council.chain, 0) };
        let (before, place) = (before.unwrap_or(genesis), (header.epoch(), header.height));
        let is_between = before.place <= place && place <= after.place;
        Ok(last == header || is_between && before.decision == after.decision)
    }
}
