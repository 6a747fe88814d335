//! The safety checker: it compares everything that honest validators sign, store and serve with one
//! log and with the serial reference.
//!
//! The judge keeps the one log that all must agree on, and runs it through the serial reference. It
//! counts quorums and nonces by itself, so that a mistake in the product's counting is not shared.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidewater_consensus::{Orderer, ParcelId, Slot, Vertex};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::state::CouncilState;
use tidewater_types::{
    AccountId, AccountProof, Batch, Chain, Digest, Epoch, Epochs, HandOver, Height, HeightRecord,
    Round, ValidatorId, ValidatorSet, VenueId, Wire,
};
use tidewater_validator::{
    EpochRound, HeaderSignature, Hinted, Memories, Memory, Parcel, Recovered,
};

/// What must hold in every run. The first five are those of `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Committed logs are prefixes of one another, with the same state roots.
    OneLog,
    /// Committed state is that of a serial run of the committed order.
    SerialState,
    /// A receipt is true for ever.
    FinalReceipts,
    /// Each nonce commits at most once, and nothing commits without a quorum.
    RightCommits,
    /// Reads are true at the height that they name, which never falls on one validator.
    MonotonicReads,
    /// An honest validator signs in rising rounds, and its disk knows what it has sent.
    NoTwins,
    /// A parcel that an honest validator has acknowledged is on its disk until it lapses.
    KeptParcels,
    /// A leaver goes only when the next committee has its epoch's last height on disk.
    KeptHeights,
    /// An honest validator carries, and a height orders, only batches that are signed with the keys of their epoch.
    RightKeys,
    /// No validator halts, panics or spins.
    NoHalt,
    /// Once the faults end, every batch is answered and every honest validator takes part.
    Progress,
    /// In a calm, a batch that an honest validator takes is certified soon, whatever liars do.
    BoundedWait,
    /// An honest validator's memory stays within its bound.
    BoundedMemory,
    /// An honest validator's disk stays within its bound.
    BoundedDisk,
    /// In a calm, an honest validator does not go on asking an honest one in vain.
    NoRefusal,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// What shows it.
    pub evidence: String,
}

pub(super) type Verdict = Result<(), Violation>;

impl Promise {
    pub(super) fn broken(self, evidence: String) -> Violation {
        Violation { promise: self, evidence }
    }

    pub(super) fn holds_if(self, holds: bool, evidence: impl FnOnce() -> String) -> Verdict {
        if holds { Ok(()) } else { Err(self.broken(evidence())) }
    }
}

/// A validator's answer about one account.
pub(super) struct Read {
    pub height: Height,
    pub account: AccountId,
    pub proof: AccountProof,
}

pub(super) struct Judge {
    epochs: Epochs,
    log: Vec<Arc<HeightRecord>>,
    reference: State,
    used_nonces: BTreeSet<(VenueId, u64)>,
    /// When each batch left its venue for the first time.
    first_sent: BTreeMap<Digest, Duration>,
    /// Since when no quorum has been up and connected.
    pub stalled_since: Option<Duration>,
    signed_headers: BTreeMap<Height, (ValidatorId, Digest)>,
    sent_vertices: BTreeMap<(Epoch, Slot), Digest>,
    last_sent: BTreeMap<(ValidatorId, Epoch), Round>,
    last_read: Vec<Height>,
    /// What each has acknowledged since its disk was last harmed.
    acknowledged: Vec<BTreeSet<(Epoch, ParcelId)>>,
    /// Those whose disks have been harmed since they last proposed.
    pub forgetful: ValidatorSet,
    /// The graphs in which each had signed when its disk was harmed, and has not since.
    harmed_in: BTreeSet<(ValidatorId, Epoch)>,
    /// Those whose logs do not yet say that they never signed in the next graph. Each counts among the `f` there.
    pub unsure: ValidatorSet,
    /// Those that have started on a disk that was old and did not know it. They may sign twins.
    pub rolled_back: ValidatorSet,
    /// Those of them that have.
    pub signed_twins: ValidatorSet,
}

/// `f`, computed apart from the code under test.
pub(super) fn tolerated(size: usize) -> usize {
    (size - 1) / 3
}

