//! How long a client waits, and how often it asks, by a clock that a busy machine cannot hurry.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, Uri};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use tidewater_client::{Client, Cycle, Options};
use tidewater_types::api::{ApiError, Code};
use tidewater_types::*;
use tokio::net::TcpListener;
use tokio::time::{self, Instant, timeout};

use super::events::{get, start_gateway_with};
use super::in_time;
use super::stage::{Role, Stage, payment, venue_key};

/// The validators share this thread, and the clock moves only when all have had a turn.
async fn by_a_stepped_clock<T>(work: impl Future<Output = T>) -> T {
    let step = async {
        loop {
            time::advance(Duration::from_micros(100)).await;
        }
    };
    time::pause();
    let done = tokio::select! {
        done = in_time(work) => done,
        never = step => never,
    };
    time::resume();
    done
}

#[tokio::test]
async fn the_only_archive_is_waited_for_though_it_takes_four_seconds() {
    let (stage, archive) = Stage::start().await;
    let paid = in_time(stage.venue().await.settle(1, Cycle::new(vec![payment()]))).await.unwrap();
    std::fs::remove_file(stage.path("journal")).unwrap();
    let pruned = archive.idle(1).fork_at(4);
    pruned.prune_below(4);
    stage.serve(&pruned);
    stage.cast(0, Role::Rummages(archive, Duration::from_secs(4)));
    let client = stage.client().await;
    let found = by_a_stepped_clock(async {
        let lookup = client.lookup(VenueId(0), *Nonce::all_of(1).start()).await.unwrap();
        let api::Lookup::Committed(receipt) = lookup else { panic!("it is paid") };
        client.batch_of(&receipt).await.unwrap()
    });
    assert_eq!(found.await, paid[0].batch);
}

#[tokio::test]
async fn a_reader_that_keeps_cancelling_leaves_a_silent_validator_as_soon_as_one_that_waits() {
    let mut waits = Vec::new();
    for patience in [60_000, 100].map(Duration::from_millis) {
        let (stage, _) = Stage::start().await;
        let read = async {
            let mut log = stage.client().await.log(Height(1).into());
            stage.cast(0, Role::Silent);
            let began = Instant::now();
            while timeout(patience, log.next()).await.map(Result::unwrap).is_err() {}
            began.elapsed()
        };
        waits.push(by_a_stepped_clock(read).await);
    }
    assert!(waits[0] > Duration::from_secs(1), "the silent one was not asked");
    assert!(waits[1] <= waits[0] + Duration::from_millis(100), "{waits:?}");
}

#[tokio::test]
async fn each_of_150_that_answers_is_asked_once_for_a_pruned_receipt() {
    for silent in [0, 49] {
        let (counts, mut validators) = (Arc::new(Mutex::new([0; 150])), Vec::new());
        let is_silent = move |id: usize| id.is_multiple_of(3) && id < 3 * silent;
        for id in 0..150 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (address, counts) = (listener.local_addr().unwrap().to_string(), counts.clone());
            let key = SecretKey::from_seed([id as u8; 32]).public();
            validators.push(ValidatorEntry { key, api: format!("http://{address}"), address });
            let answer = move |uri: Uri| async move {
                counts.lock().unwrap()[id] += usize::from(uri.path().contains("/nonces/"));
                if is_silent(id) {
                    std::future::pending::<()>().await;
                }
                (StatusCode::NOT_FOUND, axum::Json(ApiError::new(Code::NotHeld, "pruned")))
            };
            let service = TowerToHyperService::new(Router::new().fallback(answer));
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    socket.set_nodelay(true).unwrap();
                    let server = http2::Builder::new(TokioExecutor::new());
                    tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()));
                }
            });
        }
        let genesis = Genesis {
            name: "large".into(),
            test: true,
            assets: vec!["USD".into()],
            venues: vec![SecretKey::from_seed([200; 32]).public()],
            validators,
            ..Genesis::default()
        };
        let chain = Chain::new(genesis).unwrap().into();
        let client = Client::unsurveyed(chain, Options::default()).unwrap();
        let answer = by_a_stepped_clock(client.lookup(VenueId(0), Nonce(0))).await;
        assert_eq!(answer.unwrap_err().code(), "not_held");
        // One that has not answered may be the archive, behind a connection that has failed.
        let is_right = |(id, &count): (usize, &usize)| count == 1 || is_silent(id) && count == 2;
        let counts = *counts.lock().unwrap();
        assert!(counts.iter().enumerate().all(is_right), "{counts:?}");
    }
}

#[tokio::test]
async fn a_client_learns_of_hand_overs_while_it_waits_for_founders_that_have_left() {
    let (stage, old) = Stage::start().await;
    stage.serve(&old.hand_over_at(2, false));
    (1..4).for_each(|id| stage.cast(id, Role::Silent));
    let knows_it_once_connected = async || {
        let chain = stage.chain();
        let identity = api::Identity::venue(&chain, venue_key());
        let client = Client::connect(chain, Options { identity, ..Options::default() }).await;
        client.unwrap().chain().latest().epoch() == Epoch(1)
    };
    // On a busy machine the survey may give up first.
    in_time(async { while !knows_it_once_connected().await {} }).await;
}

#[tokio::test]
async fn the_gateway_waits_for_a_proof_no_longer_than_its_timeout() {
    let (stage, branch) = Stage::start().await;
    branch.pay(1).idle(1);
    (0..4).for_each(|id| stage.cast(id, Role::Rummages(branch.clone(), Duration::from_secs(3))));
    let (port, _running) = start_gateway_with(&stage, &["--timeout", "1"]);
    let answer = in_time(async {
        loop {
            match get(&stage, port, "/proof?id=1").await {
                Some(answer) => break answer,
                None => time::sleep(Duration::from_millis(20)).await,
            }
        }
    });
    assert_eq!(answer.await["error"]["code"], "unanswered");
}
