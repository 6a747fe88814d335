//! A test chain with a past, as every chain has that has been in use for a while.
//!
//! It is private and has a council. One decree has put [an heir](Testnet::heir) in the place of
//! validator 0, admitted one more venue, and given venue 0 a new key. Only [`ARCHIVE`] still has the
//! early heights. No account has changed, and only the id [`PAST_ID`] of venue 0 is used.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Cycle, Options, Sender};
use tidewater_node::NodeConfig;
use tidewater_types::api::Identity;
use tidewater_types::{
    Contribution, Decree, Genesis, Instruction, KeyUse, Nonce, Order, Outcome, Parameters, Role,
    SecretKey, Time, Transaction, ValidatorId, VenueId,
};

use super::{CouncilSize, Fleet, Founding, Testnet, ready_for, test_key};

/// The one validator that keeps all of the past.
pub const ARCHIVE: ValidatorId = ValidatorId(1);
/// The id under which venue 0's first key sent all that happened in the past.
pub const PAST_ID: u64 = 900_000;
const LEAVER: ValidatorId = ValidatorId(0);
const REKEYED: VenueId = VenueId(0);
/// Nothing is pruned above the last checkpoint, so the past has them often.
const CHECKPOINT_HEIGHTS: u64 = 8;
const LOOK_EVERY: Duration = Duration::from_millis(20);

impl Founding {
    /// The same chain with a past. Unless it has a council, it gets one of two out of three.
    pub fn with_a_past(self) -> Self {
        let council = self.council.or(Some(CouncilSize { threshold: 2, size: 3 }));
        let spares = self.spares + usize::from(!self.has_past);
        Self { council, spares, private: true, has_past: true, ..self }
    }
}

pub(super) fn write_into(genesis: &mut Genesis) {
    genesis.protocol.checkpoint_heights = CHECKPOINT_HEIGHTS;
    genesis.venues[REKEYED.index()] = former_key(genesis).public();
}

fn former_key(genesis: &Genesis) -> SecretKey {
    test_key(&genesis.name, "former venue", REKEYED.index())
}

impl Testnet {
    /// The last spare, which takes the place of validator 0 on a chain with a past.
    pub fn heir(&self) -> ValidatorId {
        ValidatorId(self.endpoints.len() as u16 - 1)
    }

    /// The venue that a chain with a past has admitted. It has no account.
    pub fn admitted_venue(&self) -> VenueId {
        VenueId(self.chain.genesis().venues.len() as u16)
    }

    /// Runs the validators through the past, and stops them. It ends with `founding`'s parameters.
    pub(super) async fn live_past(
        &self,
        program: &Path,
        settings: &NodeConfig,
        founding: Founding,
    ) -> Result<()> {
        let mut fleet = Fleet::new()?;
        for id in self.chain.committee().members().chain([self.heir()]) {
            let archive = id == ARCHIVE;
            self.install(id, &NodeConfig { retention_mb: 1, archive, ..settings.clone() })?;
            fleet.start(id, &self.node_command(program, id), &self.home(id).join("log.txt"))?;
        }
        fleet.until_ready(self.act_past(founding.protocol.checkpoint_heights)).await
    }

    async fn act_past(&self, checkpoint_heights: u64) -> Result<()> {
        let connect = |identity| {
            Client::connect(self.chain.clone(), Options { identity, ..Options::default() })
        };
        ready_for(&self.chain, self.auditor()).await?;
        let key = former_key(self.chain.genesis());
        let client = connect(Identity::venue(&self.chain, key.clone())).await?;
        let sender = Sender::new(client, REKEYED, key, *Nonce::all_of(PAST_ID).start())?;
        let auditor = connect(self.auditor()).await?;

        let filler = serde_json::json!({"noop": {}, "ref": "the past".repeat(8)});
        let filler: Instruction = serde_json::from_value(filler)?;
        for id in self.chain.committee().members().filter(|id| *id != ARCHIVE) {
            let oldest =
                async || auditor.validator(id).status().await.ok()?["oldest_height"].as_u64();
            while oldest().await <= Some(1) {
                sender.settle(Cycle::new(vec![filler.clone(); 1000]))?.await?;
            }
        }

        let decree = Transaction::Decree(self.decree_of_past(checkpoint_heights).into());
        let settled = sender.settle(Cycle::new(vec![decree]))?.await?;
        let receipt = settled[0].receipt().context("the past's decree has no receipt")?;
        let outcome = receipt.result.outcomes.get(0);
        ensure!(!matches!(outcome, Some(Outcome::Failed(_))), "the past's decree: {outcome:?}");
        while self.chain.latest().seat_of(LEAVER).is_some() {
            auditor.latest_nonce_read(REKEYED).await?;
            tokio::time::sleep(LOOK_EVERY).await;
        }
        ready_for(&Arc::new(self.chain.latest()), self.auditor()).await
    }

    fn decree_of_past(&self, checkpoint_heights: u64) -> Decree {
        let offer = |venue| Contribution::sign(&self.venue_key(venue), KeyUse::Test, Role::Venue);
        let parameters = Parameters([("checkpoint_heights".into(), checkpoint_heights)].into());
        let (heir, admitted) = (self.heir(), self.admitted_venue());
        let mut decree = Decree {
            chain: self.chain.id(),
            serial: 1,
            hand_over: self.chain.epoch_id(),
            deadline: Time::MAX,
            orders: vec![
                Order::Seat(heir),
                Order::Unseat(LEAVER),
                Order::Admit(admitted),
                Order::Rekey(REKEYED),
                Order::Set(parameters),
            ],
            contributions: vec![self.contribution(heir), offer(admitted), offer(REKEYED)],
            signatures: Vec::new(),
        };
        for number in 0..self.chain.charter().threshold {
            decree.sign(number, &self.councillor_key(number.into()));
        }
        decree
    }
}
