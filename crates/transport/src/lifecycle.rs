//! How the mesh makes links, and ends them. A peer has at most one, and its newest wins.

use std::net::SocketAddr;
use std::time::Instant;

use mio::{Interest, Token};
use tidewater_types::{Chain, Roster, Urgency, ValidatorEntry, ValidatorId, ValidatorSet};

use super::dialler::Dialler;
use super::handshakes::Authenticated;
use super::link::Link;
use super::session::{Head, Session};
use super::{Event, LIFELINES, LinkError, Mesh, Peer, TEND_INTERVAL, tls};

/// A new link is charged to its peer's budget, so that reconnecting is no way to flood.
const LINK_COST_BYTES: usize = 2 << 20;

impl Mesh {
    /// Makes a link of a finished handshake.
    pub(super) fn admit(&mut self, handshake: Authenticated, now: Instant) {
        let Authenticated { peer, dialled, mut socket, session, began } = handshake;
        let Ok((sealing, opening)) = tls::packet_keys(&session, dialled) else { return };
        let budget = &mut self.peers[peer.index()].budget;
        let lifeline = Token(LIFELINES.0 + peer.index());
        if !(dialled || peer < self.me)
            || !budget.allows(now)
            || self.cut_off.contains(peer)
            || self.poll.registry().reregister(&mut socket, lifeline, Interest::READABLE).is_err()
        {
            return;
        }
        budget.spend(LINK_COST_BYTES, now);
        self.with_link(peer, now, |_, _| Err(LinkError::Replaced));

        let session = Session::new(self.me, self.committee.size(), sealing, opening, now);
        let Peer { link, failures, .. } = &mut self.peers[peer.index()];
        *link = Some(Box::new(Link::new(peer, session, socket, *failures, now)));
        self.linked.insert(peer);
        let silence = self.timers.link_silence.max(3 * now.saturating_duration_since(began));
        self.with_link(peer, now, |link, _| link.probe_lifeline(silence));
        if dialled {
            self.open_socket(peer, None, now);
        }
    }

    fn open_socket(&mut self, peer: ValidatorId, remote: Option<SocketAddr>, now: Instant) {
        if let Some(link) = &mut self.peers[peer.index()].link {
            let opened = link.open_socket(remote, self.poll.registry(), &mut self.outlet);
            self.with_link(peer, now, |_, _| opened);
        }
    }

    /// Gives a socket to each link whose first packet has come.
    ///
    /// A datagram's source can be forged, even by a peer that holds the link's keys, and whatever we
    /// then sent would flood a third party. The TCP handshake has shown that the peer receives at
    /// its IP address, so a packet from any other is ignored.
    pub(super) fn accept_first_packets(&mut self, now: Instant) {
        while let Some((len, source)) = self.udp_listener.receive(&mut self.scratch, now) {
            let packet = &mut self.scratch[..len];
            let Some(peer) = Head::of(packet).map(|head| head.sender) else { continue };
            if let Some(Peer { link: Some(link), .. }) = self.peers.get_mut(peer.index())
                && self.outlet.sockets[peer.index()].is_none()
                && !self.cut_off.contains(peer)
                && link.is_peers_host(source)
            {
                let before = self.events.len();
                let mut deliver = |message| self.events.push(Event::Message(peer, message));
                let read = link.take(packet, now, &mut deliver);
                self.after_reading(peer, before, read.map(drop), now);
                if self.connected.contains(peer) {
                    self.open_socket(peer, Some(source), now);
                }
            }
        }
    }

    /// If this process has been stopped, its peers may have suspended their links to it.
    pub(super) fn notice_a_pause(&mut self, now: Instant) {
        if now > self.next_tending + self.timers.link_silence / 2 {
            for peer in self.connected.iter() {
                self.with_link(peer, now, |link, _| {
                    link.resume(now);
                    Ok(())
                });
            }
        }
    }

