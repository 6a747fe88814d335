//! Asking history whether some nonces were used in epochs that have ended.
//!
//! A receipt proves that they were. Nothing proves that they were not, since the state has
//! forgotten a freed id. So that is believed of `f + 1` validators that hold those epochs whole, or
//! of fewer once every validator has had its turn, as when an archive is down.

use std::ops::RangeInclusive;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_types::{Epoch, Nonce, Proof, ProofError, Receipt, VenueId, Wire};
use tokio::time::{Instant, sleep};

use crate::client::READ_PAUSE;
use crate::remote::MAX_LONG_BYTES;
use crate::{Client, Error, Fault, Remote};

impl Client {
    /// A receipt from `epochs` that used any of `nonces`, if there is one.
    pub(crate) async fn earlier_use(
        &self,
        venue: VenueId,
        epochs: &RangeInclusive<Epoch>,
        nonces: &RangeInclusive<Nonce>,
    ) -> Result<Option<Receipt>, Error> {
        let deadline = Instant::now() + self.options().read_timeout;
        let ask =
            |id| async move { (id, self.validator(id).earlier_use(venue, epochs, nonces).await) };
        loop {
            let committee = self.committee();
            let mut asked = FuturesUnordered::from_iter(self.validators().iter().map(ask));
            let (mut denying, mut lacking, mut failure) = (0, 0, None);
            while let Some((validator, answer)) = asked.next().await {
                match answer {
                    Ok(None) if denying < committee.max_faulty() => denying += 1,
                    Ok(found) => return Ok(found),
                    Err(fault) if fault.is_pruned() => lacking += 1,
                    Err(fault) => failure = Some(Error::Unanswered { validator, fault }),
                }
            }
            self.check_unforked()?;
            match failure.filter(|_| denying + lacking < committee.quorum()) {
                None => return believe_few(denying).map(|()| None),
                Some(failure) if Instant::now() >= deadline => return Err(failure),
                Some(_) => sleep(READ_PAUSE).await,
            }
        }
    }
}

/// The verdict if a quorum has answered, and no more than `f` hold the history and deny any use.
fn believe_few(denying: usize) -> Result<(), Error> {
    if denying > 0 { Ok(()) } else { Err(Error::NotHeld) }
}

impl Remote {
    async fn earlier_use(
        &self,
        venue: VenueId,
        epochs: &RangeInclusive<Epoch>,
        nonces: &RangeInclusive<Nonce>,
    ) -> Result<Option<Receipt>, Fault> {
        let ((first_epoch, last_epoch), (first, last)) =
            (epochs.clone().into_inner(), nonces.clone().into_inner());
        let path = format!(
            "/v1/venues/{venue}/freed?first_epoch={first_epoch}&last_epoch={last_epoch}\
             &first_nonce={first}&last_nonce={last}"
        );
        let found = Option::<Receipt>::decode(&self.get(&path, MAX_LONG_BYTES).await?)?;
        let Some(mut receipt) = found else { return Ok(None) };
        self.verify(&mut receipt.certified).await?;
        receipt.check_formats(self.client().chain())?;
        receipt.verify_path()?;
        if !epochs.contains(&receipt.certified.header.epoch())
            || !receipt.result.took(venue, nonces.clone())
        {
            return Err(ProofError::Irrelevant("is of other nonces or another epoch").into());
        }
        Ok(Some(receipt))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    #[should_panic(expected = "known issue a-liar-hides-a-freed-payment")]
    fn one_validators_word_does_not_show_a_freed_id_unused() {
        assert!(super::believe_few(1).is_err(), "known issue a-liar-hides-a-freed-payment");
    }
}
