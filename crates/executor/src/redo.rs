//! Running transfers again whose outcomes are known, as a database redoes its log.
//!
//! Nothing is decided, so no right or balance is checked, and that is most of a transfer's cost.
//! Only the state root can show that an outcome was false.

use tidewater_ledger::{Balances, Cursor, Lookahead, Recorder};
use tidewater_types::{Batch, BatchResult};

use crate::amendments::ProfileVersions;
use crate::serial::InPlace;

/// The results of a `stretch`, if the `rest` of its block's has them all. Earlier ones are dropped.
pub(crate) fn results_of<'a>(
    stretch: &[&Batch],
    rest: &mut &'a [BatchResult],
) -> Option<&'a [BatchResult]> {
    *rest = &rest[rest.iter().position(|result| result.batch == stretch[0].digest())?..];
    let is_its = |(batch, result): (&&Batch, &BatchResult)| {
        result.batch == batch.digest() && result.outcomes.len() == batch.count()
    };
    rest.get(..stretch.len()).filter(|results| stretch.iter().zip(*results).all(is_its))
}

/// Moves what the transfers among `transactions` moved when they had these `results`.
pub(crate) fn run(
    mut transactions: Cursor<'_>,
    results: &[BatchResult],
    balances: &mut Balances,
    profiles: ProfileVersions<'_>,
    recorder: &mut Recorder<'_>,
) {
    let mut lookahead = Lookahead::new(transactions.clone());
    let has_meters = profiles.latest.has_meters();
    for BatchResult { outcomes, .. } in results {
        for (outcome, (place, signers, transaction)) in outcomes.iter().zip(&mut transactions) {
            lookahead.advance(|account| {
                balances.prefetch_to_add(account);
                if has_meters {
                    profiles.latest.prefetch(account);
                }
            });
            InPlace { balances, profiles: profiles.at(place) }.apply(
                signers,
                transaction,
                &outcome,
            );
            recorder.record(outcome);
        }
    }
}
