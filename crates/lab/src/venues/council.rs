//! The lab's council: it signs each of a scenario's decrees, and hands it in as a venue would.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_cli::testnet::Testnet;
use tidewater_client::{Client, Cycle, Options, Sender};
use tidewater_types::api::Identity;
use tidewater_types::{Decree, Nonce, Outcome, Timestamp, Transaction};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Outlook;
use crate::check::HeldReceipt;
use crate::record::{DecreeRecord, VenuesRecord};

/// Far from the trace's nonces, so that a decree renumbers no line.
const FIRST_NONCE: Nonce = Nonce(1 << 62);
/// A decree names the epoch in which it is valid, so it waits for the one before to take effect.
/// That one may never do so, and validators wait half this long for joiners.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// A council at work.
pub struct Council {
    sitting: JoinSet<Result<()>>,
    minutes: Arc<Mutex<Vec<Minute>>>,
    outlook: Arc<Outlook>,
}

/// A decree that has committed.
struct Minute {
    decree: Arc<Decree>,
    outcome: Outcome,
    held: HeldReceipt,
    committed: Timestamp,
}

impl Council {
    /// Hands in the decrees, each when it is due.
    pub fn sit(testnet: &Testnet, outlook: Arc<Outlook>, options: Options) -> Self {
        let (mut sitting, minutes) = (JoinSet::new(), Arc::default());
        sitting.spawn(decide(testnet.clone(), outlook.clone(), options, Arc::clone(&minutes)));
        Self { sitting, minutes, outlook }
    }

    /// Waits for the decrees that are left, until none has passed for `patience`. It records what
    /// became of each, and gives their receipts.
    pub async fn rise(mut self, patience: Duration, record: &mut VenuesRecord) -> Vec<HeldReceipt> {
        let minutes = || self.minutes.lock().expect("no holder panics");
        loop {
            let before = minutes().len();
            match timeout(patience, self.sitting.join_next()).await {
                Err(_) if minutes().len() > before => continue,
                Ok(Some(Ok(Err(error)))) => record.warnings.push(format!("a decree: {error:#}")),
                _ => {}
            }
            break;
        }
        let (minutes, outlook) = (minutes(), &self.outlook);
        for (index, planned) in outlook.run.scenario.decrees.iter().enumerate() {
            let (minute, due_ms) = (minutes.get(index), planned.at_ms());
            let effective = minute.and_then(|minute| minute.effective(outlook));
            if minute.is_none_or(Minute::has_passed) && effective.is_none() {
                record.warnings.push(format!("the decree of {} s never took effect", planned.at_s));
            }
            record.decrees.push(DecreeRecord {
                serial: minute.map(|minute| minute.decree.serial),
                outcome: minute.map(|minute| minute.outcome.code().into()),
                due_ms,
                effective_ms: effective
                    .map(|at| (outlook.clock.ms_of(at) as u64).saturating_sub(due_ms)),
            });
        }
        minutes.iter().map(|minute| minute.held).collect()
    }
}

impl Minute {
    fn has_passed(&self) -> bool {
        !matches!(self.outcome, Outcome::Failed(_))
    }

    /// The chain's time when all of it had taken effect.
    fn effective(&self, outlook: &Outlook) -> Option<Timestamp> {
        if self.decree.changes_charter() {
            took_over(&self.decree, outlook)
        } else {
            self.has_passed().then_some(self.committed)
        }
    }
}

fn took_over(decree: &Decree, outlook: &Outlook) -> Option<Timestamp> {
    let (epochs, digest) = (outlook.epochs(), Some(decree.digest()));
    let mut ends = epochs.hand_overs().iter().map(|hand_over| hand_over.header());
    ends.find(|header| header.decree == digest).map(|header| header.timestamp)
}

async fn decide(
    testnet: Testnet,
    outlook: Arc<Outlook>,
    options: Options,
    minutes: Arc<Mutex<Vec<Minute>>>,
) -> Result<()> {
    let scenario = &outlook.run.scenario;
    let (venue, mut serial) = (scenario.steady_venue(), 1);
    let identity = Identity::venue(testnet.chain(), testnet.venue_key(venue));
    let client = Client::connect(testnet.chain().clone(), Options { identity, ..options }).await?;
    let sender = Sender::new(client, venue, testnet.venue_key(venue), FIRST_NONCE)?;
    for planned in &scenario.decrees {
        outlook.clock.reach(planned.at_ms()).await;
        let orders = planned.orders.clone();
        let decree = testnet.decree(&outlook.epochs(), serial, orders, Timestamp(u64::MAX));
        let decree = Arc::new(decree);
        let settled = sender.settle(Cycle::new(vec![Transaction::Decree(decree.clone())]))?.await?;
        let receipt = settled[0].receipt().context("its nonce was taken")?;
        let header = &receipt.certified.header;
        let minute = Minute {
            decree: decree.clone(),
            outcome: receipt.result.outcomes.get(0).context("it has no outcome")?,
            held: HeldReceipt::of(header, &receipt.result),
            committed: header.timestamp,
        };
        let has_passed = minute.has_passed();
        minutes.lock().expect("no holder panics").push(minute);
        serial += u64::from(has_passed);
        let taking_over = async {
            while has_passed && decree.changes_charter() && took_over(&decree, &outlook).is_none() {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(LONGEST_WAIT, taking_over).await.ok();
    }
    Ok(())
}
