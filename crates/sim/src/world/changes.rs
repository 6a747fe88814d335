//! Changes of epoch, as the world plays them: the council's decrees, the APIs that a stalled validator asks
//! for hand-overs, the crashes that wait for a step of a change, and validators that go for good.

use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Epoch, HeightRecord, ValidatorId, ValidatorSet};
use tidewater_validator::{Message, Stop};

use super::World;
use crate::judge::{Promise, Verdict, tolerated};
use crate::network::HostId;
use crate::plan::{Fault, Milestone, Moment};
use crate::tally::Count;

/// How long a node certifies nothing before it asks other validators' APIs for hand-overs.
const SEEKS_AFTER: Duration = Duration::from_secs(2);

impl World<'_> {
    /// What the council, and nodes' seekers, do at each tick.
    pub(crate) fn govern(&mut self) {
        if self.plan.changes.is_empty() {
            return;
        }
        let state = self.judge.council();
        // A rival of an earlier batch may have run over the decree's nonce.
        let lost = self.council.unpassed(&state).filter(|_| !self.venues.awaits_decree());
        if let Some(decree) = lost.or_else(|| self.council.poll(&state, self.agenda.now())) {
            tracing::info!(at = ?self.now(), serial = decree.serial, orders = ?decree.orders, "decreed");
            let batch = self.venues.decree(decree, self.agenda.now());
            // A liar could sit on it, and a measured run sends nothing again.
            let host = self.steady_hosts().chain(self.honest_hosts()).next();
            let host = host.expect("most are honest");
            _ = self.submit(host, &batch, Duration::ZERO);
        }
        self.seek_hand_overs();
    }

    /// Takes a new height of the one log.
    pub(super) fn follow_epochs(&mut self, record: &HeightRecord) {
        let Some(decree) = record.header().decree else { return };
        self.council.took_effect(decree);
        self.tally.add(Count::EpochChanges, 1);
        self.tally.add(Count::VoidCharters, self.judge.pending_at_the_last_height() as u64 - 1);
        self.gauges.hand_overs.push(self.agenda.now());
        let before = self.judge.epochs().chain(record.header().epoch).expect("it has just ended");
        for leaver in (before.committee().set() - self.judge.members()).iter() {
            self.cycles.unseat(leaver, &mut self.agenda);
        }
    }

    fn seek_hand_overs(&mut self) {
        let now = self.now();
        let is_reachable =
            |host: &HostId| self.hosts[*host].is_running() && self.network.dark_until(*host) <= now;
        let reachable = Vec::from_iter((0..self.hosts.len()).filter(is_reachable));
        let known = reachable.iter().filter_map(|host| self.hosts[*host].process.as_ref());
        let Some(newest) = known.map(|it| &it.epochs).max_by_key(|it| it.epoch()).cloned() else {
            return;
        };
        for host in reachable {
            let process = self.process(host);
            if now >= process.sought_at + SEEKS_AFTER {
                process.sought_at = now;
                for hand_over in newest.since(process.epochs.epoch()) {
                    self.tally.add(Count::HandOversSought, 1);
                    self.tell(host, |validator| validator.learn(hand_over.clone()));
                }
            }
        }
    }

    /// A host has taken a step of a change. If an incident waits for that, all its victims stop.
    pub(super) fn reached(&mut self, host: HostId, milestone: Milestone) {
        let awaited = |moment| moment == Moment::Change(milestone);
        if !self.hosts[host].trap.is_some_and(|crash| awaited(crash.moment)) {
            return;
        }
        self.tally.add(Count::CrashesInChange, 1);
        let incidents = self.current.iter().map(|&number| &self.plan.incidents[number]);
        let sprung =
            incidents.filter(|it| matches!(it.fault, Fault::Crash(crash) if awaited(crash.moment)));
        for victim in sprung.fold(ValidatorSet::EMPTY, |all, it| all | it.victims).iter() {
            if self.hosts[victim.index()].trap.is_some_and(|crash| awaited(crash.moment)) {
                self.crash(victim.index());
            }
        }
    }

    pub(super) fn is_muffled(&self, host: HostId, message: &Bytes) -> bool {
        let machine = &self.hosts[host];
        let is_about = |graph: Epoch| {
            Message::unmark(message)
                .is_ok_and(|(epoch, it)| epoch == graph && Message::is_about_a_graph(&it))
        };
        let mut incidents = self.current.iter().map(|&number| &self.plan.incidents[number]);
        machine.newest_graph > Epoch(0)
            && incidents.any(|it| {
                matches!(it.fault, Fault::Muffled(graph) if it.victims.contains(machine.id) && is_about(graph))
            })
    }

    /// A validator has stopped of itself. A leaver's disk goes with it.
    pub(super) fn departed(&mut self, host: HostId, stop: &Stop) -> Verdict {
        tracing::info!(at = ?self.now(), host, %stop, "departs");
        self.hosts[host].has_departed = true;
        match *stop {
            Stop::Retired { after } => {
                self.tally.add(Count::Retirements, 1);
                self.judge_release(host, after)?;
                self.reached(host, Milestone::Release);
            }
            Stop::UpgradeNeeded { .. } => {
                self.tally.add(Count::UpgradesMissed, 1);
                let is_outdated = !self.hosts[host].is_upgraded();
                Promise::NoHalt.holds_if(is_outdated, || format!("host {host}: {stop}"))?;
            }
        }
        self.crash(host);
        Ok(())
    }

    /// A quorum of the next committee must have held a checkpoint at or past the leaver's last height, or be
    /// traitors, who may say anything.
    fn judge_release(&self, host: HostId, after: Epoch) -> Verdict {
        let (epochs, id) = (self.judge.epochs(), self.hosts[host].id);
        let last = epochs.end_of(after).map(|hand_over| hand_over.header().height);
        let holds = |member: &ValidatorId| {
            let machine = &self.hosts[member.index()];
            !machine.is_honest() || last.is_some_and(|last| machine.offered_checkpoint >= last)
        };
        let members = self.judge.members();
        let holders = members.iter().filter(holds).count();
        let is_safe =
            epochs.epoch() > after + 1 || holders >= members.len() - tolerated(members.len());
        Promise::KeptHeights.holds_if(!members.contains(id) && is_safe, || {
            format!("validator {id} left after epoch {after}, when {holders} had its last height on disk")
        })
    }
}
