//! The safety checker: it compares everything that honest validators sign, store and serve with one
//! log and with the serial reference.
//!
//! The judge keeps the one log that all must agree on, and runs it through the serial reference. It
//! counts quorums and nonces by itself, so that a mistake in the product's counting is not shared.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidewater_consensus::{ParcelId, Resume, Slot};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::state::CouncilState;
use tidewater_types::{
    AccountId, AccountProof, Batch, Chain, Digest, Epoch, Height, HeightRecord, Nonce, Round,
    ValidatorId, ValidatorSet, VenueId, Wire,
};
use tidewater_validator::{HeaderSignature, Memory, Parcel, Recovered, SignedVertex};
use tidewater_workload::netting::Netting;

use crate::world::epochs::{epoch_of, round_in};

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
    /// An honest validator convicts only a traitor, or one that an old disk led to sign twins.
    RightConvictions,
    /// A parcel that an honest validator has acknowledged is on its disk until it lapses.
    KeptParcels,
    /// The chain's time is right beside a few wrong clocks, and heals after any number.
    RightTime,
    /// Nothing commits that has expired, came late, or needed a round begun after its deadline.
    Deadlines,
    /// No pledgee is paid that came after its pledge's end.
    Pledges,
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
    chain: Arc<Chain>,
    log: Vec<Arc<HeightRecord>>,
    reference: State,
    /// How the trades of the log's nets fared.
    pub(super) netting: Netting,
    /// The last nonce of each run that a batch used, by its venue and first nonce.
    used_nonces: BTreeMap<(VenueId, Nonce), Nonce>,
    /// When each batch left its venue for the first time.
    first_sent: BTreeMap<Digest, Duration>,
    /// Since when no quorum has been up and connected.
    pub stalled_since: Option<Duration>,
    signed_headers: BTreeMap<Height, (ValidatorId, Digest)>,
    sent_vertices: BTreeMap<Slot, Digest>,
    last_sent: Vec<Round>,
    last_read: Vec<Height>,
    /// What each has acknowledged since its disk was last harmed.
    acknowledged: Vec<BTreeSet<ParcelId>>,
    /// Those whose disks have been harmed since they last proposed.
    pub forgetful: ValidatorSet,
    /// Those that have started on a disk that was old and did not know it. They may sign twins.
    pub rolled_back: ValidatorSet,
    /// Those of them that have.
    pub signed_twins: ValidatorSet,
    /// Those that honest validators had convicted of signing twins when they crashed.
    pub convicted_before_crashes: ValidatorSet,
}

/// `f`, computed apart from the code under test.
pub(super) fn tolerated(size: usize) -> usize {
    (size - 1) / 3
}

impl Judge {
    pub(super) fn new(chain: Arc<Chain>, size: usize) -> Self {
        Self {
            netting: Netting::default(),
            reference: State::genesis(chain.genesis()),
            chain,
            log: Vec::new(),
            used_nonces: BTreeMap::new(),
            first_sent: BTreeMap::new(),
            stalled_since: None,
            signed_headers: BTreeMap::new(),
            sent_vertices: BTreeMap::new(),
            last_sent: vec![Round(0); size],
            last_read: vec![Height(0); size],
            acknowledged: vec![BTreeSet::new(); size],
            forgetful: ValidatorSet::default(),
            rolled_back: ValidatorSet::default(),
            signed_twins: ValidatorSet::default(),
            convicted_before_crashes: ValidatorSet::default(),
        }
    }

    pub(super) fn council(&self) -> Option<&Arc<CouncilState>> {
        self.reference.council()
    }

    pub(super) fn log(&self) -> &[Arc<HeightRecord>] {
        &self.log
    }

    pub(super) fn height(&self) -> Height {
        Height(self.log.len() as u64)
    }

    /// Whether more than `f` have started on old images. Only safety is promised then.
    pub(super) fn has_too_many_images(&self) -> bool {
        self.rolled_back.len() > tolerated(self.chain.committee().size())
    }

