//! The model of connections between hosts: which are up, and what is in flight on them.
//!
//! In fair weather a link is what the node's transport gives. Nothing is lost until it dies, the
//! round lane delivers in any order and perhaps twice, and each other lane keeps its own order.
//! Each end learns of its death in its own time. A storm is worse than that transport can be.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, RngExt};
use tidewater_node::DelayProfile;
use tidewater_types::{ValidatorId, ValidatorSet};
use tidewater_validator::{Lane, Message, Urgency};

use super::agenda::{Agenda, Appointment, Event};
use super::path::{Links, Map, SlowStart, Uplink};

/// One machine. There is one for each validator, and a second for each twin.
pub(super) type HostId = usize;
/// One connection, from its handshake to its death.
pub(super) type Session = u64;

/// The transport gives a link up when it has heard nothing on it for this long.
pub(super) const SILENCE: Duration = Duration::from_secs(4);
/// For this much longer, one packet brings the link back.
pub(super) const SUSPENSION: Duration = Duration::from_secs(60);

/// One end of a link, as its host sees it.
#[derive(Clone, Copy)]
struct End {
    remote: HostId,
    session: Session,
    alive: bool,
    /// For each lane that keeps order.
    last_arrivals: [Duration; 3],
    slow_start: SlowStart,
}

/// A message on its way out.
#[derive(Clone)]
pub(super) struct Letter {
    pub message: Bytes,
    pub lane: Lane,
    pub urgency: Urgency,
}

impl Letter {
    pub(super) fn new(message: Bytes, urgency: Urgency) -> Self {
        Self { lane: Message::lane(&message), message, urgency }
    }
}

/// What is wrong with one host's traffic.
#[derive(Clone, Copy, Default)]
pub(super) struct Weather {
    /// The chance of loss, and the most jitter.
    pub storm: Option<(f64, Duration)>,
    pub deaf: bool,
    pub hoards_until: Duration,
    /// What is sent to it or by it waits until then, if the link lasts.
    pub dark_until: Duration,
}

/// A parcel that waits for its sender's uplink, and so can still be withdrawn.
struct Queued {
    letter: Letter,
    wire_bytes: usize,
    peer: ValidatorId,
    /// Its link, as it was before.
    end: End,
    begins: Duration,
    arrival: Appointment,
}

struct Site {
    id: ValidatorId,
    /// To each host.
    delays: Vec<Duration>,
    nearest_first: Rc<[ValidatorId]>,
    /// By peer.
    ends: Vec<Option<End>>,
    uplink: Uplink,
    queued: VecDeque<Queued>,
    weather: Weather,
}

pub(super) struct Network {
    sites: Vec<Site>,
    links: Links,
    sessions: Session,
}

impl Network {
    pub(super) fn new(ids: &[ValidatorId], links: Links, rng: &mut impl Rng) -> Self {
        let places: Vec<(f64, f64)> = ids.iter().map(|_| rng.random()).collect();
        let world = DelayProfile::world();
        let delay = |a: HostId, b: HostId| match links.map {
            Map::World => world.one_way(ids[a].index(), ids[b].index()),
            Map::Square(diagonal) => {
                let (x, y) = (places[a].0 - places[b].0, places[a].1 - places[b].1);
                diagonal.mul_f64(((x * x + y * y) / 2.0).sqrt())
            }
        };
        let site = |(host, &id): (HostId, &ValidatorId)| {
            let mut peers = Vec::from_iter(ids.iter().copied().collect::<ValidatorSet>().iter());
            peers.sort_by_key(|peer| delay(host, peer.index()));
            Site {
                id,
                delays: (0..ids.len()).map(|other| delay(host, other)).collect(),
                nearest_first: peers.into(),
                ends: vec![None; ids.len()],
                uplink: Uplink::default(),
                queued: VecDeque::new(),
                weather: Weather::default(),
            }
        };
        Self { sites: ids.iter().enumerate().map(site).collect(), links, sessions: 0 }
    }

    /// How far a venue is from each of the first `size` hosts.
    pub(super) fn delays_from_venue(&self, venue: usize, size: usize) -> Vec<Duration> {
        match self.links.map {
            Map::Square(_) => self.sites[venue % size].delays[..size].to_vec(),
            Map::World => {
                let world = DelayProfile::world();
                (0..size).map(|host| world.one_way(venue, host)).collect()
            }
        }
    }

