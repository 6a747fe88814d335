//! One venue's client and keys, which follow the council's decrees as its operator would.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use tidewater_cli::testnet::Testnet;
use tidewater_client::{Client, Options, Sender};
use tidewater_node::DelayProfile;
use tidewater_types::{Epochs, Nonce, PublicKey, VenueId};
use tokio::sync::Mutex;

use super::Outlook;

const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Player {
    pub id: VenueId,
    testnet: Testnet,
    delays: DelayProfile,
    options: Options,
    /// The venues that co-sign any of its lines.
    cosigners: BTreeSet<VenueId>,
    /// Its client, once it has been admitted, and the key under which validators know that client.
    connection: Mutex<Option<(PublicKey, Client)>>,
}

impl Player {
    /// Connects it, if it is in the genesis.
    pub async fn connect(
        id: VenueId,
        testnet: Testnet,
        delays: DelayProfile,
        options: Options,
        cosigners: BTreeSet<VenueId>,
    ) -> Result<Self> {
        let player = Self { id, testnet, delays, options, cosigners, connection: Mutex::default() };
        player.sender_in(&player.testnet.chain().clone().into(), Nonce(0)).await?;
        Ok(player)
    }

    /// A sender with the latest keys, whose next nonce is `nonce`. It waits for a venue that has yet to
    /// be admitted, and gives `None` for one that has been removed.
    pub async fn sender(&self, nonce: Nonce, outlook: &Outlook) -> Result<Option<Sender>> {
        let own = self.connection.lock().await.as_ref().map(|(_, client)| client.epochs());
        if let Some(own) = &own
            && let Some(sender) = self.sender_in(own, nonce).await?
        {
            return Ok(Some(sender));
        }
        while outlook.epochs().latest().venue_count() <= self.id.index() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let seen = outlook.epochs();
        if own.is_some_and(|own| own.epoch() >= seen.epoch()) {
            return Ok(None);
        }
        self.sender_in(&seen, nonce).await
    }

    async fn sender_in(&self, epochs: &Epochs, nonce: Nonce) -> Result<Option<Sender>> {
        let Some(key) = self.testnet.present_venue_key(epochs, self.id) else { return Ok(None) };
        let mut connection = self.connection.lock().await;
        let client = match connection.as_ref().filter(|(known, _)| *known == key.public()) {
            Some((_, client)) => client.clone(),
            None => {
                let (venue, options) = ((self.id, key.clone()), self.options.clone());
                let client =
                    self.testnet.venue_client(venue, epochs, &self.delays, options).await?;
                connection.insert((key.public(), client)).1.clone()
            }
        };
        let sender = Sender::new(client, self.id, key, nonce)?;
        for &id in &self.cosigners {
            let key = self.testnet.present_venue_key(&sender.client().epochs(), id);
            key.map(|key| sender.add_cosigner(id, key)).transpose()?;
        }
        Ok(Some(sender))
    }
}