impl Judge {
    pub(super) fn new(chain: Arc<Chain>, size: usize) -> Self {
        Self {
            reference: State::genesis(chain.genesis()),
            epochs: Epochs::new(chain),
            log: Vec::new(),
            used_nonces: BTreeSet::new(),
            first_sent: BTreeMap::new(),
            stalled_since: None,
            signed_headers: BTreeMap::new(),
            sent_vertices: BTreeMap::new(),
            last_sent: BTreeMap::new(),
            last_read: vec![Height(0); size],
            acknowledged: vec![BTreeSet::new(); size],
            forgetful: ValidatorSet::default(),
            harmed_in: BTreeSet::new(),
            unsure: ValidatorSet::default(),
            rolled_back: ValidatorSet::default(),
            signed_twins: ValidatorSet::default(),
        }
    }

    pub(super) fn log(&self) -> &[Arc<HeightRecord>] {
        &self.log
    }

    pub(super) fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// The committee of the next height.
    pub(super) fn members(&self) -> ValidatorSet {
        self.epochs.latest().committee().set()
    }

    /// The council's state, as the next height will find it.
    pub(super) fn council(&self) -> Arc<CouncilState> {
        let council = self.reference.council();
        let next = self.log.last().and_then(|last| council.after(last.header()));
        next.map_or_else(|| council.clone(), Arc::new)
    }

    pub(super) fn pending_at_the_last_height(&self) -> usize {
        self.reference.council().pending.len()
    }

    /// An honest validator has sent a parcel in the graph of `epoch`, which may not have begun yet. If it has,
    /// or only one charter can be its own, the signatures must be good under that.
    pub(super) fn carried(&self, by: ValidatorId, epoch: Epoch, parcel: &Parcel) -> Verdict {
        let decreed = || match &self.council().pending[..] {
            [only] => self
                .epochs
                .latest()
                .next(&only.decree)
                .ok()
                .filter(|next| next.epoch() == epoch)
                .map(Arc::new),
            _ => None,
        };
        let Some(chain) = self.epochs.chain(epoch).cloned().or_else(decreed) else { return Ok(()) };
        let parse = |bytes| Batch::parse(bytes).expect("an honest validator carries batches");
        let batches = Vec::from_iter(parcel.batches().into_iter().flatten().map(parse));
        Promise::RightKeys.holds_if(Batch::verify_all(&batches, &chain).is_ok(), || {
            format!("validator {by} carries a batch that is falsely signed for epoch {epoch}")
        })
    }

    pub(super) fn height(&self) -> Height {
        Height(self.log.len() as u64)
    }

    /// The ordering state after the last certified height.
    pub(super) fn orderer(&self) -> Option<Orderer> {
        let last = self.log().last()?;
        let chain = self.epochs.chain(last.header().epoch)?;
        Some(Orderer::resume(chain, &last.resume).expect("it was certified"))
    }

    pub(super) fn last_read(&self, validator: ValidatorId) -> Height {
        self.last_read[validator.index()]
    }

    /// Whether a batch has a final answer: one of its nonces has committed, or it has expired.
    pub(super) fn is_settled(&self, batch: &Batch) -> bool {
        let (terms, nonces) = (batch.terms(), batch.nonces());
        let nonces = (terms.venue, nonces.start().0)..=(terms.venue, nonces.end().0);
        self.used_nonces.range(nonces).next().is_some()
            || self.log.last().is_some_and(|last| last.header().timestamp > terms.valid_until)
    }

    pub(super) fn venue_sent(&mut self, batch: &Batch, now: Duration) {
        self.first_sent.entry(batch.digest()).or_insert(now);
    }

    /// A validator's disk has been damaged, rolled back or wiped.
    pub(super) fn harmed(&mut self, validator: ValidatorId) {
        self.forgetful.insert(validator);
        self.harmed_in.extend(self.last_sent.keys().filter(|(author, _)| *author == validator));
        self.acknowledged[validator.index()].clear();
    }

