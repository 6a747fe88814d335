//! The core's state machine, which joins the parts. Each file beside this one has one of its jobs.
//!
//! Inputs only store what has come. [`Core::step`] then checks signatures in a batch (`intake`),
//! votes and commits (`commit`), signs (`sign` and `lead`), and fetches (`repair`).

mod commit;
mod intake;
mod lead;
mod repair;
mod sign;
mod start;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{
    Budget, Committee, DecodeError, Height, Round, ValidatorId, ValidatorSet, Wire,
};

use self::commit::Certificates;
use self::intake::Inbox;
use self::repair::{Needs, Peer};
use self::sign::Signer;
use crate::anchors::Anchors;
use crate::fetcher::Fetcher;
use crate::graph::Graph;
use crate::lot::Draw;
use crate::pacemaker::{Pacemaker, Wait};
use crate::rejoin::{Rejoin, Stage};
use crate::tuning::{MAX_DEPTH, PEER_BYTES};
use crate::{
    Commit, Config, Message, Outlook, Output, Params, Record, Recovered, Resume, Standing, Status,
    Traffic, Twins, Vertex, Voter,
};

/// One validator's part in ordering one epoch.
///
/// Times are from any clock that never runs backwards. After any other call that changes the core,
/// call [`Core::step`].
pub struct Core {
    config: Config,
    now: Duration,
    out: Vec<Output>,
    inbox: Inbox,
    graph: Graph,
    anchors: Anchors,
    certificates: Certificates,
    voter: Voter,
    signer: Signer,
    pacemaker: Pacemaker,
    rejoin: Rejoin,
    fetcher: Fetcher,
    needs: Needs,
    peers: Vec<Peer>,
    serving: Vec<Budget>,
    draw: Option<Draw>,
    leader: Option<ValidatorId>,
    twins: BTreeMap<ValidatorId, Twins>,
    doubted: ValidatorSet,
    /// The last anchor that is committed and whole.
    committed: Resume,
    /// Commits that the host has not yet taken.
    ready: VecDeque<Commit>,
    certified: Height,
    /// The round that `f + 1` claim to have committed. After a restart none can show it.
    claimed_round: Round,
    /// The round of the last commit that ordered a payload.
    loaded_round: Round,
    /// Whether the graph gave a reason for more rounds when it last changed.
    has_work: bool,
    /// Whether anything has changed since the last [`Core::advance`].
    is_stale: bool,
    /// Whether the host has reached the epoch's last height.
    is_closed: bool,
    chores_at: Duration,
    fetched: u64,
}

impl Core {
    /// Starts from what the disk held. Nothing is signed until peers have answered a challenge.
    ///
    /// # Errors
    /// If a record is not one that a core of this validator wrote.
    ///
    /// # Panics
    /// If a parameter is out of its range, or the key or first leader is wrong.
    pub fn new(config: Config, recovered: Recovered, now: Duration) -> Result<Self, DecodeError> {
        let epoch = &config.epoch;
        let Params { depth, beat, idle_beat, timeout, max_payload } = epoch.params;
        assert!((1..=MAX_DEPTH).contains(&depth) && max_payload <= PEER_BYTES / 32);
        assert!(!beat.is_zero() && beat <= idle_beat.min(timeout / 12));
        assert_eq!(epoch.chain.validator_key(config.id), Some(&config.key.public()));
        assert!(epoch.first_leader.is_none_or(|leader| epoch.committee().contains(leader)));
        let mut core = Self {
            now,
            out: Vec::new(),
            inbox: Inbox::default(),
            graph: Graph::new(epoch),
            anchors: Anchors::new(epoch),
            certificates: Certificates::default(),
            voter: Voter::default(),
            signer: Signer::default(),
            pacemaker: Pacemaker::new(epoch, now),
            rejoin: Rejoin::new(epoch.committee(), config.salt, Some(Round(0))),
            fetcher: Fetcher::new(&config),
            needs: Needs::default(),
            peers: vec![Peer::default(); epoch.committee().size()],
            serving: vec![config.serving; epoch.committee().size()],
            draw: None,
            leader: None,
            twins: BTreeMap::new(),
            doubted: ValidatorSet::EMPTY,
            committed: recovered.resume.clone(),
            ready: VecDeque::new(),
            certified: recovered.resume.height(),
            claimed_round: Round(0),
            loaded_round: Round(0),
            has_work: true,
            is_stale: true,
            is_closed: false,
            chores_at: now,
            fetched: 0,
            config,
        };
        core.recover(&recovered)?;
        Ok(core)
    }

    /// A height is certified and has gone to the log. What lies far below it is dropped, and if it
    /// is above the last commit, ordering goes on from there.
    pub fn certified(&mut self, resume: &Resume) {
        self.certified = self.certified.max(resume.height());
        while self.ready.pop_front_if(|it| it.resume.height() <= resume.height()).is_some() {}
        if resume.height() > self.committed.height() {
            (self.committed, self.loaded_round) = (resume.clone(), resume.rank().round);
            self.is_stale = true;
        }
        self.anchors.collect(&self.config.epoch, resume.collected());
    }

