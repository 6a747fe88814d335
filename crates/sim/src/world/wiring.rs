//! Works out which hosts are connected, given the current partitions, duplicated validators and
//! liars.

use std::time::Duration;

use rand::RngExt;
use tidewater_types::ValidatorSet;

use super::World;
use super::hosts::Host;
use crate::agenda::Event;
use crate::judge::tolerated;
use crate::network::{HostId, SILENCE, SUSPENSION};
use crate::plan::{Fault, Traitor, ms};

impl World<'_> {
    /// Cuts the links that a liar no longer wants, and lets it make those that it does.
    pub(super) fn follow_links(&mut self, host: HostId) {
        let machine = &mut self.hosts[host];
        if machine.has_defected {
            let unlinked = machine.role.unlinked() | self.plan.snubbed;
            if std::mem::replace(&mut machine.unlinked, unlinked) != unlinked {
                self.rewire();
            }
        }
    }

    fn can_link(&self, a: HostId, b: HostId) -> bool {
        let (first, second) = (&self.hosts[a], &self.hosts[b]);
        if first.id == second.id || first.process.is_none() || second.process.is_none() {
            return false;
        }
        if first.unlinked.contains(second.id) || second.unlinked.contains(first.id) {
            return false;
        }
        // A link outlasts a short darkness, but none can be made in it.
        let dark_until = self.network.dark_until(a).max(self.network.dark_until(b));
        let grace = if self.network.is_linked(a, b) { SILENCE } else { Duration::ZERO };
        if dark_until > self.agenda.now() + grace {
            return false;
        }
        let is_twin = |host: &Host| host.traitor == Some(Traitor::Twin);
        let is_elder = |host: HostId| host < self.plan.size;
        let follows =
            |twin: &Host, peer: &Host| self.hosts[twin.id.index()].followers.contains(peer.id);
        match (is_twin(first), is_twin(second)) {
            (true, true) => is_elder(a) == is_elder(b),
            (true, false) => is_elder(a) == follows(first, second),
            (false, true) => is_elder(b) == follows(second, first),
            (false, false) => !self.current.iter().any(|&number| {
                let incident = &self.plan.incidents[number];
                let Fault::Cut(others) = incident.fault else { return false };
                let parts =
                    |x: &Host, y: &Host| incident.victims.contains(x.id) && others.contains(y.id);
                parts(first, second) || parts(second, first)
            }),
        }
    }

    fn pairs(&self) -> impl Iterator<Item = (HostId, HostId)> + use<> {
        (0..self.hosts.len()).flat_map(|b| (0..b).map(move |a| (a, b)))
    }

    /// Follows any change in who can reach whom: links die at once, and are made a little later.
    pub(super) fn rewire(&mut self) {
        for (a, b) in self.pairs() {
            if self.network.is_linked(a, b) && !self.can_link(a, b) {
                self.network.sever(a, b, &mut self.agenda, &mut self.rng);
                self.severed_at.insert((a, b), self.agenda.now());
            }
        }
        self.agenda.after(Duration::from_millis(self.rng.random_range(1..200)), Event::Dial);
        self.judge.stalled_since = (!self.has_quorum()).then_some(self.agenda.now());
    }

    pub(super) fn dial(&mut self) {
        for (a, b) in self.pairs() {
            if !self.plan.links.start_cold {
                self.link(a, b);
            } else if self.lacks_link(a, b) {
                let takes = match self.is_suspended(a, b) {
                    true => self.network.delay(a, b),
                    // It waits for its dial. TCP, TLS and the first packet then take three round trips.
                    false => ms(self.rng.random_range(0..200)) + 6 * self.network.delay(a, b),
                };
                self.agenda.after(takes, Event::Handshake(a, b));
            }
        }
    }

    /// Whether both ends still have the keys of their last link.
    fn is_suspended(&self, a: HostId, b: HostId) -> bool {
        self.severed_at.get(&(a, b)).is_some_and(|&at| {
            let has_run =
                |host: HostId| self.hosts[host].process.as_ref().is_some_and(|it| it.started < at);
            has_run(a) && has_run(b) && self.agenda.now() < at + SUSPENSION
        })
    }

    fn lacks_link(&self, a: HostId, b: HostId) -> bool {
        !self.network.is_linked(a, b) && self.can_link(a, b)
    }

    pub(super) fn link(&mut self, a: HostId, b: HostId) {
        if !self.lacks_link(a, b) {
            return;
        }
        for ((host, remote), replaced) in [(a, b), (b, a)].into_iter().zip(self.network.link(a, b))
        {
            let peer = self.hosts[remote].id;
            if replaced {
                self.tell(host, |validator| validator.disconnected(peer));
            }
            self.tell(host, |validator| validator.connected(peer));
        }
    }

    /// Whether `n - f` running validators can reach each other, if only through others.
    fn has_quorum(&self) -> bool {
        let mut left: Vec<_> =
            (0..self.hosts.len()).filter(|&at| self.hosts[at].is_running()).collect();
        while let Some(first) = left.pop() {
            let (mut frontier, mut reached) = (vec![first], ValidatorSet::default());
            while let Some(host) = frontier.pop() {
                reached.insert(self.hosts[host].id);
                frontier.extend(left.extract_if(.., |other| self.can_link(host, *other)));
            }
            if reached.len() >= self.plan.founders() - tolerated(self.plan.founders()) {
                return true;
            }
        }
        false
    }
}