    /// An honest validator has opened its disk.
    pub(super) fn started(&mut self, validator: ValidatorId, recovered: &Recovered) -> Verdict {
        let signed_in = self.last_sent.range((validator, Epoch(0))..=(validator, Epoch(u64::MAX)));
        for epoch in Vec::from_iter(signed_in.map(|((_, epoch), _)| *epoch)) {
            self.remembers_vertices(validator, epoch, &recovered.memories)?;
        }
        let EpochRound { epoch, round } =
            recovered.height.as_ref().map_or_else(Default::default, |record| {
                EpochRound::collected_by(record, &recovered.epochs).expect("it was certified")
            });
        let graphs = recovered.graphs.iter();
        let parcels =
            graphs.flat_map(|(epoch, logged)| logged.parcels.iter().map(|parcel| (*epoch, parcel)));
        let held: BTreeSet<_> =
            parcels.filter_map(|(epoch, parcel)| Some((epoch, parcel.id()?))).collect();
        let mut owed =
            self.acknowledged[validator.index()].range((epoch, ParcelId::after(round))..);
        let lost = owed.find(|parcel| !held.contains(parcel));
        Promise::KeptParcels.holds_if(lost.is_none(), || {
            format!("validator {validator} acknowledged {lost:?}, and its sound disk lacks it")
        })
    }

    fn remembers_vertices(
        &mut self,
        validator: ValidatorId,
        epoch: Epoch,
        memories: &Memories,
    ) -> Verdict {
        let (sent, memory) = (self.last_sent[&(validator, epoch)], &memories.of(epoch));
        // The last vertices of two graphs are kept.
        let has_signed_in = |later| matches!(memories.of(Epoch(later)), Memory::LastSigned(_));
        if matches!(memory, Memory::Forgotten)
            && (epoch.0 + 2..=self.epochs.epoch().0 + 1).any(has_signed_in)
        {
            return Ok(());
        }
        let remembered = match memory {
            Memory::NeverSigned => Some(Round(0)),
            Memory::LastSigned(hinted) => Some(hinted.vertex.round()),
            Memory::Forgotten => None,
        };
        let harmed = (self.forgetful | self.rolled_back).contains(validator)
            || self.harmed_in.contains(&(validator, epoch));
        // A backup can hold a vertex that was signed and never synced, whose round was then signed again.
        let is_superseded = matches!(memory, Memory::LastSigned(Hinted { vertex, .. })
            if self.sent_vertices.get(&(epoch, vertex.slot())).is_some_and(|sent| *sent != vertex.digest()));
        if harmed && (is_superseded || remembered.is_some_and(|round| round < sent)) {
            self.rolled_back.insert(validator);
        }
        Promise::NoTwins.holds_if(harmed || remembered >= Some(sent), || {
            format!(
                "validator {validator} sent round {sent} of epoch {epoch}, and its sound disk says {remembered:?}"
            )
        })
    }

    /// An honest validator has let a vertex of its own out. `is_new` if it has just signed it.
    pub(super) fn sent_vertex(&mut self, epoch: Epoch, vertex: &Vertex, is_new: bool) -> Verdict {
        let Slot { round, author } = vertex.slot();
        if is_new {
            self.forgetful.remove(author);
            self.harmed_in.remove(&(author, epoch));
            self.acknowledged[author.index()].extend(vertex.acks().iter().map(|id| (epoch, *id)));
        }
        let highest = self.last_sent.entry((author, epoch)).or_default();
        let last = std::mem::replace(highest, round.max(*highest));
        let is_safe = match self.sent_vertices.insert((epoch, vertex.slot()), vertex.digest()) {
            Some(earlier) if earlier != vertex.digest() => {
                self.signed_twins.insert(author);
                false
            }
            Some(_) => true,
            None => !is_new || round > last,
        };
        Promise::NoTwins.holds_if(is_safe || self.rolled_back.contains(author), || {
            format!("honest validator {author} sent round {last} of epoch {epoch}, and then a new vertex in {round}")
        })
    }

    /// An honest validator has signed a header. That is final, certified or not.
    pub(super) fn signed_header(&mut self, by: ValidatorId, signed: &HeaderSignature) -> Verdict {
        self.agree(by, signed.height, signed.digest)
    }

    fn agree(&mut self, by: ValidatorId, height: Height, digest: Digest) -> Verdict {
        let (first, agreed) = *self.signed_headers.entry(height).or_insert((by, digest));
        Promise::OneLog.holds_if(agreed == digest, || {
            format!("at height {height} validator {first} had {agreed:?}, and {by} has {digest:?}")
        })
    }

    /// A validator holds a height as final. Returns whether it is the first to.
    pub(super) fn certified(
        &mut self,
        by: ValidatorId,
        record: &Arc<HeightRecord>,
    ) -> Result<bool, Violation> {
        let height = record.height();
        self.agree(by, height, record.header().digest())?;
        let Some(known) = self.log.get(height.0 as usize - 1) else {
            self.extend(record)?;
            return Ok(true);
        };
        let same = (&known.batches, &known.results, &known.resume)
            == (&record.batches, &record.results, &record.resume);
        Promise::OneLog
            .holds_if(same, || format!("validator {by} holds a false height {height}"))?;
        Ok(false)
    }

