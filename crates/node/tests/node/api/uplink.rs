//! A thin uplink slows a cycle, and never stops it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, stream};
use tidewater_client::*;
use tidewater_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::network::*;

const BYTES_PER_S: f64 = 500_000.0;
const PAYMENTS: usize = 40_000;
/// The first connection that carries this falls silent.
const SILENCER: &str = "fall silent";

/// The chain as a venue sees it whose connections share one uplink of 4 Mbit/s.
fn behind_a_thin_uplink(network: &Network) -> Arc<Chain> {
    behind(network, |near, far, free_at| relay(near, far, free_at, BYTES_PER_S))
}

fn behind<F: Future<Output = ()> + Send + 'static>(
    network: &Network,
    relay: impl Fn(TcpStream, TcpStream, Arc<Mutex<Instant>>) -> F + Clone + Send + Sync + 'static,
) -> Arc<Chain> {
    let (mut genesis, free_at) =
        (network.chain.genesis().clone(), Arc::new(Mutex::new(Instant::now())));
    for (id, validator) in (0..).zip(&mut genesis.validators) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(16 << 10).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        validator.api = format!("http://{}", socket.local_addr().unwrap());
        let (listener, api, free_at) =
            (socket.listen(64).unwrap(), network.address(id), free_at.clone());
        let relay = relay.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(relay(near, TcpStream::connect(api).await.unwrap(), free_at.clone()));
            }
        });
    }
    Arc::new(Chain::new(genesis).unwrap())
}

async fn relay(near: TcpStream, far: TcpStream, free_at: Arc<Mutex<Instant>>, bytes_per_s: f64) {
    relay_noting(near, far, free_at, bytes_per_s, Arc::default()).await;
}

/// It adds to `copies` when it first carries the [`SILENCER`].
async fn relay_noting(
    mut near: TcpStream,
    mut far: TcpStream,
    free_at: Arc<Mutex<Instant>>,
    bytes_per_s: f64,
    copies: Arc<Mutex<Vec<Instant>>>,
) {
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    let up = async {
        let (mut bytes, mut is_noted) = (vec![0; 8 << 10], false);
        while let Ok(length @ 1..) = from_near.read(&mut bytes).await {
            if !is_noted && String::from_utf8_lossy(&bytes[..length]).contains(SILENCER) {
                let mut copies = copies.lock().await;
                copies.push(Instant::now());
                is_noted = true;
                if copies.len() == 1 {
                    drop(copies);
                    return std::future::pending().await;
                }
            }
            let mut free_at = free_at.lock().await;
            *free_at =
                Instant::now().max(*free_at) + Duration::from_secs_f64(length as f64 / bytes_per_s);
            sleep_until(*free_at).await;
            _ = to_far.write_all(&bytes[..length]).await;
        }
    };
    tokio::select! {
        () = up => {}
        _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
    }
}

/// One copy of the cycle takes longer to upload than a request may take.
async fn a_large_cycle_is_paid_once_and_a_small_one_passes_it(network: Network, ordered: bool) {
    let options = Options::default();
    let client = Client::connect(behind_a_thin_uplink(&network), options).await.unwrap();
    let venue =
        Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal")).unwrap();
    let reference = Reference::new(&"r".repeat(64)).unwrap();
    let mut transactions = vec![Transaction::Noop {}.with_reference(reference); PAYMENTS];
    transactions.iter_mut().step_by(100).for_each(|one| one.transaction = pay(0, 1, 1));

    let small = async {
        eventually(async || venue.fetched_at().is_some()).await;
        venue.settle(2, Cycle::new(vec![pay(2, 3, 1)])).await
    };
    let both = async {
        tokio::join!(venue.settle(1, Cycle { ordered, ..Cycle::new(transactions) }), small)
    };
    let (large, small) = timeout(PATIENCE, both).await.unwrap();
    let last = |settled: Vec<Settled>| {
        settled.iter().map(|one| one.receipt().unwrap().result.first_position).max()
    };
    assert!(last(small.unwrap()) < last(large.unwrap()));
    let payee = network.client().await.account(AccountId(1)).await.unwrap().value.unwrap();
    assert_eq!(payee.balance, BALANCE + PAYMENTS as u64 / 100);
}

