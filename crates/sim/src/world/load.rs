//! Connects the simulated venues to the validators: it submits their batches and makes their reads.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidewater_types::api::Awaited;
use tidewater_types::state::CouncilState;
use tidewater_types::{AccountId, Batch, Chain, Decree, Height, Order, Time, Verified};
use tidewater_validator::Look;

use super::World;
use super::demands::Act;
use super::hosts::Host;
use crate::agenda::Event;
use crate::cycles::{Ending, Request, Turn};
use crate::judge::Verdict;
use crate::network::HostId;
use crate::past::LEAVER;
use crate::plan::{Fault, pick};
use crate::tally::Count;
use crate::venues::ACCOUNTS;
use crate::{changes, council};

impl World<'_> {
    /// What the three awkward venues do at each tick.
    pub(super) fn trade(&mut self) -> Verdict {
        let now = self.agenda.now();
        self.live_past();
        if self.plan.pledges {
            let clock = self.true_time();
            let batches = match self.act {
                Act::Trouble => self.pledges.tick(&mut self.venues, (clock, now), &mut self.rng),
                _ => self.pledges.finish(&mut self.venues, (clock, now)),
            };
            batches.iter().for_each(|batch| self.send_batch(batch));
        }
        match self.act {
            Act::Trouble => {
                let last = self.judge.log().last().map(|record| record.header().time());
                let certified = last.unwrap_or_default();
                let clock = Time { ms: self.true_time(), ..certified }.max(certified);
                let batch = self.venues.draw(clock, certified, now, &mut self.rng);
                self.send_batch(&batch);
                if self.plan.numbered {
                    let batch = self.venues.contest(clock, now, &mut self.rng);
                    self.send_batch(&batch);
                }
                if self.plan.sliced && self.rng.random_ratio(1, 4) {
                    let slices = self.venues.slices(now, &mut self.rng);
                    slices[1..].iter().for_each(|slice| self.send_batch(slice));
                }
                let (plan, mut is_change) = (self.plan, false);
                self.decree(|state, rng| {
                    // Now and then one replaces another that is pending.
                    let odds = if state.pending.is_none() { 2 } else { 12 };
                    is_change = plan.changes_epochs && rng.random_ratio(1, odds);
                    Some(match is_change {
                        true => changes::draw(state, plan, rng),
                        false => council::draw(state, clock, rng),
                    })
                });
                if is_change {
                    self.tally.add(Count::ChangesAsked, 1);
                }
            }
            Act::Watch(_) => self.probe(),
            Act::Recovery(_) => {
                let is_stuck = self.seats_the_unvouched();
                self.decree(|state, _| match is_stuck {
                    true => changes::without_seatings(state),
                    false => council::resume_all(state),
                });
            }
            Act::Over => {}
        }
        self.venues.overdue(now).iter().for_each(|batch| self.send_batch(batch));

        for host in 0..self.hosts.len() {
            if self.rng.random_ratio(1, 3) {
                self.read(host)?;
            }
        }
        Ok(())
    }

    /// Whether the past has a decree still to pass, or to take effect.
    pub(super) fn is_in_the_past(&self) -> bool {
        self.plan.has_past && self.chain.latest().epoch().0 < self.plan.decrees.len() as u64
    }

    /// Passes the past's decrees, and then stops the validator that has left.
    fn live_past(&mut self) {
        if self.is_in_the_past() {
            self.decree_as_planned();
        } else if self.plan.has_past && self.hosts[LEAVER.index()].process.is_some() {
            self.crash(LEAVER.index());
        }
    }

    /// Whether the pending decree waits for a spare that has lost its disk. Such a key is never
    /// seated, and says so.
    fn seats_the_unvouched(&self) -> bool {
        let pending = self.judge.council().and_then(|state| state.pending.as_ref());
        let is_unvouched = |order: &Order| {
            let Order::Seat(number) = order else { return false };
            let host = &self.hosts[number.index()];
            host.was_harmed
                && host.process.as_ref().is_some_and(|it| it.validator.status().is_unvouched)
        };
        pending.is_some_and(|it| it.decree.orders.iter().any(is_unvouched))
    }

    /// Sends the next of the plan's decrees, once it is due and the last one's epoch has begun.
    pub(crate) fn decree_as_planned(&mut self) {
        let now = self.agenda.now();
        let Some(state) = self.judge.council() else { return };
        let Some((at, orders)) = self.plan.decrees.get(state.serial as usize) else { return };
        let mut batches = self.venues.overdue(now);
        if *at <= now && state.pending.is_none() && !self.venues.is_carrying() {
            batches.push(self.venues.carry(changes::decree(state, orders.clone()), now));
        }
        for batch in batches {
            let hosts =
                Vec::from_iter(self.honest_hosts().filter(|&it| self.serving(it).is_some()));
            if let Some(host) = hosts.into_iter().choose(&mut self.rng) {
                self.submit(host, &batch, Duration::ZERO);
            }
        }
    }

    /// The last height of a host that serves venues: it runs, and has a seat.
    fn serving(&self, host: HostId) -> Option<Height> {
        let Host { id, process, .. } = &self.hosts[host];
        process.as_ref().filter(|it| it.chain.seat_of(*id).is_some()).map(|it| it.certified)
    }

    /// Sends the council's next decree, if there is a council and its last has been answered.
    fn decree(&mut self, next: impl FnOnce(&CouncilState, &mut ChaCha8Rng) -> Option<Arc<Decree>>) {
        let may_decree =
            self.plan.has_council && !self.is_in_the_past() && !self.venues.is_carrying();
        let state = self.judge.council().filter(|_| may_decree);
        if let Some(decree) = state.and_then(|state| next(state, &mut self.rng)) {
            let batch = self.venues.carry(decree, self.agenda.now());
            self.send_batch(&batch);
        }
    }

    /// Gives a batch to any one honest validator.
    pub(crate) fn probe(&mut self) {
        let host = self.honest_hosts().choose(&mut self.rng).expect("most are honest");
        let probe = self.venues.probe();
        self.submit(host, &probe, Duration::ZERO);
    }

    /// A turn of one of the venues that make the steady load.
    pub(super) fn take_turn(&mut self, turn: Turn) {
        match turn {
            Turn::Reaches(request) => self.hand_over(request),
            Turn::Looks(request) => self.look(request),
            Turn::CheckArrives(check) => {
                let host = check.of.index();
                let (is_up, heard_from) = (self.serving(host).is_some(), self.heard_from(host));
                self.cycles.check_arrives(check, is_up, heard_from, &mut self.agenda);
            }
            _ => {
                let resting = matches!(self.act, Act::Recovery(_));
                self.cycles.take(turn, resting, &mut self.agenda, &mut self.rng);
            }
        }
    }

    /// When a host will next answer a venue. That is in the past unless it is dark or paused.
    pub(super) fn heard_from(&self, host: HostId) -> Duration {
        let incidents = self.current.iter().map(|&number| &self.plan.incidents[number]);
        let pauses = incidents.filter(|it| {
            matches!(it.fault, Fault::Pause) && it.victims.contains(self.hosts[host].id)
        });
        pauses
            .map(|pause| pause.at + pause.lasts)
            .fold(self.network.dark_until(host), Duration::max)
    }

    fn hand_over(&mut self, request: Request) {
        let (Request { part, to, hold, .. }, host) = (request, request.to.index());
        if self.heard_from(host) > self.agenda.now() {
            return self.cycles.held_up(request, self.heard_from(host), &mut self.agenda);
        }
        let Some(certified) = self.serving(host) else {
            return self.cycles.turn_away(request, Ending::Refused, &mut self.agenda);
        };
        self.cycles.acknowledge(request, &mut self.agenda);
        // As the API does, a validator answers a batch that it has seen commit, and queues neither
        // that nor one that waits for another.
        if request.watch.is_some() {
            self.look(request);
        } else if !self.cycles.has_committed(part, certified) {
            let mut batches = self.cycles.batches(part).to_vec();
            batches.retain(|batch| !self.process(host).execution.gathering().holds(batch));
            if batches.iter().filter(|batch| !self.submit(host, batch, hold)).count() > 0 {
                return self.cycles.turn_away(request, Ending::Busy, &mut self.agenda);
            }
        }
        if !self.hosts[host].has_defected {
            self.cycles.listen(part, to);
            self.cycles.answer(to, certified, &self.network, &mut self.agenda);
        }
    }

    /// Has a watcher look at a part, as the API would.
    fn look(&mut self, request: Request) {
        let Some(process) = &self.hosts[request.to.index()].process else { return };
        let Some(watch) = request.watch.filter(|_| self.cycles.is_open(request)) else { return };
        let batches = self.cycles.batches(request.part).iter();
        let ungathered = batches.filter(|batch| !process.execution.gathering().holds(batch));
        match process.validator.look(&Vec::from_iter(ungathered.map(Awaited::of)), watch) {
            Look::Overdue => self.cycles.turn_away(request, Ending::Pending, &mut self.agenda),
            Look::Again(after, watch) => {
                let mut request = request;
                request.watch = Some(watch);
                self.agenda.after(after, Event::Venue(Turn::Looks(request)));
            }
        }
    }

    /// Sends a batch to any validator, and sometimes to another, perhaps to stand by.
    pub(super) fn send_batch(&mut self, batch: &Batch) {
        let holds_ms: &[u64] = pick(&mut self.rng, &[&[0][..], &[0], &[0, 0], &[0, 300]]);
        for &hold_ms in holds_ms {
            let host = self.rng.random_range(0..self.hosts.len());
            self.submit(host, batch, Duration::from_millis(hold_ms));
        }
    }

    /// Says whether the host took the batch.
    pub(super) fn submit(&mut self, host: HostId, batch: &Batch, hold: Duration) -> bool {
        let now = self.agenda.now();
        self.judge.venue_sent(batch, now);
        // The API checks a batch with the latest keys that it knows.
        let known = self.hosts[host].process.as_ref().map_or(&self.chain, |it| &it.chain);
        let is_false = |chain: &Chain| {
            self.plan.has_epochs()
                && Batch::verify_all(std::slice::from_ref(batch), &chain.latest()).is_err()
        };
        let is_stale = is_false(&self.chain);
        if is_false(known) {
            return false;
        }
        let taken = self.tell(host, |validator| {
            let own = Batch::parse(Bytes::copy_from_slice(batch.bytes())).expect("it is a batch");
            validator.submit(Verified::vouch(own), hold).is_ok()
        });
        assert!(
            taken != Some(false) || self.plan.rate > 0 || self.plan.has_epochs(),
            "the queue is ample"
        );
        let machine = &self.hosts[host];
        if let Some(process) = machine.process.as_ref().filter(|_| machine.traitor.is_none())
            && taken == Some(true)
            && hold.is_zero()
            && !is_stale
            && self.seated().contains(machine.id)
        {
            tracing::debug!(at = ?now, host, terms = ?batch.terms(), "takes a batch");
            self.waits.open(batch, (machine.id, process.certified), &self.judge, now);
        }
        taken == Some(true)
    }

    pub(super) fn read(&mut self, host: HostId) -> Verdict {
        let account = AccountId(self.rng.random_range(0..ACCOUNTS));
        let machine = &mut self.hosts[host];
        if machine.is_honest() && machine.is_running() {
            machine.process.iter_mut().for_each(|process| process.read(account));
        }
        self.answer_reads(host)
    }

    pub(super) fn answer_reads(&mut self, host: HostId) -> Verdict {
        let Host { id, process: Some(process), .. } = &mut self.hosts[host] else { return Ok(()) };
        while let Some(read) = process.answer() {
            self.tally.add(Count::Reads, 1);
            self.judge.served(*id, &read)?;
            process.discard(read);
        }
        Ok(())
    }
}
