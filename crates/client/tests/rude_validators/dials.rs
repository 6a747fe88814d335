//! However validators fail, a client dials little. The clock is paused, and connections are counted.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use super::*;

const VALIDATORS: usize = 20;

/// Validators that treat each connection alike.
#[derive(Default)]
struct Committee {
    accepted: AtomicUsize,
    answered: AtomicUsize,
    /// While it is set, they answer nothing, and they make up for that afterwards.
    is_paused: AtomicBool,
    /// So many of the first connections are never answered again.
    forgotten: AtomicUsize,
}

impl Committee {
    /// Starts the validators, and a client that has connected to them all.
    async fn with_a_client() -> (Arc<Self>, Client) {
        let (committee, mut urls) = (Arc::<Self>::default(), Vec::new());
        for _ in 0..VALIDATORS {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            let committee = committee.clone();
            tokio::spawn(async move {
                loop {
                    tokio::spawn(committee.clone().serve(Peer::accept(&listener, &[]).await));
                }
            });
        }
        let client = Client::unsurveyed(chain_at(urls), Options::default()).unwrap();
        tokio::join!(client.survey(), pass(Duration::from_secs(3)));
        assert_eq!(committee.accepted.load(Relaxed), VALIDATORS);
        (committee, client)
    }

    async fn serve(self: Arc<Self>, mut peer: Peer) {
        let number = self.accepted.fetch_add(1, Relaxed);
        while let Some(stream) = peer.request().await {
            while self.is_paused.load(Relaxed) || number < self.forgotten.load(Relaxed) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            peer.send(HEADERS, END_HEADERS, stream, OK).await;
            peer.send(DATA, END_STREAM, stream, b"{}").await;
            self.answered.fetch_add(1, Relaxed);
        }
    }
}

/// Moves the clock in small steps, so that sockets are served in between.
async fn pass(time: Duration) {
    for _ in 0..time.as_millis() / 2 {
        tokio::time::advance(Duration::from_millis(2)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn checks_that_are_all_late_cost_a_few_dials_and_not_one_for_each_validator() {
    let (committee, _client) = Committee::with_a_client().await;
    committee.is_paused.store(true, Relaxed);
    pass(Duration::from_secs(8)).await;
    committee.is_paused.store(false, Relaxed);
    let answered = committee.answered.load(Relaxed);
    pass(Duration::from_secs(20)).await;
    let dials = committee.accepted.load(Relaxed) - VALIDATORS;
    assert!(dials <= VALIDATORS / 3, "{dials}");
    assert!(committee.answered.load(Relaxed) > answered + 5 * VALIDATORS, "the checks have ended");
}

#[tokio::test(start_paused = true)]
async fn connections_that_a_firewall_has_forgotten_are_all_soon_replaced_once() {
    let (committee, _client) = Committee::with_a_client().await;
    committee.forgotten.store(VALIDATORS, Relaxed);
    pass(Duration::from_secs(12)).await;
    assert_eq!(committee.accepted.load(Relaxed), 2 * VALIDATORS);
}

/// How often a client dials in so many `seconds` of asking, if each connection is given to `take`.
async fn dials(scheme: &str, seconds: u64, mut take: impl FnMut(TcpStream)) -> usize {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let remote = remote(chain_at(vec![format!("{scheme}://{}", listener.local_addr().unwrap())]));
    let mut accepted = 0;
    let accept = async {
        loop {
            take(listener.accept().await.unwrap().0);
            accepted += 1;
        }
    };
    let ask = async {
        loop {
            _ = timeout(Duration::from_secs(1), remote.health()).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = pass(Duration::from_secs(seconds)) => {}
        () = accept => {}
        () = ask => {}
    }
    accepted
}

#[tokio::test(start_paused = true)]
async fn a_slow_handshake_goes_on_though_its_callers_give_up() {
    let mut kept = Vec::new();
    assert_eq!(dials("https", 12, |socket| kept.push(socket)).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_keeps_hanging_up_is_dialled_ever_more_rarely() {
    let (in_mid_handshake, after_it) =
        (dials("https", 30, drop).await, dials("http", 30, drop).await);
    assert!((10..130).contains(&in_mid_handshake), "{in_mid_handshake}");
    assert!((5..30).contains(&after_it), "{after_it}");
}