#[tokio::test]
async fn an_ordered_cycle_gets_through_a_thin_uplink() {
    a_large_cycle_is_paid_once_and_a_small_one_passes_it(Network::start().await, true).await;
}

#[tokio::test]
async fn an_unordered_cycle_gets_through_a_thin_uplink() {
    a_large_cycle_is_paid_once_and_a_small_one_passes_it(Network::start().await, false).await;
}

/// The first slices wait for longer than a request does, and their copies would crowd out the last.
#[tokio::test]
async fn a_net_in_slices_gets_through_a_thin_uplink() {
    let network = Network::start().await;
    let client = Client::connect(behind_a_thin_uplink(&network), Options::default()).await.unwrap();
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal"));
    let reference = Reference::new(&"r".repeat(64)).unwrap();
    let trade = |n: u32| pay(n % 2, 1 - n % 2, 1).with_reference(reference.clone());
    let trades = Vec::from_iter((0..100_000).map(trade));
    let netting = timeout(2 * PATIENCE, venue.unwrap().net(1, &trades)).await.unwrap().unwrap();
    assert!(netting.outcomes().iter().all(|outcome| *outcome == Some(Outcome::Ok)));
}

/// A full slice takes over 4 s, so two at once would take longer than a request may.
#[tokio::test]
async fn a_net_gets_through_the_least_uplink() {
    let network = Network::start().await;
    let thin = behind(&network, |near, far, free_at| relay(near, far, free_at, 62_500.0));
    let client = Client::connect(thin, Options::default()).await.unwrap();
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal"));
    let reference = Reference::new(&"r".repeat(64)).unwrap();
    let trade = |n: u32| pay(n % 2, 1 - n % 2, 1).with_reference(reference.clone());
    let trades = Vec::from_iter((0..10_000).map(trade));
    let netting = timeout(2 * PATIENCE, venue.unwrap().net(1, &trades)).await.unwrap().unwrap();
    assert!(netting.outcomes().iter().all(|outcome| *outcome == Some(Outcome::Ok)));
}

#[tokio::test]
async fn a_venue_whose_round_trip_is_1_6_s_connects_by_tls() {
    let network = Network::start_with(|config| config.strangers_may_read = Some(false)).await;
    let delays = vec![Duration::from_millis(800); 4];
    let options = Options { delays, read_timeout: PATIENCE, ..Options::default() };
    let venue = network.venue(0, options).await;
    venue.client().header_of_an_honest_validator().await.unwrap();
}

#[tokio::test]
async fn a_height_that_comes_slowly_counts_as_progress_while_it_comes() {
    let network = Network::start().await;
    let open = |client, journal| {
        Venue::open(client, VenueId(0), venue_key(0), &network.folder().join(journal)).unwrap()
    };
    let payment = pay(0, 1, 1).with_reference(Reference::new(&"x".repeat(64)).unwrap());
    let mut net = Net::default();
    (0..3000).for_each(|_| net.push(&payment).unwrap());
    let cycle = Cycle::new(vec![Transaction::from(net)]);
    open(network.client().await, "first").settle(1, cycle).await.unwrap();

    let thin = behind(&network, |near, far, free_at| relay(far, near, free_at, 150_000.0));
    let standby = open(Client::connect(thin, Options::default()).await.unwrap(), "standby");
    let (mut paid, mut moments) = (Box::pin(standby.paid(1)), std::collections::BTreeSet::new());
    while timeout(Duration::from_millis(10), &mut paid).await.map(Result::unwrap).is_err() {
        moments.extend(standby.fetched_at());
    }
    assert!(moments.len() > 2, "only the receipt and the whole height counted");
}

/// Nets a full batch, and then another, whose first recipient falls silent. It gives how long after
/// that a copy began to leave, and how long the net took.
async fn net_beside_a_silent_carrier(bytes_per_s: f64) -> (Duration, Duration) {
    net_beside_a_silent_carrier_and(async |_| std::future::pending().await, bytes_per_s).await
}

