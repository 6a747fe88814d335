//! The links between hosts.
//!
//! In fair weather a link is what the node's transport gives: in order, and lossless until it dies.
//! Each end learns of its death in its own time. A storm is worse than that transport can be.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, RngExt};
use tidewater_types::ValidatorId;

use super::agenda::{Agenda, Event};

/// One machine. There is one for each validator, and a second for each twin.
pub(super) type HostId = usize;
/// One connection, from its handshake to its death.
pub(super) type Session = u64;

/// One end of a link, as its host sees it.
#[derive(Clone, Copy)]
struct End {
    remote: HostId,
    session: Session,
    alive: bool,
    last_arrival: Duration,
}

/// What is wrong with one host's traffic.
#[derive(Clone, Copy, Default)]
pub(super) struct Weather {
    /// The chance of loss, and the most jitter.
    pub storm: Option<(f64, Duration)>,
    pub deaf: bool,
    pub hoards_until: Duration,
}

struct Site {
    id: ValidatorId,
    /// Where it is, in a square whose diagonal is the greatest delay.
    place: (f64, f64),
    /// By peer.
    ends: Vec<Option<End>>,
    weather: Weather,
}

pub(super) struct Network {
    sites: Vec<Site>,
    max_delay: Duration,
    sessions: Session,
}

impl Network {
    pub(super) fn new(ids: &[ValidatorId], max_delay: Duration, rng: &mut impl Rng) -> Self {
        let site = |&id| Site {
            id,
            place: rng.random(),
            ends: vec![None; ids.len()],
            weather: Weather::default(),
        };
        Self { sites: ids.iter().map(site).collect(), max_delay, sessions: 0 }
    }

    pub(super) fn weather(&mut self, host: HostId) -> &mut Weather {
        &mut self.sites[host].weather
    }

    pub(super) fn is_linked(&self, a: HostId, b: HostId) -> bool {
        self.sites[a].ends[self.sites[b].id.index()].is_some_and(|end| end.alive && end.remote == b)
    }

    /// Links two hosts, and says for each whether that replaces a link that it thought was up.
    pub(super) fn link(&mut self, a: HostId, b: HostId) -> [bool; 2] {
        self.sessions += 1;
        [(a, b), (b, a)].map(|(host, remote)| {
            let end =
                End { remote, session: self.sessions, alive: true, last_arrival: Duration::ZERO };
            let peer = self.sites[remote].id;
            self.sites[host].ends[peer.index()].replace(end).is_some()
        })
    }

    /// Kills a link. What is already on its way arrives, until the receiver notices.
    pub(super) fn sever(&mut self, a: HostId, b: HostId, agenda: &mut Agenda, rng: &mut impl Rng) {
        for (host, remote) in [(a, b), (b, a)] {
            let (peer, delay) = (self.sites[remote].id, self.delay(host, remote));
            let Some(end) = &mut self.sites[host].ends[peer.index()] else { continue };
            end.alive = false;
            let unnoticed = if rng.random_ratio(1, 4) { rng.random_range(0..3000) } else { 0 };
            let hangup = Event::Hangup { host, peer, session: end.session };
            agenda.after(
                delay.mul_f64(rng.random_range(0.5..2.0)) + Duration::from_millis(unnoticed),
                hangup,
            );
        }
    }

    /// Closes a host's end of a session, and says whether that was still open.
    pub(super) fn hang_up(&mut self, host: HostId, peer: ValidatorId, session: Session) -> bool {
        self.sites[host].ends[peer.index()].take_if(|end| end.session == session).is_some()
    }

    /// Drops all the ends of a host that has stopped, once its links are severed.
    pub(super) fn forget(&mut self, host: HostId) {
        self.sites[host].ends.fill(None);
    }

    pub(super) fn accepts(&self, host: HostId, peer: ValidatorId, session: Session) -> bool {
        let site = &self.sites[host];
        !site.weather.deaf && site.ends[peer.index()].is_some_and(|end| end.session == session)
    }

    pub(super) fn send(
        &mut self,
        host: HostId,
        peer: ValidatorId,
        message: Bytes,
        agenda: &mut Agenda,
        rng: &mut impl Rng,
    ) {
        let Some(mut end) = self.sites[host].ends[peer.index()].filter(|end| end.alive) else {
            return;
        };
        let delay = self.delay(host, end.remote).mul_f64(rng.random_range(1.0..1.2));
        let site = &mut self.sites[host];
        let mut arrival = agenda.now().max(site.weather.hoards_until) + delay;
        match site.weather.storm {
            Some((loss, _)) if rng.random_bool(loss) => return,
            Some((_, jitter)) => arrival += jitter.mul_f64(rng.random::<f64>().powi(3)),
            None => {
                arrival = arrival.max(end.last_arrival);
                end.last_arrival = arrival;
                site.ends[peer.index()] = Some(end);
            }
        }
        agenda.at(
            arrival,
            Event::Arrival { to: end.remote, from: site.id, session: end.session, message },
        );
    }

    fn delay(&self, a: HostId, b: HostId) -> Duration {
        let ((ax, ay), (bx, by)) = (self.sites[a].place, self.sites[b].place);
        let squared = (ax - bx) * (ax - bx) + (ay - by) * (ay - by);
        self.max_delay.mul_f64((squared / 2.0).sqrt())
    }
}
