//! Whom a validator that is behind asks for what, with the test speaking for all its peers.

mod checkpoints;
mod heights;
mod pace;

use tidewater_consensus::Load;
use tidewater_types::Wire;

use super::*;
use crate::finality::{RIPE_AFTER, SLICE_BYTES, Task};
use crate::fixture::{batch, certify, config, header, record, resume};
use crate::{Effect, Job, Message, Request};

/// Validator 0.
struct Absentee {
    chain: Arc<Chain>,
    catch_up: CatchUp,
    peers: Peers,
    at: Standpoint,
    now: Duration,
    outbox: Outbox,
    /// What it has handed to execution.
    tasks: Vec<Task>,
    /// The ordering state of every height.
    resume: Bytes,
}

/// A request, and who was sent it.
type Asked = (u16, Request);

impl Absentee {
    /// At the genesis, among peers that all claim to have reached `height`.
    fn among(size: u16, height: u64) -> Self {
        let config = config(size);
        let mut peers = Peers::new(config.chain.committee(), config.id, config.tuning);
        for id in (1..size).map(ValidatorId) {
            peers.connect(id);
            peers.get_mut(id).height = Height(height);
        }
        Self {
            catch_up: CatchUp::new(&config),
            peers,
            at: Standpoint {
                tip: None,
                ordered: Height(0),
                awaited: Height(0),
                stalled: false,
                is_chain_stalled: false,
                is_held_up: false,
            },
            now: Duration::from_secs(100),
            outbox: Outbox::default(),
            tasks: Vec::new(),
            resume: resume(&config.chain, Load::default()),
            chain: config.chain,
        }
    }

    /// One that takes no checkpoints.
    fn archive(mut self) -> Self {
        self.catch_up.takes_checkpoints = false;
        self
    }

    /// Lets time pass, and returns what it then asks.
    fn after_ms(&mut self, ms: u64) -> Vec<Asked> {
        self.now += Duration::from_millis(ms);
        self.catch_up.ask(self.at, &mut self.peers, &mut self.outbox, self.now);
        let mut asked = Vec::new();
        for effect in self.outbox.take() {
            match effect {
                Effect::Send(to, bytes) => match Message::decode(&bytes) {
                    Ok(Message::Request(request)) => asked.push((to.0, request)),
                    other => panic!("{other:?}"),
                },
                Effect::Execute(Job(task)) => self.tasks.push(task),
                _ => {}
            }
        }
        asked
    }

    /// Sends the slice of `answer` that was asked for.
    fn answer(&mut self, asked: Asked, answer: impl Into<Bytes>) {
        let (answer, from) = (answer.into(), asked.1.offset as usize);
        let slice = answer.slice(from..answer.len().min(from + SLICE_BYTES));
        self.send_slice(asked, answer.len() as u64, slice);
    }

    fn send_slice(&mut self, (peer, request): Asked, total: u64, slice: Bytes) {
        let reply = (request.id, total, slice);
        self.catch_up.reply(ValidatorId(peer), reply, self.at, &mut self.outbox, self.now);
    }

    /// The answer to a request for a ripe checkpoint.
    fn checkpoint(&self, record: HeightRecord, manifest: Bytes) -> Bytes {
        let later = header(record.height().0 + RIPE_AFTER, &self.resume, &[]);
        ((record, manifest), certify(&self.chain, later)).encode()
    }

    fn reach(&mut self, height: u64) {
        (self.at.tip, self.at.ordered) = (Some(header(height, &self.resume, &[])), Height(height));
    }

    /// Some heights end to end, each with this many batches of about 130 kB.
    fn heights(&self, heights: RangeInclusive<u64>, batches: usize) -> Vec<u8> {
        let batches = vec![batch(&self.chain, 0, 11_000); batches];
        heights
            .flat_map(|height| record(&self.chain, height, &self.resume, &batches).encode())
            .collect()
    }
}

fn peers_of(asked: &[Asked]) -> Vec<u16> {
    asked.iter().map(|(peer, _)| *peer).collect()
}