async fn net_beside_a_silent_carrier_and(
    other_work: impl AsyncFn(&Venue),
    bytes_per_s: f64,
) -> (Duration, Duration) {
    let (network, copies) = (Network::start().await, Arc::new(Mutex::new(Vec::new())));
    let begun = copies.clone();
    let thin = behind(&network, move |near, far, free_at| {
        relay_noting(near, far, free_at, bytes_per_s, begun.clone())
    });
    let client = Client::connect(thin, Options::default()).await.unwrap();
    let venue =
        Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal")).unwrap();
    let trades = |text: &str| {
        let reference = Reference::new(&format!("{text:r<64}")).unwrap();
        let trade = |n: u32| pay(n % 2, 1 - n % 2, 1).with_reference(reference.clone());
        Vec::from_iter((0..3400).map(trade))
    };
    timeout(PATIENCE, venue.net(1, &trades(""))).await.unwrap().unwrap();
    let (started, trades) = (Instant::now(), trades(SILENCER));
    tokio::select! {
        netted = timeout(PATIENCE, venue.net(2, &trades)) => drop(netted.unwrap().unwrap()),
        () = other_work(&venue) => unreachable!("it goes on for ever"),
    }
    let copies = copies.lock().await;
    (copies[1] - copies[0], started.elapsed())
}

/// The first request would time out after 9 s.
#[tokio::test]
async fn a_net_leaves_a_silent_carrier_once_the_uplink_should_have_carried_it() {
    let (copied_after, _) = net_beside_a_silent_carrier(375_000.0).await;
    assert!(copied_after < Duration::from_secs(7), "{copied_after:?}");
}

#[tokio::test]
async fn a_net_takes_six_seconds_beside_a_silent_carrier_if_two_copies_take_five() {
    let (_, took) = net_beside_a_silent_carrier(100_000.0).await;
    assert!(took < Duration::from_secs(6), "{took:?}");
}

/// A client has not measured its uplink yet, and the net has two slices.
#[tokio::test]
async fn a_first_net_leaves_a_carrier_that_falls_silent_in_the_middle() {
    let (network, copies) = (Network::start().await, Arc::new(Mutex::new(Vec::new())));
    let reached = copies.clone();
    let thin = behind(&network, move |near, far, free_at| {
        relay_noting(near, far, free_at, 250_000.0, reached.clone())
    });
    let client = Client::connect(thin, Options::default()).await.unwrap();
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal"));
    let trade = |n: u32| {
        let text = if (2000..2010).contains(&n) { SILENCER } else { "" };
        pay(n % 2, 1 - n % 2, 1).with_reference(Reference::new(&format!("{text:r<64}")).unwrap())
    };
    let trades = Vec::from_iter((0..3600).map(trade));
    timeout(PATIENCE, venue.unwrap().net(1, &trades)).await.unwrap().unwrap();
    let copies = copies.lock().await;
    assert!(copies[1] - copies[0] < Duration::from_secs(6), "{:?}", copies[1] - copies[0]);
}

/// Each takes about 66 bytes.
fn fillers(count: usize) -> Cycle {
    let reference = Reference::new(&"r".repeat(64)).unwrap();
    Cycle::new(vec![Transaction::Noop {}.with_reference(reference); count])
}

#[tokio::test]
async fn a_net_leaves_a_silent_carrier_although_small_cycles_keep_the_uplink_busy() {
    let small_cycles = async |venue: &Venue| {
        let ids = stream::iter(2..).then(|id| sleep(Duration::from_millis(250)).map(move |()| id));
        let settle = |id| venue.settle(id, fillers(30)).map(|paid| _ = paid.unwrap());
        ids.for_each_concurrent(None, settle).await;
    };
    // A pause of the whole process makes the sockets idle, so one net may be lucky.
    for _ in 0..5 {
        let (held, _) = net_beside_a_silent_carrier_and(small_cycles, 100_000.0).await;
        assert!(held < Duration::from_secs(6), "{held:?}");
    }
}

