//! A true run of the ordering core, by validators 1, 2 and 3, which validator 3 leads.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use tidewater_ordering::{
    Anchor, Body, Config, Core, Epoch, Head, Name, Outlook, Output, Params, Recovered, Resume,
};
use tidewater_types::{DecodeError, Height, Timestamp, ValidatorId};

use crate::world::{SALT, WORLD, key};

pub const LIAR: ValidatorId = ValidatorId(3);

/// What the liar's vertices are made from. A vertex with a false digest would not decode.
pub type Unsigned = ((Head, Body), Option<(Name, Anchor)>);

pub static EPOCH: LazyLock<Epoch> = LazyLock::new(|| Epoch {
    chain: WORLD.chain.clone(),
    first_leader: Some(LIAR),
    params: Params::default(),
});

pub static RUN: LazyLock<Run> = LazyLock::new(Run::new);

#[derive(Default)]
pub struct Run {
    /// The vertices that were sent to validator 0, as messages.
    pub messages: Vec<(ValidatorId, Bytes)>,
    /// Validator 1's log, and the state after each of its commits.
    pub records: Vec<Bytes>,
    pub states: Vec<Resume>,
}

pub fn start(id: u16, resume: Resume, records: Vec<Bytes>) -> Result<Core, DecodeError> {
    let serving = tidewater_types::Budget::new(1 << 20, 2 << 20);
    let config = Config {
        epoch: EPOCH.clone(),
        id: ValidatorId(id),
        key: key(id),
        salt: SALT,
        serving,
        patience: std::time::Duration::from_secs(2),
    };
    Core::new(config, Recovered { resume, records, is_lost: false }, Duration::ZERO)
}

pub fn step(core: &mut Core, now: Duration) -> Vec<Output> {
    let outlook = Outlook { stamp: Some(Timestamp(1)), is_waiting: true, certified: Height(0) };
    core.step(now, outlook, |_| Bytes::from_static(b"payload"))
}

impl Run {
    fn new() -> Self {
        let mut cores = [1, 2, 3].map(|id| start(id, Resume::default(), Vec::new()).unwrap());
        let (mut run, mut links) = (Self::default(), VecDeque::new());
        for now in (0..2600).step_by(10).map(Duration::from_millis) {
            for (from, to, bytes) in links.drain(..) {
                match ValidatorId::index(to).checked_sub(1) {
                    Some(at) => cores[at].receive(from, &bytes, now),
                    None => run.messages.push((from, bytes)),
                }
            }
            for (core, id) in cores.iter_mut().zip((1..).map(ValidatorId)) {
                for output in step(core, now) {
                    match output {
                        Output::Send { to, bytes, .. } => {
                            links.extend(to.iter().map(|peer| (id, peer, bytes.clone())));
                        }
                        Output::Log { bytes, .. } if id.0 == 1 => run.records.push(bytes),
                        Output::Sync(token) => core.synced(token, now),
                        _ => {}
                    }
                }
            }
            run.states.extend(cores[0].next_commit().map(|commit| commit.resume));
        }
        assert!(run.states.len() > 2 && run.messages.len() < 64);
        run
    }
}