    /// The order in which a host sends a broadcast.
    pub(super) fn nearest_first(&self, host: HostId) -> Rc<[ValidatorId]> {
        self.sites[host].nearest_first.clone()
    }

    pub(super) fn weather(&mut self, host: HostId) -> &mut Weather {
        &mut self.sites[host].weather
    }

    /// When a host can next be reached. That is in the past unless it is dark.
    pub(super) fn dark_until(&self, host: HostId) -> Duration {
        self.sites[host].weather.dark_until
    }

    pub(super) fn is_linked(&self, a: HostId, b: HostId) -> bool {
        self.sites[a].ends[self.sites[b].id.index()].is_some_and(|end| end.alive && end.remote == b)
    }

    /// One way.
    pub(super) fn delay(&self, a: HostId, b: HostId) -> Duration {
        self.sites[a].delays[b]
    }

    /// Links two hosts, and says for each whether that replaces a link that it thought was up.
    pub(super) fn link(&mut self, a: HostId, b: HostId) -> [bool; 2] {
        self.sessions += 1;
        [(a, b), (b, a)].map(|(host, remote)| {
            let (session, last_arrivals) = (self.sessions, Default::default());
            let slow_start = SlowStart::NEW;
            let end = End { remote, session, alive: true, last_arrivals, slow_start };
            let peer = self.sites[remote].id;
            self.sites[host].ends[peer.index()].replace(end).is_some()
        })
    }

    /// Kills a link. What is already on its way arrives, until the receiver notices.
    pub(super) fn sever(&mut self, a: HostId, b: HostId, agenda: &mut Agenda, rng: &mut impl Rng) {
        let is_dark = self.dark_until(a).max(self.dark_until(b)) > agenda.now();
        for (host, remote) in [(a, b), (b, a)] {
            let (peer, delay) = (self.sites[remote].id, self.sites[host].delays[remote]);
            let Some(end) = &mut self.sites[host].ends[peer.index()] else { continue };
            end.alive = false;
            let unnoticed = if rng.random_ratio(1, 4) { rng.random_range(0..3000) } else { 0 };
            let unnoticed = if is_dark { SILENCE } else { Duration::from_millis(unnoticed) };
            let hangup = Event::Hangup { host, peer, session: end.session };
            agenda.after(delay.mul_f64(rng.random_range(0.5..2.0)) + unnoticed, hangup);
        }
    }

    /// Closes a host's end of a session, and says whether that was still open.
    pub(super) fn hang_up(&mut self, host: HostId, peer: ValidatorId, session: Session) -> bool {
        self.sites[host].ends[peer.index()].take_if(|end| end.session == session).is_some()
    }

    /// Drops all the ends of a host that has stopped, once its links are severed.
    pub(super) fn forget(&mut self, host: HostId) {
        self.sites[host].ends.fill(None);
        self.sites[host].uplink = Uplink::default();
        self.sites[host].queued.clear();
    }

    pub(super) fn accepts(&self, host: HostId, peer: ValidatorId, session: Session) -> bool {
        let site = &self.sites[host];
        !site.weather.deaf && site.ends[peer.index()].is_some_and(|end| end.session == session)
    }

