//! Who a connection is taken for, by what its caller holds or has only seen.

use std::sync::atomic::AtomicUsize;

use rcgen::{CertificateParams, KeyPair, PKCS_ED25519, SanType, date_time_ymd};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore};
use tidewater_types::api::{Delegation, Deputy, GENESIS_TLS_NAME, Identity};
use tidewater_types::{Contribution, Genesis, KeyUse, Order, Role, Timestamp, VenueId, Wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use super::callers::Member;
use super::tests::{LOCAL, as_venue, ask, call_router, server};
use super::*;
use crate::admit::admit;
use crate::fixture::{chain, chain_with_a_council, enact, key};

const READ_KEY: u8 = 50;
const THIEFS_KEY: u8 = 66;
const NEVER: Timestamp = Timestamp(u64::MAX);

/// Answers each request that is admitted with whose it is.
fn naming() -> Router {
    let name = async |caller: axum::Extension<Caller>| format!("{}.", caller.quota.party());
    Router::new().fallback(name).layer(axum::middleware::from_fn(admit))
}

/// Lets the read key read for venue 1, if `signer` is that venue's key.
fn delegation(chain_name: &str, signer: u8, until: Timestamp) -> Option<Delegation> {
    let venue = (VenueId(1), &key(signer));
    Some(Delegation::sign(&chain(chain_name), venue, key(READ_KEY).public(), until))
}

/// A certificate for a key, which says that it holds in one `year` only.
fn certificate(seed: u8, delegation: Option<Delegation>, year: i32) -> CertificateDer<'static> {
    certificate_naming(seed, delegation.map(|it| it.to_uri()), year)
}

fn certificate_naming(seed: u8, uri: Option<String>, year: i32) -> CertificateDer<'static> {
    let pair =
        KeyPair::from_pkcs8_der_and_sign_algo(&key(seed).expose_pkcs8().into(), &PKCS_ED25519);
    let mut terms = CertificateParams::default();
    (terms.not_before, terms.not_after) = (date_time_ymd(year, 1, 1), date_time_ymd(year, 12, 31));
    terms.subject_alt_names.extend(uri.map(|it| SanType::URI(it.try_into().unwrap())));
    terms.self_signed(&pair.unwrap()).unwrap().into()
}

/// The response to one who shows `certificate`, and signs the handshake with the key `held`.
async fn show(certificate: CertificateDer<'static>, held: u8) -> String {
    let (provider, mut roots) = (Arc::new(aws_lc_rs::default_provider()), RootCertStore::empty());
    let authority = authority_pem(&chain("ours"), ValidatorId(0)).unwrap();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    let secret = PrivatePkcs8KeyDer::from(key(held).expose_pkcs8()).into();
    let shown = CertifiedKey::new(
        vec![certificate],
        provider.key_provider.load_private_key(secret).unwrap(),
    );
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(shown)));
    let (name, socket) =
        (GENESIS_TLS_NAME.try_into().unwrap(), call_router(&server(), LOCAL, naming()).await);
    let mut socket = TlsConnector::from(Arc::new(config)).connect(name, socket).await.unwrap();
    // In TLS 1.3 a client learns that its handshake has failed only when it next reads.
    let mut response = Vec::new();
    _ = socket.write_all(b"GET / HTTP/1.0\r\n\r\n").await;
    _ = socket.read_to_end(&mut response).await;
    String::from_utf8(response).unwrap()
}

#[tokio::test]
async fn a_member_is_known_by_its_key_whatever_the_dates_in_its_certificate() {
    for year in [1990, 3000] {
        assert!(show(certificate(1, None, year), 1).await.ends_with("\nvenue 1."));
        let reader = certificate(READ_KEY, delegation("ours", 1, NEVER), year);
        assert!(show(reader, READ_KEY).await.ends_with("a reader of venue 1."));
    }
}

#[tokio::test]
async fn a_key_that_was_refused_is_taken_on_the_same_connection_once_its_epoch_is_known() {
    let admit = |chain: &Arc<Chain>| {
        let newcomer = Contribution::sign(&key(2), KeyUse::Test, Role::Venue);
        enact(chain, Order::Admit(VenueId(2)), vec![newcomer]);
    };
    let (behind, current) = (chain_with_a_council(), chain_with_a_council());
    admit(&current);
    let server = Server::new(&NodeConfig::default(), &behind, ValidatorId(0), &key(9)).unwrap();
    let (venue, socket) =
        (Identity::venue(&current.latest(), key(2)), call_router(&server, LOCAL, naming()).await);
    let socket = tidewater_client::tls::connect(&current, ValidatorId(0), venue.as_ref(), socket);
    let mut socket = socket.await.unwrap();
    assert!(ask(&mut socket, "").await.contains("bad_credential"));
    admit(&behind);
    assert!(ask(&mut socket, "").await.ends_with("\nvenue 2."));
}

/// Every validator that a member calls has seen its certificate.
#[tokio::test]
async fn a_certificate_without_its_private_key_gets_no_answer() {
    for seen in
        [certificate(1, None, 2027), certificate(READ_KEY, delegation("ours", 1, NEVER), 2027)]
    {
        assert_eq!(show(seen, THIEFS_KEY).await, "");
    }
}

