//! Plays the operator of a validator whose start no timer ends.
//!
//! Every honest validator comes back by the calm, so nobody gives up on those, and a start that
//! waits for them in vain breaks the demand for progress. A liar may stay silent for ever, and a
//! lost disk never comes back.

use std::time::Duration;

use tidewater_validator::{LONG_OUTAGE, Number, Phase};

use super::World;
use crate::network::HostId;
use crate::tally::Count;

impl World<'_> {
    /// Sends the signal as soon as a liar is among the awaited, which is the worst case for safety.
    /// It also excuses the current disks beside too many images, if a witness is to stop those.
    pub(super) fn play_operator(&mut self, host: HostId) {
        let traitors = &self.plan.traitors;
        let is_left_to_witness = self.plan.shows_witness && self.judge.has_too_many_images();
        let process = self.process(host);
        if process.queues.running_in == Some(process.chain.epoch()) {
            return;
        }
        let status = process.validator.status();
        if status.phase == Phase::Running {
            process.queues.running_in = Some(status.epoch);
        } else if status.awaits_operator
            && (is_left_to_witness
                || status.awaited_peers.iter().any(|peer| traitors.contains_key(&peer.0))
                || !status.awaited_peers.is_empty()
                    && status.awaited_peers.iter().all(|peer| self.has_forgotten(peer))
                    && self.seems_long_down(host))
        {
            self.process(host).validator.stop_waiting();
            self.tally.add(Count::OperatorsSignals, 1);
        }
    }

    /// Whether some clock puts over a minute between this disk's last vertex and its start. After a
    /// shorter outage, it must resume by itself beside a lost disk.
    fn seems_long_down(&self, host: HostId) -> bool {
        let machine = &self.hosts[host];
        let process = machine.process.as_ref().expect("it is starting");
        let since = machine.last_stamp.or(process.chain.base().map(|base| base.timestamp));
        let mut clocks = (0..self.hosts.len()).map(|any| self.clocks(any, process.started));
        since.is_some_and(|since| {
            clocks.any(|now| {
                Duration::from_millis(now.timestamp.since(since)) >= now.elapsed + LONG_OUTAGE
            })
        })
    }

    fn has_forgotten(&self, validator: Number) -> bool {
        let hosts = self.hosts.iter().filter(|host| host.id == validator.0);
        let mut processes = hosts.filter_map(|host| host.process.as_ref());
        processes.any(|process| process.validator.status().phase == Phase::Forgotten)
    }
}
