//! The scenario's council: it sends each decree when that is due, and times its effect.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_cli::testnet::Testnet;
use tidewater_client::{Client, Cycle, Options, Sender};
use tidewater_types::api::{Answer, Identity};
use tidewater_types::{
    Contribution, Decree, KeyUse, Nonce, Order, Outcome, Role, SecretKey, Suspension, Time,
    Transaction, VenueId,
};
use tidewater_workload::{PlannedDecree, to_ms};
use tokio::sync::mpsc::UnboundedSender;

use super::Outlook;
use super::tap::SharedLog;
use crate::pests::STOLEN_NONCE;
use crate::record::DecreeRecord;

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Has `carrier` hand in each decree, and reports each that has failed or taken effect.
pub async fn sit(
    testnet: Testnet,
    carrier: Sender,
    outlook: Arc<Outlook>,
    records: UnboundedSender<DecreeRecord>,
) -> Result<()> {
    let (chain, clock, mut serial) = (outlook.chain(), outlook.clock, 1);
    let founders = 0..chain.genesis().councillors().len();
    let mut council = Vec::from_iter(founders.map(|number| testnet.councillor_key(number)));
    for PlannedDecree { at_s, orders } in outlook.run.scenario.decrees.clone() {
        clock.reach(to_ms(at_s)).await;
        let (present, sent_ms) = (chain.latest(), outlook.now_ms());
        let NewKeys { contributions, council: next_council, robbed } = new_keys(&orders, &testnet);
        let (chain_id, hand_over) = (chain.id(), present.epoch_id());
        let (deadline, signatures) = (Time::MAX, Vec::new());
        let mut decree = Decree {
            chain: chain_id,
            serial,
            hand_over,
            deadline,
            orders,
            contributions,
            signatures,
        };
        (0..present.charter().threshold).zip(&council).for_each(|(at, key)| decree.sign(at, key));
        let needs_epoch = decree.changes_charter();

        let outcome = settle(&carrier, Transaction::Decree(Arc::new(decree))).await?;
        let outcome = outcome.with_context(|| format!("decree {serial} lost its nonce"))?;
        let has_passed = !matches!(outcome, Outcome::Failed(_));
        // The venues' clients and the follower of the log share this chain, and have it follow.
        while has_passed && needs_epoch && chain.latest().epoch() == present.epoch() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let effective_ms = has_passed.then(|| outlook.now_ms() - sent_ms);
        let epoch = (has_passed && needs_epoch).then(|| present.epoch() + 1);
        let record =
            DecreeRecord { serial, outcome: outcome.code().into(), sent_ms, effective_ms, epoch };
        ensure!(records.send(record).is_ok(), "the run is over");
        if has_passed {
            (serial, council) = (serial + 1, next_council.unwrap_or(council));
            for (venue, key) in robbed {
                pay_past_the_thief(venue, key, &testnet).await?;
            }
        }
    }
    Ok(())
}

/// Shows that a venue's new key can pay with the first id above all that a thief has used.
async fn pay_past_the_thief(venue: VenueId, key: SecretKey, testnet: &Testnet) -> Result<()> {
    let chain = Arc::new(testnet.chain().latest());
    let options = Options { identity: Identity::venue(&chain, key.clone()), ..Options::default() };
    let client = Client::connect(chain, options).await?;
    let id = client.latest_nonce_read(venue).await?.proof.leaf.first_fresh_id();
    // The venue's own cycles are far below any thief's, and may still be under way.
    let sender = Sender::new(client, venue, key, STOLEN_NONCE.max(*Nonce::all_of(id).start()))?;
    let outcome = settle(&sender, Transaction::Noop {}).await?;
    ensure!(outcome.is_some(), "venue {venue}'s new key cannot pay");
    Ok(())
}

/// The transaction's outcome, unless another has its nonce.
async fn settle(sender: &Sender, transaction: Transaction) -> Result<Option<Outcome>> {
    let settled =
        SharedLog::default().records(sender.settle(Cycle::new(vec![transaction]))?).await?;
    Ok(match &settled[0].answer {
        Answer::Committed(receipt) => receipt.result.outcomes.get(0),
        _ => None,
    })
}

/// What a decree brings in.
struct NewKeys {
    contributions: Vec<Contribution>,
    council: Option<Vec<SecretKey>>,
    /// The venues that it both suspends and gives a new key.
    robbed: Vec<(VenueId, SecretKey)>,
}

fn new_keys(orders: &[Order], testnet: &Testnet) -> NewKeys {
    let (mut contributions, mut council, mut robbed) = (Vec::new(), None, Vec::new());
    let new_key = || SecretKey::from_seed(rand::random());
    let offer = |key: &SecretKey, role| Contribution::sign(key, KeyUse::Test, role);
    for order in orders {
        match *order {
            Order::Seat(id) => contributions.push(testnet.contribution(id)),
            Order::Admit(venue) | Order::Rekey(venue) => {
                let key = new_key();
                contributions.push(offer(&key, Role::Venue));
                robbed.extend(
                    orders
                        .contains(&Order::Suspend(Suspension::blocking(venue)))
                        .then_some((venue, key)),
                );
            }
            Order::Council { size, .. } => {
                let keys = council.insert(Vec::from_iter((0..size).map(|_| new_key())));
                contributions.extend(keys.iter().map(|key| offer(key, Role::Councillor)));
            }
            _ => {}
        }
    }
    NewKeys { contributions, council, robbed }
}
