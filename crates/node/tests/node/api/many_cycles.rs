//! A venue has more cycles under way than the ledger can remember as partly paid.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use tidewater_client::*;
use tidewater_types::api::{Answer, Reply};
use tidewater_types::protocol::MAX_OPEN_CYCLES;
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

/// What a client has sent.
#[derive(Default)]
struct Traffic(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// The ids of which something was sent, and nothing is answered.
    out: BTreeSet<u64>,
    answered: BTreeSet<u64>,
    most_out: usize,
}

impl Observer for Traffic {
    fn observe(&self, observation: Observation<'_>) {
        let (mut counts, id) = (self.0.lock().unwrap(), |it: &Batch| *it.ids().start());
        match observation {
            Observation::Sent { batches, .. } if !counts.answered.contains(&id(&batches[0])) => {
                counts.out.insert(id(&batches[0]));
                counts.most_out = counts.most_out.max(counts.out.len());
            }
            Observation::Answered { batch, .. } => {
                counts.out.remove(&id(batch));
                counts.answered.insert(id(batch));
            }
            _ => {}
        }
    }
}

async fn venue(network: &Network, observer: Arc<Traffic>) -> Venue {
    let client = network.client_with(Options { observer: Some(observer), ..Options::default() });
    Venue::open(client.await, VenueId(0), venue_key(0), &network.folder().join("journal")).unwrap()
}

fn two_batches() -> Cycle {
    Cycle::new([vec![pay(0, 1, 1)], vec![Transaction::Noop {}; 1024]].concat())
}

#[tokio::test]
async fn a_venue_begins_no_more_cycles_than_leave_a_second_gateway_room_and_pays_them_all() {
    const CYCLES: u64 = 300;
    let (network, traffic) = (Network::start().await, Arc::<Traffic>::default());
    let venue = venue(&network, traffic.clone()).await;
    let all = join_all((1..=CYCLES).map(|id| venue.settle(id, two_batches())));
    assert!(timeout(4 * PATIENCE, all).await.unwrap().iter().all(Result::is_ok));
    let account = venue.client().account(AccountId(1)).await.unwrap().value.unwrap();
    assert_eq!(account.balance, BALANCE + CYCLES);
    let most_out = traffic.0.lock().unwrap().most_out;
    assert!(most_out <= MAX_OPEN_CYCLES / 2, "{most_out}");
}

/// One line of another gateway's cycle. With `is_last` it ends that cycle.
fn part_of(network: &Network, id: u64, line: u64, is_last: bool) -> Batch {
    let spare = if is_last { (1 << 20) - 1 - line } else { 0 };
    let part = Part { cycle: Digest([1; 32]), spare: spare as _, numbers: Vec::new() };
    let (terms, noop) = (network.terms((id << 20) + line), [Transaction::Noop {}]);
    let terms = BatchTerms { deadline: None, ..terms };
    Batch::of_cycle(&network.chain, &venue_key(0), terms, Some(part), &[], &noop).unwrap()
}

/// Commits batches, and gives the chain's time in milliseconds.
async fn commit(network: &Network, batches: &[Batch]) -> u64 {
    loop {
        let replies = network.submit(0, batches, WAIT).await;
        let time = |reply: &Reply| match reply {
            Reply::Final(Answer::Committed(receipt)) => Some(receipt.certified.header.time().ms.0),
            _ => None,
        };
        if let Some(times) = replies.iter().map(time).collect::<Option<Vec<_>>>() {
            return times[0];
        }
    }
}

#[tokio::test]
async fn a_cycle_waits_for_room_while_other_gateways_cycles_get_on_and_is_refused_if_none_does() {
    let network = Network::start().await;
    let begun = (0..MAX_OPEN_CYCLES as u64).map(|nth| part_of(&network, 1000 + nth, 0, false));
    commit(&network, &Vec::from_iter(begun)).await;
    let venue = venue(&network, Arc::default()).await;
    let refused = timeout(PATIENCE, venue.settle(1, two_batches())).await.unwrap();
    assert_eq!(refused.unwrap_err().code(), "too_many_runs");

    let others = async {
        let (began_ms, mut line) =
            (commit(&network, &[part_of(&network, 1000, 1, false)]).await, 2);
        while commit(&network, &[part_of(&network, 1000, line, false)]).await < began_ms + 8000 {
            line += 1;
        }
        commit(&network, &[part_of(&network, 1000, line + 1, true)]).await;
    };
    let both = async { tokio::join!(venue.settle(1, two_batches()), others) };
    assert!(
        timeout(PATIENCE, both).await.unwrap().0.unwrap().iter().all(|it| it.receipt().is_some())
    );
}