    /// Returns how many bytes that puts on the wire, or `None` if there is no link.
    pub(super) fn send(
        &mut self,
        (host, peer): (HostId, ValidatorId),
        Letter { message, lane, urgency }: Letter,
        agenda: &mut Agenda,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let remote = self.sites[host].ends[peer.index()]?.remote;
        let dark_until = self.dark_until(host).max(self.dark_until(remote));
        let (Site { id, delays, ends, uplink, queued, weather, .. }, links) =
            (&mut self.sites[host], &self.links);
        let end = ends[peer.index()].as_mut().filter(|end| end.alive)?;
        let packets = links.packets(message.len(), urgency);
        let (before, begins) = (*end, uplink.free_at(lane, agenda.now()));
        let left = uplink.queue(lane, packets.wire_bytes, links.uplink_mbit, agenda.now());
        let way = match links.map {
            Map::Square(_) => delays[end.remote].mul_f64(rng.random_range(1.0..1.2)),
            Map::World => delays[end.remote],
        };
        let jitter = Duration::from_nanos(rng.random_range(0..=links.jitter.as_nanos() as u64));
        let mut arrival = left.max(weather.hoards_until).max(dark_until) + way + jitter;
        arrival += links.setback(packets, way, rng);
        if links.start_cold {
            arrival += 2 * way * end.slow_start.round_trips(message.len());
        }

        let (to, from, session) = (end.remote, *id, end.session);
        let [control, parcels, history] = &mut end.last_arrivals;
        let behind = |last: &mut Duration| {
            *last = arrival.max(*last);
            *last
        };
        let arrival = match (weather.storm, lane) {
            (Some((loss, _)), _) if rng.random_bool(loss) => return Some(packets.wire_bytes),
            (Some((_, jitter)), _) => arrival + jitter.mul_f64(rng.random::<f64>().powi(3)),
            (None, Lane::Control) => behind(control),
            (None, Lane::Parcel) => behind(parcels),
            (None, Lane::History) => behind(history),
            (None, Lane::Round) => arrival,
        };
        if lane == Lane::Round && links.repeats > 0.0 && rng.random_bool(links.repeats) {
            let again = arrival + Links::timeout(way).mul_f64(rng.random());
            agenda.at(again, Event::Arrival { to, from, session, message: message.clone() });
        }
        let letter = Letter { message: message.clone(), lane, urgency };
        let arrival = agenda.book(arrival, Event::Arrival { to, from, session, message });
        while queued.pop_front_if(|it| it.begins <= agenda.now()).is_some() {}
        if lane == Lane::Parcel && begins > agenda.now() {
            let wire_bytes = packets.wire_bytes;
            queued.push_back(Queued { letter, wire_bytes, peer, end: before, begins, arrival });
        }
        Some(packets.wire_bytes)
    }

    /// Drops the `stale` parcels that a host has not begun to send, as the transport does. Those
    /// behind them move up.
    pub(super) fn withdraw(
        &mut self,
        host: HostId,
        stale: impl Fn(&Bytes) -> bool,
        agenda: &mut Agenda,
        rng: &mut impl Rng,
    ) {
        let Site { ends, uplink, queued, .. } = &mut self.sites[host];
        queued.retain(|it| it.begins > agenda.now());
        let Some(first) = queued.iter().position(|it| stale(&it.letter.message)) else { return };
        let mut kept = Vec::new();
        for it in queued.split_off(first).into_iter().rev() {
            agenda.cancel(it.arrival);
            uplink.unqueue(Lane::Parcel, it.wire_bytes, self.links.uplink_mbit);
            let end = ends[it.peer.index()].as_mut().filter(|end| end.session == it.end.session);
            let Some(End { last_arrivals: [_, parcels, _], .. }) = end else { continue };
            [_, *parcels, _] = it.end.last_arrivals;
            kept.extend((!stale(&it.letter.message)).then_some((it.peer, it.letter)));
        }
        for (peer, letter) in kept.into_iter().rev() {
            self.send((host, peer), letter, agenda, rng);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_withdrawn_parcel_never_arrives_unless_it_had_begun_and_the_next_moves_up() {
        let links = Links { uplink_mbit: 8, loss: 0.0, ..Links::INTERNET };
        let (agenda, rng) = (&mut Agenda::default(), &mut ChaCha8Rng::seed_from_u64(0));
        let mut network = Network::new(&[0, 1].map(ValidatorId), links, rng);
        network.link(0, 1);
        for name in 0..4 {
            let message = vec![name; 1_000_000].into();
            let letter = Letter { message, lane: Lane::Parcel, urgency: Urgency::Now };
            network.send((0, ValidatorId(1)), letter, agenda, rng);
        }
        network.withdraw(0, |message| message[0] < 3, agenda, rng);
        let mut arrivals = Vec::new();
        while let Some(Event::Arrival { message, .. }) = agenda.advance(Duration::from_secs(9)) {
            arrivals.push((message[0], agenda.now().as_secs()));
        }
        assert_eq!(arrivals, [(0, 1), (3, 2)]);
    }
}
