//! Callers at addresses that the validator has not seen, beside floods.

use std::net::Ipv4Addr;

use tidewater_types::api::{Delegation, Identity};
use tidewater_types::{Timestamp, VenueId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;

use super::tests::{
    LOCAL, REMOTE, arrive, ask, call, flood, gets_in, identify_venue, roomy_server,
};
use super::*;
use crate::fixture::{chain, key};

const FOR_EVER: Timestamp = Timestamp(u64::MAX >> 20);

fn venue() -> Identity {
    Identity::venue(&chain("ours"), key(1)).unwrap()
}

fn reader(signer: u8, until: Timestamp) -> Identity {
    let leave =
        Delegation::sign(&chain("ours"), (VenueId(1), &key(signer)), key(7).public(), until);
    Identity::unplaced(key(7), Some(leave))
}

/// As it shakes hands when its key is in a device.
fn by_deputy(identity: &Identity) -> Identity {
    identity.by_deputy(&chain("ours"), key(8), FOR_EVER).unwrap()
}

fn pass(identity: &Identity, stamp: u64) -> Pass {
    Pass::new(&chain("ours"), identity, &key(9).public(), stamp).unwrap()
}

/// Each of its addresses calls once, as a new venue does, and they come faster than the line moves.
async fn endless_flood(server: &Arc<Server>, each_ms: usize) -> JoinSet<()> {
    let (mut flood, server) = (flood(server, 300, 1).await, server.clone());
    flood.spawn(async move {
        let mut callers = JoinSet::new();
        for (nth, address) in (0x0b00_0000..).map(Ipv4Addr::from_bits).enumerate() {
            let session = Session::new(server.clone(), Party::at(address.into()));
            callers.spawn(async move {
                tokio::select! {
                    _ = async { (session.spoke().await, session.evicted().await) } => {}
                    () = session.evicted() => {}
                }
            });
            if nth % each_ms == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        }
    });
    flood
}

#[tokio::test(start_paused = true)]
async fn a_venue_at_a_new_address_gets_in_beside_a_flood_that_never_repeats_one() {
    for each_ms in [1, 10] {
        let server = roomy_server();
        let _flood = endless_flood(&server, each_ms).await;
        for nth in 0..20 {
            let session = Session::new(server.clone(), Party::at([198, 51, 100, nth].into()));
            let dial = let_in(&session, Some(pass(&venue(), nth.into())));
            timeout(Duration::from_secs(3), dial).await.expect("it waited in line");
            assert!(timeout(Duration::from_millis(400), session.evicted()).await.is_err());
        }
    }
}

/// Such a program, as `curl` is, can do nothing before its handshake that a flood cannot.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue S5")]
async fn a_caller_with_no_pass_gets_in_at_a_new_address_beside_a_flood_that_never_repeats_one() {
    let server = roomy_server();
    let _flood = endless_flood(&server, 1).await;
    for nth in 0..20 {
        assert!(gets_in(&server, Ipv4Addr::new(198, 51, 100, nth)).await, "known issue S5");
    }
}

#[tokio::test]
async fn every_kind_of_key_shakes_hands_while_no_stranger_is_let_in() {
    let (server, reader) = (roomy_server(), reader(1, FOR_EVER));
    let _never_ends = server.arrivals.quota(Party::at(REMOTE.into())).turn().await;
    for (identity, name) in [
        (venue(), "\nvenue 1."),
        (by_deputy(&venue()), "\nvenue 1."),
        (by_deputy(&reader), "a reader of venue 1."),
        (reader, "a reader of venue 1."),
    ] {
        let (chain, socket) = (chain("ours"), call(&server, REMOTE).await);
        let dial = tidewater_client::tls::connect(&chain, ValidatorId(0), Some(&identity), socket);
        let socket = timeout(Duration::from_secs(60), dial).await.expect("it waited in line");
        assert!(ask(&mut socket.unwrap(), "").await.ends_with(name));
    }
}

#[tokio::test]
async fn a_pass_is_good_once_at_one_validator_and_only_from_a_members_key() {
    let server = roomy_server();
    let is_good = async |pass| server.holder_of(pass, Party::at(REMOTE.into())).await.is_some();
    let mut restamped = pass(&venue(), 1);
    restamped.stamp = 2;
    let for_another = Pass::new(&chain("ours"), &venue(), &key(10).public(), 3).unwrap();
    let unknown = Identity::unplaced(key(3), None);
    let bad = [by_deputy(&unknown), unknown, reader(0, FOR_EVER), reader(1, Timestamp(1))];
    for pass in bad.iter().map(|it| pass(it, 4)).chain([restamped, for_another]) {
        assert!(!is_good(pass).await);
    }
    // They may overtake each other, and none is good again once it is forgotten.
    let passes = Vec::from_iter((10..110).map(|stamp| pass(&venue(), stamp ^ 1)));
    for is_new in [true, false] {
        for pass in &passes {
            assert_eq!(is_good(pass.clone()).await, is_new);
        }
    }
}

#[tokio::test]
async fn a_hello_is_awaited_until_it_is_whole_or_its_caller_hangs_up() {
    let name = pass(&venue(), 5).to_protocols().remove(0);
    let length = name.len() as u8;
    let hello = [&[TLS_HANDSHAKE, 3, 1, 0, length + 1, length], &name[..]].concat();
    for (cut, is_finished) in [(1, true), (4, true), (40, true), (40, false)] {
        let listener = TcpListener::bind((LOCAL, 0)).await.unwrap();
        let mut ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut theirs = listener.accept().await.unwrap().0;
        ours.write_all(&hello[..cut]).await.unwrap();
        let rest = async {
            sleep(Duration::from_millis(20)).await;
            match is_finished {
                true => ours.write_all(&hello[cut..]).await.unwrap(),
                false => ours.shutdown().await.unwrap(),
            }
        };
        let (found, ()) = tokio::join!(passes::in_hello(&theirs), rest);
        assert_eq!(found.unwrap().map(|pass| pass.stamp), is_finished.then_some(5));
        assert_eq!(theirs.read_u8().await.unwrap(), TLS_HANDSHAKE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_known_address_gets_in_with_no_pass_after_a_restart() {
    let (folder, server) = (tempfile::tempdir().unwrap(), roomy_server());
    std::fs::write(folder.path().join("callers"), b"[{\"venue\":0},\"10.\xff").unwrap();
    let keeping = server.clone().keep_addresses(folder.path());
    identify_venue(&*arrive(&server, REMOTE).await);
    // The paused clock moves only once the file is written.
    _ = timeout(Duration::from_secs(1), keeping).await;

    let server = roomy_server();
    drop(server.clone().keep_addresses(folder.path()));
    let _flood = endless_flood(&server, 1).await;
    for _ in 0..20 {
        assert!(gets_in(&server, REMOTE).await);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue a-copied-pass-evicts-a-venue")]
async fn a_pass_is_good_only_once_across_a_restart() {
    let is_good = async |server: Arc<Server>| {
        server.holder_of(pass(&venue(), 1), Party::at(REMOTE.into())).await.is_some()
    };
    assert!(is_good(roomy_server()).await);
    assert!(!is_good(roomy_server()).await, "known issue a-copied-pass-evicts-a-venue");
}

#[test]
#[should_panic(expected = "known issue a-pass-names-a-read-key")]
fn a_read_keys_pass_does_not_show_that_key() {
    let name = pass(&reader(1, FOR_EVER), 1).name;
    assert!(name != key(7).public().to_bytes(), "known issue a-pass-names-a-read-key");
}
