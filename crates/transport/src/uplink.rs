//! A pacer for bulk data, which shares the validator's uplink among its links by round robin.
//!
//! A parcel for 149 peers is 10 MB, and a vertex that followed it into the network card would wait
//! 80 ms at 1 Gbit/s. So bulk waits here, where a vertex can pass it, and is let out only as fast as
//! the uplink carries it. Links take equal turns, in the order in which they asked.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_types::{ValidatorId, ValidatorSet};

use super::pipe::Pipe;
use super::socket::MAX_BURST_PACKETS;

/// How much may queue in the uplink itself. Less would leave it idle while the thread is busy.
const QUEUE: Duration = Duration::from_millis(6);
/// A thread that is short of CPU wakes late, so the queue grows by the time that the uplink then
/// stood idle, up to this. Vertices wait behind it about as long as they wait for that thread.
const LONGEST_QUEUE: Duration = Duration::from_millis(48);
const LONGEST_TURN: Duration = Duration::from_millis(3);
/// The rest is for the API, and lets a queue drain.
const SHARE_PERCENT: u64 = 90;

pub(super) struct Uplink {
    pipe: Pipe,
    /// How much may queue in the uplink now.
    queue: Duration,
    /// When links last had to be left waiting, unless they have been served since.
    was_full_at: Option<Instant>,
    turns: VecDeque<ValidatorId>,
    waiting: ValidatorSet,
}

impl Uplink {
    pub fn new(mbit: u64, now: Instant) -> Self {
        let pipe = Pipe::new(mbit * SHARE_PERCENT / 100, now);
        Self {
            pipe,
            queue: QUEUE,
            was_full_at: None,
            turns: VecDeque::new(),
            waiting: ValidatorSet::default(),
        }
    }

    /// Counts packets of any lane that have left.
    pub fn charge(&mut self, burst: &[u8], now: Instant) {
        self.pipe.put(burst, now);
    }

    /// Gives a link a turn, unless it is waiting for one.
    pub fn enlist(&mut self, peer: ValidatorId) {
        if !self.waiting.contains(peer) {
            self.waiting.insert(peer);
            self.turns.push_back(peer);
        }
    }

    pub fn packets_in_a_turn(&self) -> usize {
        self.pipe.packets_in(LONGEST_TURN).clamp(1, MAX_BURST_PACKETS)
    }

    /// Whose turn it is, if the uplink has capacity.
    pub fn next_turn(&mut self, now: Instant) -> Option<ValidatorId> {
        if self.was_full_at.take_if(|at| *at < now).is_some() {
            let idle = now.saturating_duration_since(self.pipe.empty_at());
            self.queue = (self.queue * 7 / 8 + idle).clamp(QUEUE, LONGEST_QUEUE);
        }
        if !self.turns.is_empty() && self.pipe.empty_at() >= now + self.queue {
            self.was_full_at = Some(now);
            return None;
        }
        let peer = self.turns.pop_front()?;
        self.waiting.remove(peer);
        Some(peer)
    }

    /// When half of the queue will have left, if any link is waiting.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        self.turns
            .front()
            .map(|_| now + (self.pipe.empty_at() - now).saturating_sub(self.queue / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MBIT: u64 = 1000;

    /// Sends for a second to a link that always has more, waking this often. Gives the Mbit sent.
    fn mbit_sent(uplink: &mut Uplink, now: &mut Instant, every_ms: u64) -> u64 {
        let (peer, mut packet) = (ValidatorId(1), vec![0; 1250]);
        packet[..2].copy_from_slice(&1250u16.to_le_bytes());
        let mut bytes = 0;
        for _ in 0..1000 / every_ms {
            uplink.enlist(peer);
            while uplink.next_turn(*now).is_some() {
                uplink.charge(&packet, *now);
                uplink.enlist(peer);
                bytes += packet.len() as u64;
            }
            *now += Duration::from_millis(every_ms);
        }
        bytes / 125_000
    }

    #[test]
    fn a_thread_that_wakes_late_still_fills_the_uplink_and_then_keeps_its_queue_short_again() {
        let mut now = Instant::now();
        let mut uplink = Uplink::new(MBIT, now);
        let [late, prompt] = [40, 2].map(|every_ms| mbit_sent(&mut uplink, &mut now, every_ms));
        assert!(3 * late >= 2 * prompt && prompt <= MBIT, "{late} against {prompt}");
        assert!(uplink.pipe.empty_at() <= now + QUEUE, "a vertex would wait");
    }
}
