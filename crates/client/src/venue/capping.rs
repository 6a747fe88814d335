//! Granting a mandate that is never, even for a moment, without its cap.

use tidewater_types::{AccountId, Outcome, RoomChange, Transaction, VenueId};

use super::Venue;
use crate::id::check_id;
use crate::{Cycle, Error};

impl Venue {
    /// Gives `venue` a mandate on `account` with exactly `room`, at most once, and returns the
    /// meter. It takes two cycles, and so two ids.
    ///
    /// The mandate is sent only once a receipt shows the meter. Sent together, a `cap` that failed
    /// would leave it unlimited.
    pub async fn grant_capped(
        &self,
        [first, second]: [u64; 2],
        account: AccountId,
        venue: VenueId,
        room: u64,
    ) -> Result<AccountId, Error> {
        let room = room.try_into().or(Err(Error::BadCycle("a room must be below 2^63")))?;
        check_id(second)?;
        if first == second {
            return Err(Error::BadIds("the cap and the mandate each need one of their own"));
        }
        let opened = self.succeed(first, vec![Transaction::Cap { account, venue }]).await?;
        let Outcome::Metered(meter) = opened else {
            unreachable!("a cap gives its meter or fails")
        };
        let mandate = Transaction::Mandate { account, venue, allow: true };
        self.succeed(second, vec![Transaction::Room(RoomChange::set(meter, room)), mandate])
            .await?;
        Ok(meter)
    }

    /// Settles one batch, and gives its last outcome if none has failed.
    async fn succeed(&self, id: u64, transactions: Vec<Transaction>) -> Result<Outcome, Error> {
        let settled = self.settle(id, Cycle::new(transactions)).await?;
        let receipt = settled[0].receipt().ok_or(Error::Superseded(id))?;
        receipt.result.outcomes.iter().try_fold(Outcome::Ok, |_, outcome| match outcome {
            Outcome::Failed(failure) => Err(Error::Failed(id, failure)),
            outcome => Ok(outcome),
        })
    }
}