    pub(super) fn last_read(&self, validator: ValidatorId) -> Height {
        self.last_read[validator.index()]
    }

    /// Whether a batch has a final answer: one of its nonces has committed, or it has expired.
    pub(super) fn is_settled(&self, batch: &Batch) -> bool {
        let terms = batch.terms();
        // No slice commits once any of its net has lost its nonce.
        let nonces = batch.slice().map_or(batch.nonces(), |slice| {
            let first = terms.first_nonce - u64::from(slice.index);
            first..=first + u64::from(slice.count - 1)
        });
        self.has_used(terms.venue, &nonces)
            || self.log.last().is_some_and(|last| terms.has_expired_at(last.header().time()))
    }

    fn has_used(&self, venue: VenueId, nonces: &RangeInclusive<Nonce>) -> bool {
        let nearest =
            self.used_nonces.range((venue, Nonce(0))..=(venue, *nonces.end())).next_back();
        nearest.is_some_and(|(_, last)| last >= nonces.start())
    }

    pub(super) fn venue_sent(&mut self, batch: &Batch, now: Duration) {
        self.first_sent.entry(batch.digest()).or_insert(now);
    }

    /// When a batch that has committed first left its venue.
    pub(super) fn first_sent(&self, batch: &Batch) -> Duration {
        self.first_sent[&batch.digest()]
    }

    /// A validator's disk has been damaged, rolled back or wiped.
    pub(super) fn harmed(&mut self, validator: ValidatorId) {
        self.forgetful.insert(validator);
        self.acknowledged[validator.index()].clear();
    }

    /// An honest validator has opened its disk, in the epoch of `chain`.
    pub(super) fn started(
        &mut self,
        validator: ValidatorId,
        chain: &Chain,
        recovered: &Recovered,
    ) -> Verdict {
        self.remembers_vertices(validator, chain.epoch(), &recovered.memory)?;
        self.entered(validator, chain.epoch());
        let collected = recovered.height.as_ref().map_or(Round(0), |record| {
            Resume::of(chain, record.header(), &record.resume).expect("it was certified").collected
        });
        let held: BTreeSet<_> = recovered.parcels.iter().filter_map(Parcel::id).collect();
        let mut owed = self.acknowledged[validator.index()].range(ParcelId::after(collected)..);
        let lost = owed.find(|parcel| !held.contains(parcel));
        Promise::KeptParcels.holds_if(lost.is_none(), || {
            format!("validator {validator} acknowledged {lost:?}, and its sound disk lacks it")
        })
    }

    /// A running honest validator enters `epoch` with this `memory`.
    pub(super) fn enters(&self, validator: ValidatorId, epoch: Epoch, memory: &Memory) -> Verdict {
        let has_signed = epoch_of(self.last_sent[validator.index()]) >= epoch;
        let is_safe = !has_signed || matches!(memory, Memory::Forgotten);
        Promise::NoTwins.holds_if(is_safe || self.rolled_back.contains(validator), || {
            format!("validator {validator} has signed in epoch {epoch}, and enters it as new")
        })
    }

    /// What a validator acknowledged in an earlier epoch binds it no more.
    fn entered(&mut self, validator: ValidatorId, epoch: Epoch) {
        if epoch > epoch_of(self.last_sent[validator.index()]) {
            self.acknowledged[validator.index()].clear();
        }
    }

    fn remembers_vertices(
        &mut self,
        validator: ValidatorId,
        epoch: Epoch,
        memory: &Memory,
    ) -> Verdict {
        let sent = self.last_sent[validator.index()];
        let last = match memory {
            Memory::LastSigned(bytes) => SignedVertex::remembered(bytes),
            Memory::NeverSigned | Memory::Forgotten => None,
        };
        let slot = |round| Slot { round: round_in(epoch, round), author: validator };
        let last = last.map(|vertex| SignedVertex { slot: slot(vertex.slot.round), ..vertex });
        let remembered = match memory {
            Memory::NeverSigned => Some(round_in(epoch, Round(0))),
            Memory::LastSigned(_) => last.as_ref().map(|vertex| vertex.slot.round),
            Memory::Forgotten => None,
        };
        let harmed = (self.forgetful | self.rolled_back).contains(validator);
        // A backup can hold a vertex that was signed and never synced, whose round was then signed again.
        let is_superseded = matches!(&last, Some(vertex)
            if self.sent_vertices.get(&vertex.slot).is_some_and(|sent| *sent != vertex.digest));
        if harmed && (is_superseded || remembered.is_some_and(|round| round < sent)) {
            self.rolled_back.insert(validator);
        }
        Promise::NoTwins.holds_if(harmed || remembered >= Some(sent), || {
            format!(
                "validator {validator} sent round {sent}, and its sound disk says {remembered:?}"
            )
        })
    }

