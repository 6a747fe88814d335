//! The phases of a run, and the liveness checks of each: faults, then recovery, and then a calm in
//! which the liars go on lying.

use std::time::Duration;

use tidewater_store::Retention;
use tidewater_types::{Batch, Height, ValidatorId, ValidatorSet};

use super::World;
use super::hosts::Host;
use crate::bounds::{Bounds, Refusals};
use crate::judge::{Promise, Verdict};
use crate::process::Process;
use crate::tally::convicts;
use crate::waits::Wait;

/// How long after the calm the chain may take to answer everything, with the traitors still at it.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);
/// How long a chain that may have halted is watched for a false certificate.
const WATCH_OF_A_HALT: Duration = Duration::from_secs(10);
/// How long a validator is shunned for signing twins, the first time.
const SENTENCE: Duration = Duration::from_secs(60);
/// How long after a start, or a recovery, the bound on waits begins to run.
pub(super) const SETTLING: Duration = Duration::from_secs(2);
/// The watch lasts this many of the longest wait allowed.
const WAITS_IN_A_WATCH: u32 = 2;
/// A scrubber takes a step for each segment, and a run makes one at each start.
const SCRUBS_FOR_A_DISK: u32 = 50;

/// What a round adds to an honest log beside batches: a height's record and the padding to whole
/// blocks, and each validator's vertex.
const BYTES_FOR_A_ROUND: u64 = 4096;
const BYTES_FOR_A_VERTEX: u64 = 220;
const SHORTEST_ROUND: Duration = Duration::from_millis(10);

/// How far a run has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Act {
    /// The venues send, and the plan's incidents come and go.
    Trouble,
    /// The last incident ended at this height. The venues wait for their answers.
    Recovery(Height),
    /// They have them, and send again until this time.
    Watch(Duration),
    Over,
}