    /// Does all that can be done. Call it at [`Core::deadline`], and when the outlook changes.
    ///
    /// `payload` is called for each vertex that is signed, with its round. It gives at most
    /// [`crate::Params::max_payload`] bytes, and none if it has nothing, or the chain never rests.
    pub fn step(
        &mut self,
        now: Duration,
        outlook: Outlook,
        payload: impl FnMut(Round) -> Bytes,
    ) -> Vec<Output> {
        self.now = now;
        self.certified = self.certified.max(outlook.certified);
        let has_chores = now >= self.chores_at;
        if has_chores || self.fetcher.next.is_some_and(|due| due <= now) || self.is_inbox_due() {
            self.empty_inbox();
        }
        if has_chores {
            self.pacemaker.see_lag(now - self.chores_at);
            self.chores_at = now + self.config.epoch.params.wait(Wait::Patience);
            self.do_chores();
        }
        self.advance();
        self.try_clear();
        self.pacemaker.set_busy(outlook.is_waiting || self.has_work, now);
        self.propose(outlook.stamp, payload);
        self.ask_for_vertices();
        std::mem::take(&mut self.out)
    }

    /// When to call [`Core::step`] if nothing comes first.
    pub fn deadline(&self) -> Duration {
        let timers = [self.signer.wake_at, self.fetcher.next];
        timers.into_iter().flatten().fold(self.chores_at, Duration::min)
    }

    /// The next height, if it is committed. A core stops committing while
    /// [`crate::MAX_UNCERTIFIED`] of them wait to be taken.
    pub fn next_commit(&mut self) -> Option<Commit> {
        self.is_stale |= self.is_full();
        self.ready.pop_front()
    }

    /// Whether a height is known to be as high as any that was committed before this start.
    pub fn is_current(&self, resume: &Resume) -> bool {
        self.rejoin.bound().is_some_and(|bound| resume.rank().round + 1 >= bound)
    }

    /// Whether peers have committed so far ahead that they may have dropped what is missing here.
    /// The host should then catch up by certified heights.
    pub fn is_left_behind(&self) -> bool {
        let ahead = self.certificates.decided().round.max(self.claimed_round);
        ahead > self.committed.rank().round + self.config.epoch.pin_rounds()
    }

    /// The vertices that it holds of a round, without their anchors.
    pub fn vertices(&self, round: Round) -> impl Iterator<Item = &Vertex> {
        self.graph.row(round).iter()
    }

    /// The proofs of twins that it has found or been shown.
    pub fn twins(&self) -> impl Iterator<Item = &Twins> {
        self.twins.values()
    }

    /// A snapshot.
    pub fn status(&self) -> Status {
        let standing = match self.rejoin.stage {
            Stage::Starting(_) => Standing::Starting,
            Stage::Forgotten => Standing::Forgotten,
            Stage::Cleared if self.voter.silent_through().is_some() => Standing::Rejoining,
            Stage::Cleared => Standing::Voting,
        };
        Status {
            standing,
            round: self.voter.last(),
            quorum_round: self.graph.quorum_round,
            term: self.voter.term(),
            leader: self.leader,
            wish: self.pacemaker.wish,
            committed: self.committed.rank(),
            height: self.committed.height(),
            timeout: self.pacemaker.wait(Wait::Commit),
            is_idle: self.pacemaker.is_idle(),
            equivocators: self.equivocators(),
            doubted: self.doubted,
            fetched: self.fetched,
            held: self.graph.len() + self.anchors.len(),
        }
    }

    fn equivocators(&self) -> ValidatorSet {
        self.committed.excused(self.graph.frontier) | self.twins.keys().copied().collect()
    }

    fn committee(&self) -> Committee {
        self.config.epoch.committee()
    }

    /// Sends a message, and gives its size.
    fn send(&mut self, to: ValidatorSet, message: &Message) -> usize {
        let (to, bytes) = (to & self.config.others(), message.encode());
        let size = bytes.len();
        let traffic = match message {
            Message::Vertex(it) if it.anchor.is_some() || self.signer.is_narrow => {
                Traffic::Critical
            }
            Message::Vertex(_) => Traffic::Vertex,
            Message::Fetched(_) | Message::Certificates { .. }
                if to.iter().any(|peer| self.is_greedy(peer)) =>
            {
                Traffic::Bulk
            }
            _ => Traffic::Other,
        };
        if !to.is_empty() {
            self.out.push(Output::Send { to, traffic, bytes });
        }
        size
    }

    fn send_to(&mut self, peer: ValidatorId, message: &Message) -> usize {
        self.send(ValidatorSet::from_iter([peer]), message)
    }

    fn log(&mut self, round: Round, record: &Record) {
        let is_promise = !matches!(record, Record::Held { .. });
        self.out.push(Output::Log { round, is_promise, bytes: record.encode() });
    }
}