    /// An honest validator has let a vertex of its own out.
    pub(super) fn sent_vertex(&mut self, vertex: &SignedVertex) -> Verdict {
        let Slot { round, author } = vertex.slot;
        self.entered(author, epoch_of(round));
        if vertex.is_new {
            self.acknowledged[author.index()].extend(&vertex.acks);
        }
        let last = self.last_sent[author.index()];
        self.last_sent[author.index()] = last.max(round);
        let is_safe = match self.sent_vertices.insert(vertex.slot, vertex.digest) {
            Some(earlier) if earlier != vertex.digest => {
                self.signed_twins.insert(author);
                false
            }
            Some(_) => true,
            None => !vertex.is_new || round > last,
        };
        Promise::NoTwins.holds_if(is_safe || self.rolled_back.contains(author), || {
            format!("honest validator {author} sent round {last}, and then a new vertex in {round}")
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
            && header.previous == last.map_or(self.chain.id(), |last| last.digest())
            && header.first_position == last.map(|last| last.next_position()).unwrap_or_default()
            && last.is_none_or(|last| last.time() <= header.time());
        Promise::OneLog
            .holds_if(follows, || format!("height {height} does not follow the last"))?;

        let chain = self.chain.in_epoch(header.epoch()).expect("a host has entered it");
        let signers = record.certified.certificate.signatures.len();
        let proved = signers > tolerated(chain.committee().size())
            && record.verify_unanchored(&self.chain).is_ok();
        Promise::FinalReceipts.holds_if(proved, || {
            format!("height {height} is taken as final on {signers} signatures")
        })?;

        self.check_epoch(record, &chain)?;
        self.check_batches(record)?;
        self.netting.add(&self.reference, &record.batches, &record.results);
        let results = reference::execute(&mut self.reference, Block::of(record)).results;
        self.reference.take_notes(&record.notes(), header.timestamp);
        let same = results == record.results && self.reference.root() == header.state;
        Promise::SerialState
            .holds_if(same, || format!("height {height} differs from the reference"))?;
        // A copy, or the validator's meter would never see its own freed.
        self.log.push(Arc::new(HeightRecord::decode(&record.encode()).expect("it was encoded")));
        Ok(())
    }

    /// Takes the reference into the epoch of `chain`, which is the record's.
    fn check_epoch(&mut self, record: &HeightRecord, chain: &Chain) -> Verdict {
        self.reference.enter_epoch(chain);
        let height = record.height();
        Promise::OneLog.holds_if(self.reference.closing_decree().is_none(), || {
            format!("height {height} comes after the last of its epoch")
        })?;
        let is_signed =
            chain.online().is_none() || Batch::verify_all(&record.batches, chain).is_ok();
        Promise::RightCommits
            .holds_if(is_signed, || format!("height {height} orders an old key's batch"))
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
            for (venue, nonces) in result.spent() {
                let (first, last) = (*nonces.start(), *nonces.end());
                if self.council().is_some_and(|state| !state.has_working_key(venue)) {
                    return wrong(format!("uses up a nonce of venue {venue}, which is suspended"));
                }
                if self.has_used(venue, &nonces) {
                    return wrong(format!(
                        "commits a nonce from {first} to {last} of venue {venue} again"
                    ));
                }
                self.used_nonces.insert((venue, first), last);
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
