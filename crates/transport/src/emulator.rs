//! The network that a test chain's transport imitates, between each session and its socket.
//!
//! It acts on sealed packets, so loss recovery and congestion control meet it as they would the
//! real thing. `docs/reference/lab.md` says what it leaves out.

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use bytes::{Buf, BytesMut};
use tidewater_settings::{DelayProfile, Emulation, FileError, Partitions};
use tidewater_types::{Committee, Timestamp, ValidatorId, ValidatorSet};

use super::pipe::Pipe;
use super::session::stride;

const REREAD_MS: u64 = 100;
/// The uplink drops what would wait longer than this.
const UPLINK_QUEUE: Duration = Duration::from_millis(100);
/// Bursts that leave the uplink this close together need not each have a wake-up.
const LEAST_SLACK: Duration = Duration::from_micros(500);

/// An imitation of the network, as one validator sees it.
pub struct Emulator {
    /// False if it leaves the network as it is.
    pub(super) imitates: bool,
    profile: DelayProfile,
    max_packet_bytes: usize,
    is_in_the_way: bool,
    uplink: Option<Pipe>,
    /// By the region that they go to.
    roads: Vec<Road>,
    /// How long past its time a burst may wait for the thread to be awake anyway. This is three
    /// quarters of the jitter: wake-ups are a quarter of the CPU that the links take.
    slack: Duration,
    /// The rest of the jitter, and the moment of the flush for which it was drawn.
    drawn: (Duration, Instant),
    path: Option<PathBuf>,
    modified: Option<SystemTime>,
    timetable: Partitions,
    next_look: Instant,
}

/// The bursts that are on their way to one region. None overtakes another.
#[derive(Default)]
struct Road {
    /// When each arrives, at whom, and its length.
    bursts: VecDeque<(Instant, ValidatorId, usize)>,
    bytes: BytesMut,
}

impl Emulator {
    /// Reads the profile. With the default settings, nothing is imitated.
    pub fn new(settings: &Emulation) -> Result<Self, FileError> {
        let (profile, now) = (settings.profile()?, Instant::now());
        Ok(Self {
            imitates: !settings.is_off(),
            uplink: profile.uplink_mbit.map(|mbit| Pipe::new(mbit, now)),
            roads: (0..profile.regions()).map(|_| Road::default()).collect(),
            slack: (profile.jitter * 3 / 4)
                .max(profile.uplink_mbit.map_or(Duration::ZERO, |_| LEAST_SLACK)),
            drawn: (Duration::ZERO, now),
            is_in_the_way: profile != DelayProfile::none() || settings.max_packet_bytes.is_some(),
            max_packet_bytes: settings.max_packet_bytes.unwrap_or(usize::MAX),
            profile,
            path: settings.partitions.clone(),
            modified: None,
            timetable: Partitions::default(),
            next_look: now,
        })
    }

    /// Whether packets must go through [`Emulator::carry`].
    pub(super) fn is_in_the_way(&self) -> bool {
        self.is_in_the_way
    }

    /// Takes a burst, loses some of its packets, and holds the rest.
    pub(super) fn carry(&mut self, from: ValidatorId, to: ValidatorId, burst: &[u8], now: Instant) {
        let road = &mut self.roads[to.index() % self.profile.regions()];
        let (before, mut left_at) = (road.bytes.len(), now);
        for packet in burst.chunks(stride(burst)) {
            if let Some(uplink) = &mut self.uplink {
                if uplink.empty_at() > now + UPLINK_QUEUE {
                    break;
                }
                uplink.put(packet, now);
                left_at = uplink.empty_at();
            }
            if packet.len() <= self.max_packet_bytes
                && !rand::random_bool(self.profile.loss_percent / 100.0)
            {
                road.bytes.extend_from_slice(packet);
            }
        }
        if self.drawn.1 != now {
            self.drawn = ((self.profile.jitter / 4).mul_f64(rand::random()), now);
        }
        if let len @ 1.. = road.bytes.len() - before {
            let due = left_at + self.profile.one_way(from.index(), to.index()) + self.drawn.0;
            road.bursts.push_back((due, to, len));
        }
    }

    /// By when to call [`Emulator::release`].
    pub(super) fn due(&self) -> Option<Instant> {
        let firsts = self.roads.iter().filter_map(|road| road.bursts.front());
        firsts.map(|(due, ..)| *due + self.slack).min()
    }

    /// Hands over every burst whose time has come.
    pub(super) fn release(&mut self, now: Instant, mut send: impl FnMut(ValidatorId, &[u8])) {
        for Road { bursts, bytes } in &mut self.roads {
            while let Some((_, to, len)) = bursts.pop_front_if(|(due, ..)| *due <= now) {
                send(to, &bytes[..len]);
                bytes.advance(len);
            }
        }
    }

    /// Those whom `me` cannot reach, or `None` if that cannot have changed since the last call.
    pub(super) fn cut_off(
        &mut self,
        me: ValidatorId,
        committee: Committee,
        now: Instant,
    ) -> Option<ValidatorSet> {
        let path = self.path.as_ref().filter(|_| now >= self.next_look)?;
        let modified = fs::metadata(path).and_then(|file| file.modified()).ok();
        if modified != self.modified {
            self.modified = modified;
            match Partitions::load(path) {
                Ok(timetable) => self.timetable = timetable,
                Err(error) => tracing::warn!(%error, "keeping the earlier partitions"),
            }
        }
        let wall = Timestamp::from(SystemTime::now());
        let change_ms = self.timetable.next_change(wall).map_or(u64::MAX, |at| at.since(wall));
        self.next_look = now + Duration::from_millis(change_ms.min(REREAD_MS));
        Some(committee.members().filter(|&peer| self.timetable.separate(me, peer, wall)).collect())
    }
}