    /// Ends dead links, takes up what waits for a budget, and dials whoever is missing.
    pub(super) fn tend(&mut self, passed_over: ValidatorSet, now: Instant) {
        self.next_tending = now + TEND_INTERVAL;
        self.accept_first_packets(now);
        let timers = self.timers;
        // A link that was not read for want of a turn only seems silent.
        for peer in (self.linked - passed_over).iter() {
            self.with_link(peer, now, |link, outlet| link.tend(outlet, timers, now));
        }
        let is_suspended = |id: &_| self.link(*id).is_some_and(|it| it.session.is_suspended());
        let suspended: ValidatorSet = self.linked.iter().filter(is_suspended).collect();
        for peer in (suspended & self.connected).iter() {
            self.redial_soon(peer);
            self.announce_loss(peer, &LinkError::Silent);
        }
        self.pending.expire(now);
        self.pending.accept(&self.diallers, self.poll.registry(), now);

        let reached = (self.linked - suspended) | self.pending.awaited(now).collect();
        for (peer, dialler) in self.diallers.iter_mut().filter(|(peer, _)| !reached.contains(*peer))
        {
            dialler.look_up(timers.name_lookup, now);
            if *peer > self.me
                && let Some(address) = dialler.attempt(&timers, now)
                && !self.cut_off.contains(*peer)
                && let Err(error) = self.pending.dial(*peer, address, self.poll.registry(), now)
            {
                tracing::debug!(%peer, %address, %error, "could not dial");
            }
        }
    }

    /// From now on keeps links to those on `roster`, and to no others.
    pub fn set_roster(&mut self, roster: &Roster, now: Instant) {
        self.broadcast_enclosed(Urgency::Now, now);
        self.pending.tls.set_roster(roster);
        for (peer, old) in std::mem::replace(&mut self.roster, roster.clone()).entries {
            if roster.entries.get(&peer) != Some(&old) {
                self.diallers.retain(|(dialled, _)| *dialled != peer);
                self.with_link(peer, now, |_, _| Err(LinkError::Replaced));
            }
        }
        for (peer, entry) in roster.entries.iter().filter(|(peer, _)| **peer != self.me) {
            if self.diallers.iter().all(|(dialled, _)| dialled != peer) {
                self.diallers.push((*peer, Dialler::new(&entry.address, now)));
            }
        }
    }

    /// From now on, dials the addresses in `chain`. A link that is up is left alone, and a false
    /// address can do no more than keep one down, since a peer is known by its key.
    pub fn readdress(&mut self, chain: &Chain, now: Instant) {
        for (peer, dialler) in &mut self.diallers {
            let founder = chain.genesis().validators.get(peer.index());
            if let Some(ValidatorEntry { key, address, .. }) = founder
                && *key == self.roster.entries[peer].key
                && dialler.rename(address, now)
            {
                tracing::info!(%peer, address, "a peer has moved");
            }
        }
    }

    pub(super) fn disconnect(&mut self, peer: ValidatorId, error: &LinkError) {
        let link = self.peers[peer.index()].link.take();
        self.peers[peer.index()].failures = link.as_ref().map_or(0, |link| link.failures_after());
        if link.is_some_and(|link| link.opened.elapsed() > self.timers.link_silence) {
            self.redial_soon(peer);
        }
        self.outlet.sockets[peer.index()] = None;
        self.due[peer.index()] = None;
        for set in [&mut self.linked, &mut self.unread, &mut self.closing] {
            set.remove(peer);
        }
        self.announce_loss(peer, error);
    }

    fn redial_soon(&mut self, peer: ValidatorId) {
        if let Some((_, dialler)) = self.diallers.iter_mut().find(|(each, _)| *each == peer) {
            dialler.reset();
        }
    }

    fn announce_loss(&mut self, peer: ValidatorId, error: &LinkError) {
        if self.connected.contains(peer) {
            self.connected.remove(peer);
            self.outlet.traffic[peer.index()].links_lost += 1;
            self.events.push(Event::Disconnected(peer));
        }
        match error {
            LinkError::NoPackets => tracing::warn!(%peer, %error, "could not link"),
            _ => tracing::debug!(%peer, %error, "disconnected"),
        }
    }
}
