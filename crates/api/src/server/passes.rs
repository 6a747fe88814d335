//! Whose a connection is expected to be, by the [`Pass`] in its first packet.
//!
//! A member's own key costs a look-up and a hash, so no flood is too fast to tell it from. An
//! introduction costs a key exchange and a signature.
//!
//! Invariant: a pass is taken once in an epoch, so whoever copies one from the wire gains no more.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind::WouldBlock};
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::net::{RecvFlags, recv};
use tidewater_types::api::{Pass, PassSecret};
use tidewater_types::{Chain, Epoch, PublicKey, SecretKey, VenueId};
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::callers::{Credential, Member};
use crate::party::Party;

/// Our clients' hellos are about half of this.
const MOST_HELLO_BYTES: usize = 4 << 10;
const RECORD_HEAD_BYTES: usize = 5;
/// By so many a member's passes may overtake each other.
const STAMPS_OF_A_MEMBER: usize = 32;

pub(super) struct Passes {
    chain: Arc<Chain>,
    key: SecretKey,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The epoch whose keys these are.
    epoch: Option<Epoch>,
    secrets: HashMap<PublicKey, PassSecret>,
    by_alias: HashMap<[u8; 32], (Party, PassSecret)>,
    /// The highest that each member has shown. Only it can raise them, so no clock is asked.
    stamps: HashMap<Party, BTreeSet<u64>>,
}

impl Passes {
    pub fn new(chain: &Arc<Chain>, key: &SecretKey) -> Arc<Self> {
        let this = Self { chain: chain.clone(), key: key.clone(), state: Mutex::default() };
        // The first caller must not wait for every member's key exchange.
        drop(this.state());
        Arc::new(this)
    }

    /// Whose a pass with no introduction is.
    pub fn holder(&self, pass: &Pass) -> Option<Party> {
        let state = self.state();
        let (party, secret) = state.by_alias.get(&pass.name)?;
        pass.holds(secret).then_some(*party)
    }

    /// Whom a pass introduces.
    pub fn introduced(&self, pass: &Pass) -> Option<Credential> {
        let (chain, key) = (self.chain.latest(), PublicKey::from_bytes(pass.name));
        let (deputy, delegation) = pass.open(&PassSecret::between(&chain, &self.key, &key)?)?;
        let member = Member::holding(&chain, key, deputy, delegation)?.ok()?;
        Some(Credential { member, known_in: chain.epoch() })
    }

    /// Notes a good pass, and says whether it is new.
    pub fn use_up(&self, party: Party, pass: &Pass) -> bool {
        let mut state = self.state();
        let stamps = state.stamps.entry(party).or_default();
        stamps.insert(pass.stamp)
            && (stamps.len() <= STAMPS_OF_A_MEMBER || stamps.pop_first() != Some(pass.stamp))
    }

    /// It is always of the latest epoch.
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect("no panic under the lock");
        let chain = self.chain.latest();
        if state.epoch == Some(chain.epoch()) {
            return state;
        }
        let fresh = State { epoch: Some(chain.epoch()), ..State::default() };
        let mut known = std::mem::replace(&mut *state, fresh).secrets;
        let charter = chain.charter();
        let venues = (0..charter.venues.len()).map(|id| VenueId(id as u16));
        let venues = venues.filter_map(|id| Some((Party::Venue(id), charter.venue_key(id)?)));
        let auditors =
            charter.auditors.iter().map(|it| (Party::Auditor(it.key.to_bytes()), &it.key));
        let validators = charter.validators.iter().map(|(_, it)| (Party::Validators, &it.key));
        for (party, key) in venues.chain(auditors).chain(validators) {
            let exchange = || PassSecret::between(&chain, &self.key, key);
            let Some(secret) = known.remove(key).or_else(exchange) else { continue };
            state.by_alias.insert(secret.alias(), (party, secret.clone()));
            state.secrets.insert(key.clone(), secret);
        }
        state
    }
}

/// Waits for a connection's first TLS record, which may take several packets, and leaves it unread.
pub(super) async fn in_hello(socket: &TcpStream) -> io::Result<Option<Pass>> {
    loop {
        let is_closed = socket.ready(Interest::READABLE).await?.is_read_closed();
        let look = || {
            let mut hello = [0; MOST_HELLO_BYTES];
            let (seen, _) = recv(socket, &mut hello[..], RecvFlags::PEEK)?;
            let whole = RECORD_HEAD_BYTES + usize::from(u16::from_be_bytes([hello[3], hello[4]]));
            match seen >= whole.min(MOST_HELLO_BYTES) || is_closed {
                true => Ok(Pass::find(&hello[..seen])),
                // The runtime then waits for more bytes, and does not report these again.
                false => Err(WouldBlock.into()),
            }
        };
        match socket.try_io(Interest::READABLE, look) {
            Err(error) if error.kind() == WouldBlock && !is_closed => {}
            found => return found,
        }
    }
}