    fn extend(&mut self, record: &Arc<HeightRecord>) -> Verdict {
        let (header, last) = (record.header(), self.log.last().map(|last| last.header()));
        let height = header.height;
        let follows = height == self.height() + 1
            && header.previous == last.map_or(self.epochs.latest().id(), |last| last.digest())
            && header.epoch == self.epochs.epoch()
            && header.first_position == last.map(|last| last.next_position()).unwrap_or_default()
            && last.is_none_or(|last| last.timestamp <= header.timestamp);
        Promise::OneLog
            .holds_if(follows, || format!("height {height} does not follow the last"))?;

        let signers = record.certified.certificate.signatures.len();
        let (chain, size) = (self.epochs.latest().clone(), self.members().len());
        let needed =
            if header.decree.is_some() { size - tolerated(size) } else { tolerated(size) + 1 };
        let proved = signers >= needed && record.verify(&chain).is_ok();
        Promise::FinalReceipts.holds_if(proved, || {
            format!("height {height} is taken as final on {signers} signatures")
        })?;

        self.check_batches(record)?;
        // In the first epoch no key has been replaced.
        let is_signed =
            header.epoch == Epoch(0) || Batch::verify_all(&record.batches, &chain).is_ok();
        Promise::RightKeys
            .holds_if(is_signed, || format!("height {height} orders a falsely signed batch"))?;
        let last = self.log.last().map(|last| last.header());
        assert!(last.is_none_or(|last| self.reference.follow(last)), "its hand-over was verified");
        let block = Block {
            timestamp: header.timestamp,
            first_position: header.first_position,
            batches: &record.batches,
        };
        let results = reference::execute(&mut self.reference, block).results;
        let same = results == record.results && self.reference.root() == header.state;
        Promise::SerialState
            .holds_if(same, || format!("height {height} differs from the reference"))?;
        // A copy, or the validator's meter would never see its own freed.
        self.log.push(Arc::new(HeightRecord::decode(&record.encode()).expect("it was encoded")));
        self.follow_hand_over()
    }

    /// If the last height ends its epoch, it must make a hand-over with a decree that has passed.
    fn follow_hand_over(&mut self) -> Verdict {
        let certified = self.log.last().expect("a height has just been added").certified.clone();
        let (Some(digest), height) = (certified.header.decree, certified.header.height) else {
            return Ok(());
        };
        let mut decrees =
            self.reference.council().pending.iter().map(|pending| pending.decree.clone());
        let hand_over =
            decrees.find(|it| it.digest() == digest).map(|decree| HandOver { certified, decree });
        let is_true = hand_over.is_some_and(|hand_over| self.epochs.push(hand_over) == Ok(true));
        Promise::OneLog.holds_if(is_true, || format!("height {height} makes no true hand-over"))
    }

    fn check_batches(&mut self, record: &HeightRecord) -> Verdict {
        let wrong =
            |what| Err(Promise::RightCommits.broken(format!("height {} {what}", record.height())));
        for result in &record.results {
            let Some(&sent) = self.first_sent.get(&result.batch) else {
                return wrong("commits a batch that no venue sent".into());
            };
            if self.stalled_since.is_some_and(|since| since < sent) {
                return wrong("commits a batch that has never met a quorum".into());
            }
            for nonce in result.nonces().start().0..=result.nonces().end().0 {
                if !self.used_nonces.insert((result.venue, nonce)) {
                    return wrong(format!("commits nonce {nonce} of venue {} again", result.venue));
                }
            }
        }
        Ok(())
    }

    /// An honest validator has answered a read, at a height that it holds as final.
    pub(super) fn served(&mut self, by: ValidatorId, read: &Read) -> Verdict {
        let Read { height, account, proof } = read;
        let last = std::mem::replace(&mut self.last_read[by.index()], *height);
        Promise::MonotonicReads.holds_if(last <= *height, || {
            format!("validator {by} served height {last}, and then height {height}")
        })?;
        let root = self.log[height.0 as usize - 1].header().state;
        Promise::MonotonicReads.holds_if(proof.verify(root, *account).is_ok(), || {
            format!("validator {by} served a false account {account} at height {height}")
        })
    }
}