/// The small cycles' copies take about two thirds of the uplink.
#[tokio::test]
async fn a_net_gets_past_a_silent_carrier_beside_a_heavy_load() {
    let small_cycles = async |venue: &Venue| {
        let ids = stream::iter(2..).then(|id| sleep(Duration::from_millis(250)).map(move |()| id));
        let settle = |id| venue.settle(id, fillers(60)).map(|paid| _ = paid.unwrap());
        ids.for_each_concurrent(None, settle).await;
    };
    let (held, _) = net_beside_a_silent_carrier_and(small_cycles, 100_000.0).await;
    assert!(held < Duration::from_secs(6), "{held:?}");
}

/// The cycle has 1 MB, and the uplink 0.55 Mbit/s.
#[tokio::test]
async fn an_unordered_cycle_crosses_the_least_uplink_less_than_three_times() {
    const RATE: f64 = 68_750.0;
    // How many copies are sent depends on the order in which the first ones arrive.
    for _ in 0..3 {
        let (network, (carried, mut total)) = (Network::start().await, watch::channel(0));
        let thin = behind(&network, move |mut near, mut far, turns| {
            let carried = carried.clone();
            async move {
                let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                    (near.split(), far.split());
                let up = async {
                    let mut bytes = vec![0; 8 << 10];
                    while let Ok(length @ 1..) = from_near.read(&mut bytes).await {
                        let _turn = turns.lock().await;
                        sleep(Duration::from_secs_f64(length as f64 / RATE)).await;
                        carried.send_modify(|total| *total += length);
                        _ = to_far.write_all(&bytes[..length]).await;
                    }
                };
                tokio::select! {
                    () = up => {}
                    _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
                }
            }
        });
        let client = Client::connect(thin, Options::default()).await.unwrap();
        let journal = network.folder().join("journal");
        let venue = Venue::open(client, VenueId(0), venue_key(0), &journal).unwrap();
        let cycle = Cycle { ordered: false, ..fillers(15_000) };
        tokio::select! {
            paid = timeout(4 * PATIENCE, venue.settle(1, cycle)) => drop(paid.unwrap().unwrap()),
            Ok(_) = total.wait_for(|&bytes| bytes >= 3_000_000) => {
                panic!("the uplink has carried the cycle three times");
            }
        }
    }
}

/// Its carrier reads the cycle in 1.7 s, and does nothing with it. One more copy takes as long.
#[tokio::test]
async fn a_censored_cycle_on_the_least_uplink_is_paid_by_its_second_copy() {
    let network = Network::start().await;
    let thin = behind(&network, |near, far, free_at| relay(near, far, free_at, 62_500.0));
    let client = Client::connect(thin, Options::default()).await.unwrap();
    let venue =
        Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal")).unwrap();
    timeout(PATIENCE, venue.settle(1, fillers(4000))).await.unwrap().unwrap();

    network.set_manner(0, Manner::Loses(b"rrrr"));
    let (cycle, started) = (Cycle { via: vec![ValidatorId(0)], ..fillers(1600) }, Instant::now());
    timeout(PATIENCE, venue.settle(2, cycle)).await.unwrap().unwrap();
    assert!(started.elapsed() < Duration::from_secs(6), "{:?}", started.elapsed());
}

/// The client's sockets fall idle at once, although each slice then takes over 4 s.
#[tokio::test]
async fn a_net_gets_through_the_least_uplink_behind_a_proxy_that_takes_all_it_is_given() {
    let network = Network::start().await;
    let thin = behind(&network, |near, far, free_at| async move {
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
            (near.into_split(), far.into_split());
        let (mut buffered, mut buffer) = tokio::io::duplex(64 << 20);
        let up = async {
            let mut bytes = vec![0; 8 << 10];
            while let Ok(length @ 1..) = buffered.read(&mut bytes).await {
                let _turn = free_at.lock().await;
                sleep(Duration::from_secs_f64(length as f64 / 62_500.0)).await;
                _ = to_far.write_all(&bytes[..length]).await;
            }
        };
        tokio::select! {
            () = up => {}
            _ = tokio::io::copy(&mut from_near, &mut buffer) => {}
            _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
        }
    });
    let client = Client::connect(thin, Options::default()).await.unwrap();
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal"));
    let reference = Reference::new(&"r".repeat(64)).unwrap();
    let trade = |n: u32| pay(n % 2, 1 - n % 2, 1).with_reference(reference.clone());
    let trades = Vec::from_iter((0..3400).map(trade));
    timeout(2 * PATIENCE, venue.unwrap().net(1, &trades)).await.unwrap().unwrap();
}

