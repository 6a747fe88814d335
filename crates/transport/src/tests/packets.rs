//! What the mesh does about UDP: its losses, its strangers, its silence, and the one uplink.

use std::net::UdpSocket;

use super::super::session::PACKET_BYTES;
use super::*;

#[test]
fn a_fifth_of_the_packets_may_be_lost_and_no_message_is() {
    let lossy = Emulation { loss_percent: Some(20.0), ..Emulation::default() };
    let mut network = Network::linked(2, &lossy);
    let messages: Vec<Bytes> = (0..20).map(|fill| vec![fill; 5000].into()).collect();
    for message in &messages {
        network.send(A, B, message.clone(), Lane::Control);
    }
    network.until(|seen| seen[1].len() == messages.len());
    assert!(network.seen[1].drain(..).eq(messages.into_iter().map(|it| Event::Message(A, it))));
    assert!(network.mesh(A).traffic().lost_bytes > 0);
}

#[test]
fn large_messages_cross_a_path_that_drops_full_packets() {
    let narrow = Emulation { max_packet_bytes: Some(1232), ..Emulation::default() };
    let mut network = Network::linked(2, &narrow);
    let message = Bytes::from_iter((0..500_000).map(|at| (at % 251) as u8));
    network.send(A, B, message.clone(), Lane::Parcel);
    network.expect(B, &Event::Message(A, message));
    assert_eq!(network.mesh(A).traffic().links_lost, 0);
}

#[test]
fn a_critical_vertex_leaves_three_times_and_another_once() {
    for (urgency, writes) in [(Urgency::Critical, 3), (Urgency::Now, 1)] {
        let mut network = Network::linked(2, &Emulation::default());
        let (sender, now) = (network.mesh(A), Instant::now());
        sender.flush(now);
        let before = sender.traffic().writes;
        sender.broadcast(&"vertex".into(), Lane::Round, urgency, now);
        (0..20).for_each(|ms| sender.flush(now + Duration::from_millis(ms)));
        assert_eq!(sender.traffic().writes - before, writes);
    }
}

#[test]
fn there_is_no_link_through_a_firewall_that_passes_only_tcp() {
    let mut network = Network::down(2);
    let no_udp = Emulation { loss_percent: Some(100.0), ..Emulation::default() };
    network.start_as(A, &network.genesis.clone(), &key(A.0), &no_udp);
    network.start(B);
    while network.mesh(B).linked.is_empty() {
        network.turn();
    }
    network.run_for(Duration::from_millis(500));
    assert_eq!(network.seen, [[], []]);
}

#[test]
fn a_killed_peer_is_noticed_without_any_timer() {
    let mut network = Network::linked(2, &Emulation::default());
    network.mesh(A).next_tending += 2 * PATIENCE;
    network.meshes[1] = None;
    network.expect(A, &Event::Disconnected(B));
}

#[test]
fn a_peer_that_talks_and_never_acknowledges_is_dropped() {
    let mut network = Network::linked(2, &Emulation::default());
    let mut deaf = network.meshes[1].take().unwrap();
    network.send(A, B, "vertex", Lane::Round);
    network.until(|seen| {
        deaf.with_link(A, Instant::now(), |link, _| {
            link.session.ping();
            Ok(())
        });
        deaf.flush(Instant::now());
        seen[0].contains(&Event::Disconnected(B))
    });
}

#[test]
fn a_strangers_flood_displaces_no_packet_of_a_link() {
    let mut network = Network::linked(2, &Emulation::default());
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    // It has the head of a packet from A.
    let forged = [&(PACKET_BYTES as u16).to_le_bytes()[..], &[0; PACKET_BYTES - 2]].concat();
    for _ in 0..10_000 {
        stranger.send_to(&forged, network.address(B)).unwrap();
    }
    network.send(A, B, "vertex", Lane::Round);
    // From here on A does nothing, so only this one copy can arrive.
    let mut sender = network.meshes[0].take().unwrap();
    sender.flush(Instant::now());
    network.expect(B, &Event::Message(A, "vertex".into()));

    drop(sender);
    network.start(A);
    network.expect(B, &Event::Connected(A));
}

#[test]
fn a_parcel_leaves_at_the_uplinks_pace_and_a_vertex_passes_it() {
    let mut network = Network::linked(3, &Emulation::default());
    let (mut sender, now) = (network.meshes[0].take().unwrap(), Instant::now());
    sender.outlet.uplink = Uplink::new(8, now);
    let before = sender.traffic().sent_bytes;
    sender.broadcast(&vec![0; 64_000].into(), Lane::Parcel, Urgency::Now, now);
    for ms in 0..=50 {
        sender.flush(now + Duration::from_millis(ms));
    }
    let sent_bytes = sender.traffic().sent_bytes - before;
    assert!((40_000..55_000).contains(&sent_bytes), "{sent_bytes} in 50 ms at 1 MB a second");

    sender.broadcast(&"vertex".into(), Lane::Round, Urgency::Now, now);
    sender.flush(now + Duration::from_millis(50));
    network.expect(B, &Event::Message(A, "vertex".into()));
    network.expect(C, &Event::Message(A, "vertex".into()));
}

#[test]
fn a_parcel_goes_to_the_nearest_peer_first() {
    let folder = tempfile::tempdir().unwrap();
    let table = folder.path().join("round-trips.csv");
    std::fs::write(&table, "ms,a,b,c\na,0,1000,0\nb,1000,0,0\nc,0,0,0\n").unwrap();
    let mut network = Network::linked(3, &imitating(table.to_str().unwrap()));
    network.mesh(A).broadcast(&"request".into(), Lane::Control, Urgency::Now, Instant::now());
    while network.mesh(A).queued_bytes(B) + network.mesh(A).queued_bytes(C) > 0 {
        network.turn();
    }
    let (sender, now) = (network.mesh(A), Instant::now());
    sender.broadcast(&"parcel".into(), Lane::Parcel, Urgency::Now, now);
    assert_eq!(sender.outlet.uplink.next_turn(now), Some(C));
}

/// Otherwise a lying peer could forge its first packet's source, and have us flood that address.
#[test]
fn nothing_is_sent_to_a_host_that_did_not_make_the_handshake() {
    let mut network = Network::down(2);
    let no_udp = Emulation { loss_percent: Some(100.0), ..Emulation::default() };
    network.start_as(A, &network.genesis.clone(), &key(A.0), &no_udp);
    network.start(B);
    while network.mesh(A).linked.is_empty() || network.mesh(B).linked.is_empty() {
        network.turn();
    }
    // The last is from another port of the handshake's host, as it would be behind a NAT.
    for (source, is_answered) in [("127.0.0.2:0", false), ("127.0.0.1:0", true)] {
        let session = &mut network.mesh(A).peers[B.index()].link.as_mut().unwrap().session;
        let mut packet = Vec::new();
        session.ping();
        assert!(session.write_express(&mut packet, Instant::now()));
        let socket = UdpSocket::bind(source).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket.send_to(&packet, network.address(B)).unwrap();
        if is_answered {
            network.until(|_| socket.recv(&mut packet).is_ok());
        } else {
            network.run_for(Duration::from_millis(300));
            assert!(socket.recv(&mut packet).is_err(), "{source} was sent a packet");
        }
        assert_eq!(network.seen[B.index()].contains(&Event::Connected(A)), is_answered);
    }
}