#[tokio::test]
async fn a_delegation_that_is_missing_copied_forged_foreign_or_expired_is_refused() {
    for (held, delegation) in [
        (READ_KEY, None),
        (THIEFS_KEY, delegation("ours", 1, NEVER)),
        (READ_KEY, delegation("ours", 0, NEVER)),
        (READ_KEY, delegation("another", 1, NEVER)),
        (READ_KEY, delegation("ours", 1, Timestamp(1))),
    ] {
        let response = show(certificate(held, delegation.clone(), 2027), held).await;
        assert!(response.contains("bad_credential"), "{delegation:?}: {response}");
    }
}

#[tokio::test]
async fn a_deputy_is_taken_for_its_principal_unless_it_is_copied_forged_foreign_or_expired() {
    let deputy = |chain_name, signer, until| {
        let mut deputy =
            Deputy::sign(&chain(chain_name), &key(signer), key(READ_KEY).public(), until);
        deputy.principal = key(1).public();
        Some(deputy.to_uri())
    };
    for (held, deputy, taken_for) in [
        (READ_KEY, deputy("ours", 1, NEVER), "\nvenue 1."),
        (THIEFS_KEY, deputy("ours", 1, NEVER), "bad_credential"),
        (READ_KEY, deputy("ours", 0, NEVER), "bad_credential"),
        (READ_KEY, deputy("another", 1, NEVER), "bad_credential"),
        (READ_KEY, deputy("ours", 1, Timestamp(1)), "bad_credential"),
    ] {
        let response = show(certificate_naming(held, deputy, 2027), held).await;
        assert!(response.contains(taken_for), "{response}");
    }
}

#[test]
fn a_delegation_with_any_bit_changed_is_refused() {
    let (chain, whole) = (chain("ours"), delegation("ours", 1, NEVER).unwrap().encode());
    let is_taken = |bytes: Vec<u8>| {
        let shown = certificate(READ_KEY, Delegation::decode(&bytes.into()).ok(), 2027);
        Member::of(&chain, &shown).is_ok()
    };
    for bit in 0..8 * whole.len() {
        let mut changed = whole.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_taken(changed), "bit {bit}");
    }
    assert!(is_taken(whole.into()));
}

/// Every byte that venue 1 sends to `server` for one request, as a proxy would see them.
async fn recorded_call(server: &Arc<Server>, router: Router) -> Vec<u8> {
    let proxy = TcpListener::bind((LOCAL, 0)).await.unwrap();
    let ours = TcpStream::connect(proxy.local_addr().unwrap()).await.unwrap();
    let (mut from_venue, mut to_venue) = proxy.accept().await.unwrap().0.into_split();
    let (mut from_server, mut to_server) = call_router(server, LOCAL, router).await.into_split();
    let mut recorded = Vec::new();
    let record = async {
        let mut sent = 0;
        while from_venue.read_buf(&mut recorded).await.unwrap() > 0 {
            to_server.write_all(&recorded[sent..]).await.unwrap();
            sent = recorded.len();
        }
    };
    tokio::select! {
        _ = async { ask(&mut as_venue(ours).await, "").await } => {}
        _ = async { tokio::join!(record, tokio::io::copy(&mut from_server, &mut to_venue)) } => {}
    }
    recorded
}

/// A server has no file, and reads no clock for a venue. So a new one is what a validator is after
/// any restart, with any disk and any clock.
#[tokio::test]
async fn a_replayed_connection_reads_nothing_before_or_after_a_restart() {
    let served = Arc::new(AtomicUsize::new(0));
    let router = Router::new().fallback({
        let served = served.clone();
        async move || format!("{}.", served.fetch_add(1, Relaxed))
    });
    let first = server();
    let recorded = recorded_call(&first, router.clone()).await;
    assert_eq!(served.load(Relaxed), 1);
    for server in [first, server()] {
        let mut thief = call_router(&server, LOCAL, router.clone()).await;
        thief.write_all(&recorded).await.unwrap();
        _ = thief.read_to_end(&mut Vec::new()).await;
        assert_eq!(served.load(Relaxed), 1);
    }
}

#[tokio::test]
async fn a_share_is_taken_without_proof_only_on_an_open_test_chain_with_no_tls() {
    for (test, scheme, may_read, may_submit, is_taken) in [
        (true, "http", true, true, true),
        (false, "http", true, true, false),
        (true, "https", true, true, false),
        (true, "http", false, true, false),
        (true, "http", true, false, false),
    ] {
        let mut genesis = Genesis { test, assets: vec!["USD".into()], ..Genesis::default() };
        let role =
            Role::Validator { address: "alder:1".into(), api: format!("{scheme}://localhost:2") };
        genesis.admit(Contribution::sign(&key(9), KeyUse::Real, role));
        genesis.admit(Contribution::sign(&key(0), KeyUse::Real, Role::Venue));
        let config = NodeConfig {
            strangers_may_read: Some(may_read),
            strangers_may_submit: Some(may_submit),
            ..NodeConfig::default()
        };
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let server = Server::new(&config, &chain, ValidatorId(0), &key(9)).unwrap();
        let mut socket = call_router(&server, LOCAL, naming()).await;
        assert!(ask(&mut socket, "Tidewater-Share: venue 1\r\n").await.contains("a stranger"));
        let response = ask(&mut socket, "Tidewater-Share: venue 0\r\n").await;
        assert_eq!(
            response.ends_with("venue 0."),
            is_taken,
            "{test} {scheme} {may_read} {may_submit}"
        );
    }
}
