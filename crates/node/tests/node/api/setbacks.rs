//! What a client makes of a chain whose time has been set back. The headers are forged with the
//! validators' keys.

use std::sync::Arc;
use std::time::Duration;

use tidewater_client::*;
use tidewater_types::*;

use super::network::*;

const YEAR_MS: u64 = 365 * 24 * 3_600_000;

fn certify(network: &Network, mut header: Header, height: u64, time: Time) -> Arc<CertifiedHeader> {
    (header.height, header.timestamp) = (Height(height), time.ms);
    header.extension.as_mut().unwrap().setbacks = time.setbacks;
    let sign = |id: u8| {
        let key = SecretKey::from_seed([id; 32]);
        (ValidatorId(id.into()), key.sign(Kind::Header, &network.chain, header.digest()))
    };
    let certificate = Certificate { signatures: vec![sign(0), sign(1)], ..Certificate::default() };
    Arc::new(CertifiedHeader { header, certificate })
}

#[tokio::test]
async fn a_header_from_before_a_setback_does_not_pass_for_the_present() {
    let network = Network::start().await;
    let real = network.client().await.latest_header().await.unwrap().header;
    let show = |id, height, time| {
        let bytes = certify(&network, real, height, time).encode().to_vec();
        network.set_manner(id, Manner::Shows(bytes.leak()));
    };
    // The nearest shows a header from when the clocks were fast, and the others have fallen behind.
    show(0, 1_000_000, real.time() + YEAR_MS);
    (1..VALIDATORS)
        .for_each(|id| show(id, 2_000_000, Time { setbacks: 1, ms: real.timestamp - 1 }));
    let delays = [0, 200, 200, 200].map(Duration::from_millis).into();
    let options = Options { delays, read_timeout: Duration::from_secs(5), ..Options::default() };
    let client = network.client_with(options).await;
    let told = client.latest_header().await;
    assert!(matches!(told, Err(Error::NotCurrent { height: Height(2_000_000), .. })), "{told:?}");

    let soon = Time { setbacks: 1, ms: tidewater_node::wall_clock() + 60_000 };
    (1..VALIDATORS).for_each(|id| show(id, 2_000_001, soon));
    assert_eq!(client.latest_header().await.unwrap().header.time(), soon);
}

#[tokio::test]
async fn a_draft_is_signed_only_with_the_setbacks_that_it_proves() {
    let network = Network::start().await;
    let (client, journal) = (network.client().await, network.folder().join("journal"));
    let mut read = client.now().await.unwrap().nonce_read(VenueId(0)).await.unwrap();
    let header = read.certified.header;
    read.certified = certify(&network, header, 9, Time { setbacks: 1, ms: header.timestamp });
    let seller = Venue::open(client, VenueId(1), venue_key(1), &journal).unwrap();
    for (setbacks, is_good) in [(0, false), (2, false), (u64::MAX, false), (1, true)] {
        let deadline = Some(Time { setbacks, ms: header.timestamp + 10_000 });
        let terms = BatchTerms { deadline, ..network.terms(0) };
        let part = Some(Part { cycle: Digest::default(), spare: 0, numbers: vec![7] });
        let (chain, key) = (&network.chain, venue_key(0));
        let batch = Batch::of_cycle(chain, &key, terms, part, &[VenueId(1)], &[pay(10, 0, 1)]);
        let draft = Draft::dated(batch.unwrap(), read.clone());
        match seller.cosign(7, &draft, Consent::DEFAULT).await {
            Ok(_) => assert!(is_good, "it signed a deadline of {setbacks} setbacks"),
            Err(Error::BadDraft(DraftError::OtherSetbacks)) => assert!(!is_good),
            Err(other) => panic!("{other}"),
        }
    }
}

/// An export at a lower one would leave out payments that have receipts.
#[tokio::test]
async fn a_stall_is_reported_at_the_highest_height_although_the_nearest_validators_lack_it() {
    let network = Network::start().await;
    let real = network.client().await.latest_header().await.unwrap().header;
    for (id, height) in (0..).zip([1_000_000, 1_000_000, 1_000_000, 1_000_001]) {
        let bytes = certify(&network, real, height, real.time()).encode().to_vec();
        network.set_manner(id, Manner::Shows(bytes.leak()));
    }
    let delays = [0, 0, 0, 200].map(Duration::from_millis).into();
    let options = Options { delays, read_timeout: Duration::from_secs(8), ..Options::default() };
    let told = network.client_with(options).await.latest_header().await;
    assert!(matches!(told, Err(Error::NotCurrent { height: Height(1_000_001), .. })), "{told:?}");
}