/// Tells each observation to a function.
struct Watch<F>(std::sync::Mutex<F>);

impl<F: FnMut(Observation<'_>) + Send> Observer for Watch<F> {
    fn observe(&self, observation: Observation<'_>) {
        self.0.lock().unwrap()(observation);
    }
}

fn watched_by(watch: impl FnMut(Observation<'_>) + Send + 'static) -> Options {
    Options { observer: Some(Arc::new(Watch(watch.into()))), ..Options::default() }
}

/// The third slice is lost, at every validator, until a while after the last has gone.
#[tokio::test]
async fn only_the_lost_slice_of_a_net_is_uploaded_again() {
    const TRADES: u32 = 50_000;
    let network = Network::start().await;
    (0..4).for_each(|id| network.set_manner(id, Manner::Loses(b"is lost")));
    let (carried, mut total) = watch::channel(0);
    let thin = behind(&network, move |mut near, mut far, turns| {
        let carried = carried.clone();
        async move {
            let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                (near.split(), far.split());
            let up = async {
                let mut bytes = vec![0; 8 << 10];
                while let Ok(length @ 1..) = from_near.read(&mut bytes).await {
                    let _turn = turns.lock().await;
                    sleep(Duration::from_secs_f64(length as f64 / 250_000.0)).await;
                    let slices = bytes[..length].iter().filter(|byte| **byte == b'r').count();
                    carried.send_modify(|total| *total += slices);
                    _ = to_far.write_all(&bytes[..length]).await;
                }
            };
            tokio::select! {
                () = up => {}
                _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
            }
        }
    });
    let client = Client::connect(thin, Options::default()).await.unwrap();
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal"));
    let trade = |n: u32| {
        let text = if n == 8000 { "is lost" } else { "" };
        pay(n % 2, 1 - n % 2, 1).with_reference(Reference::new(&format!("{text:r<64}")).unwrap())
    };
    let (venue, trades, size) =
        (venue.unwrap(), Vec::from_iter((0..TRADES).map(trade)), 64 * TRADES as usize);
    let mend = async {
        drop(total.wait_for(|&bytes| bytes > size).await);
        sleep(Duration::from_secs(20)).await;
        (0..4).for_each(|id| network.set_manner(id, Manner::Honest));
    };
    let (netting, ()) = tokio::join!(timeout(2 * PATIENCE, venue.net(1, &trades)), mend);
    assert!(netting.unwrap().unwrap().outcomes().iter().all(|it| *it == Some(Outcome::Ok)));
    assert!(*total.borrow() < 2 * size, "it took {} of {size} bytes", *total.borrow());
}

#[tokio::test]
async fn the_parts_of_an_ordered_cycle_with_a_net_in_slices_are_never_dropped() {
    let network = Network::start().await;
    let dropped = Arc::new(std::sync::Mutex::new(0));
    let count = dropped.clone();
    let options = watched_by(move |observation| {
        if let Observation::Told { progress: api::Progress::Dropped(_), .. } = observation {
            *count.lock().unwrap() += 1;
        }
    });
    let client = Client::connect(behind_a_thin_uplink(&network), options).await.unwrap();
    let venue = Venue::open(client, VenueId(0), venue_key(0), &network.folder().join("journal"));
    let mut cycle = Cycle::netting(&vec![pay(0, 1, 1).into(); 9_000]).unwrap();
    assert!(cycle.slice_at(0).is_some());
    cycle.transactions.extend(fillers(30_000).transactions);
    let settled = timeout(PATIENCE, venue.unwrap().settle(1, cycle)).await.unwrap().unwrap();
    assert!(settled.is_sorted_by_key(|one| one.receipt().unwrap().result.first_position));
    assert_eq!(*dropped.lock().unwrap(), 0);
}