impl World<'_> {
    /// Moves on to the next act if it is time, and holds the run to what the present one demands.
    pub(super) fn direct(&mut self) -> Verdict {
        let now = self.agenda.now();
        self.keep_bounds()?;
        self.watch_convictions()?;
        match self.act {
            Act::Trouble if now > self.plan.calm => self.begin_recovery(),
            Act::Recovery(_)
                if self.judge.has_too_many_images() && now >= self.plan.calm + WATCH_OF_A_HALT =>
            {
                self.act = Act::Over;
            }
            Act::Recovery(calm) if self.has_recovered(calm) && self.has_time_healed() => {
                self.begin_watch()
            }
            Act::Recovery(calm) => {
                let due = self.plan.calm + RECOVERY_LIMIT;
                let in_time = now < due || now < due + SENTENCE && self.only_the_shunned_lag(calm);
                Promise::RightTime.holds_if(in_time || !self.has_recovered(calm), || {
                    format!("the chain's time has not healed by {now:?}")
                })?;
                Promise::Progress.holds_if(in_time, || self.describe_stall(calm))?;
            }
            Act::Watch(end) if now >= end => match self.mending_archive() {
                Some(id) => Promise::FinalReceipts.holds_if(now < end + RECOVERY_LIMIT, || {
                    format!("archive validator {id} has not mended its disk by {now:?}")
                })?,
                None => self.act = Act::Over,
            },
            _ => {}
        }
        Ok(())
    }

    /// An incident has begun, so no wait is bounded until the chain has recovered from it.
    pub(super) fn end_calm(&mut self) {
        (self.calm_since, self.refusals) = (None, Refusals::default());
    }

    /// An honest validator has sent a peer a request.
    pub(super) fn asked(&mut self, asker: ValidatorId, asked: ValidatorId) {
        let now = self.agenda.now();
        let is_calm = self.calm_since.is_some_and(|since| since <= now);
        if let Some(bounds) = self.plan.bounds
            && is_calm
            && [asker, asked].iter().all(|&id| self.is_blameless(id))
        {
            self.refusals.asked((asker, asked), bounds.wait, now);
        }
    }

    fn begin_recovery(&mut self) {
        self.act = Act::Recovery(self.judge.height());
        for host in self.honest_hosts() {
            let probe = self.venues.probe();
            self.hosts[host].probe = Some(probe.digest());
            self.submit(host, &probe, Duration::ZERO);
        }
        if self.plan.spares > 0 {
            self.venues.doubt_probes(self.agenda.now());
        }
    }

    fn begin_watch(&mut self) {
        let now = self.agenda.now();
        self.recovered_at = Some(now);
        let from = now.max(*self.calm_since.get_or_insert(now + SETTLING));
        let end = self.plan.bounds.map(|bounds| from + bounds.wait * WAITS_IN_A_WATCH);
        self.act = Act::Watch(end.unwrap_or(now));
    }

    /// An honest archive that may lack heights, and whose scrubber has yet to find it whole.
    fn mending_archive(&self) -> Option<ValidatorId> {
        let is_clean = |process: &Process| process.queues.clean_scrubs >= SCRUBS_FOR_A_DISK;
        let mut damaged = self.honest().filter(|host| host.may_lack_heights(self.plan.retention));
        let mending = damaged.find(|host| !host.process.as_ref().is_some_and(is_clean));
        mending.filter(|_| self.plan.retention == Retention::Archive).map(|host| host.id)
    }

    /// One that an old disk led to sign twins counts among the `f`.
    fn is_blameless(&self, id: ValidatorId) -> bool {
        !self.plan.traitors.contains_key(&id)
            && !self.judge.signed_twins.contains(id)
            && self.seated().contains(id)
    }

    /// Holds every honest validator's memory and disk against their bounds.
    pub(crate) fn keep_footprints(&self, bounds: Bounds) -> Verdict {
        let now = self.agenda.now();
        let rounds = now.div_duration_f64(self.plan.tuning.waits.min_round.max(SHORTEST_ROUND));
        let round_bytes = BYTES_FOR_A_ROUND + BYTES_FOR_A_VERTEX * self.plan.size as u64;
        let history = self.gauges.ordered_bytes + rounds as u64 * round_bytes;
        let disk_bytes = bounds.disk.bytes(now, history, history);
        for host in self.honest() {
            let (id, held, stored) = (host.id, host.peak_bytes(), host.disk.used_bytes());
            Promise::BoundedMemory.holds_if(held <= bounds.memory_bytes, || {
                format!("validator {id} has held {} MB by {now:?}", held >> 20)
            })?;
            Promise::BoundedDisk.holds_if(stored <= disk_bytes, || {
                format!("validator {id} has {} MB on its disk at {now:?}", stored >> 20)
            })?;
        }
        Ok(())
    }

    /// Judges the convictions once a second, since they lapse, and end with their epoch.
    pub(crate) fn watch_convictions(&self) -> Verdict {
        let is_due = self.agenda.now().subsec_nanos() < super::TICK.subsec_nanos();
        if is_due { self.judge_convictions() } else { Ok(()) }
    }

    /// Demands that honest validators have convicted nobody but traitors and signers of twins.
    pub(crate) fn judge_convictions(&self) -> Verdict {
        let running = self.honest().filter_map(|host| host.process.as_ref());
        let convicted = running.fold(self.judge.convicted_before_crashes, |all, process| {
            all | convicts(&process.validator.status())
        });
        let traitors = ValidatorSet::from_iter(self.plan.traitors.keys().copied());
        let wronged = convicted - traitors - self.judge.signed_twins;
        Promise::RightConvictions.holds_if(wronged.is_empty(), || {
            format!("honest validators {wronged:?} signed no twins, and were convicted of that")
        })
    }

    fn keep_bounds(&mut self) -> Verdict {
        let (Some(bounds), now) = (self.plan.bounds, self.agenda.now()) else { return Ok(()) };
        self.keep_footprints(bounds)?;
        if let Some((asker, asked, times)) = self.refusals.too_long(now) {
            return Err(Promise::NoRefusal.broken(format!(
                "by {now:?} validator {asker} has asked validator {asked} {times} times in vain"
            )));
        }
        let Some(calm) = self.calm_since else { return Ok(()) };
        let in_calm = |wait: &Wait| (wait.since + wait.lasted).saturating_sub(wait.since.max(calm));
        let lately = self.waits.finished().iter().rev();
        let lately = lately.take_while(|wait| wait.since + wait.lasted + super::TICK >= now);
        let waits = lately.copied().chain(self.waits.unfinished(now));
        let waits = Vec::from_iter(waits.filter(|wait| self.is_blameless(wait.carrier)));
        let longest = waits.iter().copied().max_by_key(in_calm);
        if let Some(wait) = longest.filter(|wait| in_calm(wait) > self.longest_wait) {
            tracing::info!(?wait, "the longest so far");
            self.longest_wait = in_calm(&wait);
        }
        for wait in waits.iter().filter(|wait| in_calm(wait) > bounds.wait) {
            let Wait { carrier, since, lasted } = *wait;
            let allowed =
                bounds.wait + self.while_a_newcomer_starts(since.max(calm), since + lasted);
            Promise::BoundedWait.holds_if(in_calm(wait) <= allowed, || {
                format!(
                    "it has been calm since {calm:?}, and a batch that validator {carrier} took at \
                     {since:?} has waited {lasted:?}, where {allowed:?} is allowed"
                )
            })?;
        }
        Ok(())
    }

    /// An old disk may have led an honest validator to sign twins. It then counts among the `f`, and
    /// is shunned like any other that does. It must still come back once that expires.
    fn only_the_shunned_lag(&self, calm: Height) -> bool {
        let shunned = self.judge.signed_twins;
        let is_their_probe = |batch: &Batch| {
            shunned.iter().any(|id| self.hosts[id.index()].probe == Some(batch.digest()))
        };
        self.laggards(calm).all(|host| shunned.contains(host.id))
            && self.venues.outstanding().all(is_their_probe)
            && self.cycles.unanswered() == 0
    }

    /// The honest validators that have not yet served a read from after the calm.
    fn laggards(&self, calm: Height) -> impl Iterator<Item = &Host> {
        let honest = self.honest_hosts().map(|host| &self.hosts[host]);
        honest.filter(move |host| self.judge.last_read(host.id) <= calm)
    }

    fn has_recovered(&self, calm: Height) -> bool {
        self.laggards(calm).next().is_none()
            && !self.is_in_the_past()
            && self.judge.council().is_none_or(|council| council.pending.is_none())
            && self.venues.outstanding().next().is_none()
            && self.cycles.unanswered() == 0
    }

    fn describe_stall(&self, calm: Height) -> String {
        for process in self.hosts.iter().flat_map(|host| &host.process) {
            tracing::info!("{:?}", process.validator.status());
        }
        self.venues
            .outstanding()
            .for_each(|batch| tracing::info!("unanswered: {:?}", batch.terms()));
        let describe = |host: &Host| {
            let status = host.process.as_ref().map(|process| process.validator.status());
            (
                host.id.0,
                status.map(|status| (status.phase, status.round.0, status.certified_height.0)),
            )
        };
        format!(
            "{RECOVERY_LIMIT:?} after the calm the chain has gone from height {calm} to {}, with {} \
             batches and {} cycles unanswered, and no reads from (validator, phase, round, height) \
             {:?}",
            self.judge.height(),
            self.venues.outstanding().count(),
            self.cycles.unanswered(),
            self.laggards(calm).map(describe).take(4).collect::<Vec<_>>(),
        )
    }

    /// The last look at every honest validator.
    pub(super) fn audit(&mut self) -> Verdict {
        self.judge_convictions()?;
        for host in self.honest_hosts().map(|host| &self.hosts[host]) {
            let process = host.process.as_ref().expect("it has served a read since the calm");
            self.tally.add_status(&process.validator.status());
            let first = process.reader.retained().map(|held| *held.start());
            let is_archive = self.plan.retention == Retention::Archive;
            Promise::FinalReceipts.holds_if(!is_archive || first == Some(Height(1)), || {
                format!("archive validator {} has a gap below height {first:?}", host.id)
            })?;
            if !self.judge.has_too_many_images() {
                self.venues.audit(host.id, &process.reader, is_archive || !host.was_damaged)?;
            }
        }
        self.venues.refuse_forgery()
    }
}
