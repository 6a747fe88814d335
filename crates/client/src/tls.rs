//! Mutual TLS: the validator that was dialled proves its key, and the caller proves its own.
//!
//! A validator's key in the genesis is the one authority for its certificate. An ordinary one would
//! show only who owns the host now, who may not be the validator. Only privacy rests on this: every
//! answer is verified whoever gave it.

mod deputies;
mod exit;

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rcgen::{
    Certificate, CertificateParams, DistinguishedName, DnType, KeyPair, PKCS_ED25519, SanType,
};
use rustls::AlertDescription::{NoApplicationProtocol, ProtocolVersion};
use rustls::pki_types::{TrustAnchor, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, SignatureScheme};
use tidewater_types::api::{Deputy, GENESIS_TLS_NAME, Identity, Pass, Signer, issuer_name};
use tidewater_types::{Chain, SecretKey, ValidatorId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

pub(crate) use self::deputies::Deputies;

/// The DER that precedes an Ed25519 key (RFC 8410), without its outer `SEQUENCE`.
const KEY_PREFIX: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const IMPOSTOR: &str = "its certificate is not by that validator's key in the genesis, so nothing \
                        was sent. A proxy must pass TCP through, and not end TLS. If the validator \
                        has moved, run `tidewater genesis update`";
const NO_VALIDATOR: &str = "what answers there lacks TLS 1.3 or HTTP/2, so it is no validator. A \
                            proxy must pass TCP through, and not end TLS";

/// Shakes hands over `socket` with a validator of `chain`, as `identity` or as a stranger.
pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
    chain: &Chain,
    id: ValidatorId,
    identity: Option<&Identity>,
    socket: S,
) -> io::Result<TlsStream<S>> {
    let handshake = async {
        let connector = TlsConnector::from(Arc::new(config(chain, id, identity)?));
        connector.connect(GENESIS_TLS_NAME.try_into().expect("it is a name"), socket).await
    };
    exit::unless_exiting(handshake).await.map_err(|error| {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => io::Error::other(IMPOSTOR),
            Some(rustls::Error::AlertReceived(NoApplicationProtocol | ProtocolVersion)) => {
                io::Error::other(format!("{NO_VALIDATOR} ({error})"))
            }
            _ => error,
        }
    })
}

/// The client certificate of `identity` **and its private key**, in PEM, as `curl --cert` takes them.
pub fn expose_pem(chain: &Chain, identity: &Identity) -> String {
    let secret = identity.key().expose_pkcs8().into();
    let key =
        KeyPair::from_pkcs8_der_and_sign_algo(&secret, &PKCS_ED25519).expect("any seed is a key");
    certify(chain, identity).expect("a key in memory always signs").pem() + &key.serialize_pem()
}

fn config(chain: &Chain, id: ValidatorId, identity: Option<&Identity>) -> io::Result<ClientConfig> {
    let key = chain.last_entry(id).expect("the chain has that validator").key;
    let anchor = TrustAnchor {
        subject: issuer_name(chain).into(),
        subject_public_key_info: [KEY_PREFIX, &key.to_bytes()].concat().into(),
        name_constraints: None,
    };
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_details(provider, Arc::new(AnyTime))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .with_root_certificates(RootCertStore { roots: vec![anchor] });
    let mut config = match identity {
        Some(identity) => {
            let certificates = vec![certify(chain, identity)?.into()];
            let key = CertifiedKey::new(certificates, Arc::new(TlsKey::of(identity.key())));
            builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(key)))
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![b"h2".into()];
    // A venue's processes share no counter. With a wrong clock, a pass at worst earns nothing.
    let stamp = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
    let pass = identity.and_then(|identity| Pass::new(chain, identity, &key, stamp));
    config.alpn_protocols.extend(pass.iter().flat_map(Pass::to_protocols));
    Ok(config)
}

/// Only a certificate's key matters, so this machine's clock, which may be unset, is not asked.
#[derive(Debug)]
struct AnyTime;

impl TimeProvider for AnyTime {
    /// A day in 2027. Every validator's certificate is valid from 1975 to 4096.
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000)))
    }
}

/// A self-signed certificate. A validator reads only its key, and what vouches for that.
fn certify(chain: &Chain, identity: &Identity) -> io::Result<Certificate> {
    let mut terms = CertificateParams::default();
    terms.distinguished_name = DistinguishedName::new();
    terms.distinguished_name.push(DnType::CommonName, chain.id().to_string());
    let mut uris = Vec::from_iter(identity.deputy().map(Deputy::to_uri));
    if let Signer::Reader(delegation) = identity.signer() {
        uris.push(delegation.to_uri());
    }
    let name = |uri: String| SanType::URI(uri.try_into().expect("it is ASCII"));
    terms.subject_alt_names = uris.into_iter().map(name).collect();
    let key = TlsKey::of(identity.key());
    terms.self_signed(&key).map_err(|_| io::Error::other("the key's device did not sign"))
}

/// A key as the TLS libraries take one whose secret they may not have.
#[derive(Clone, Debug)]
struct TlsKey {
    key: SecretKey,
    public: [u8; 32],
}

impl TlsKey {
    fn of(key: &SecretKey) -> Self {
        Self { key: key.clone(), public: key.public().to_bytes() }
    }
}

impl rcgen::PublicKeyData for TlsKey {
    fn der_bytes(&self) -> &[u8] {
        &self.public
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl rcgen::SigningKey for TlsKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        rustls::sign::Signer::sign(self, message).or(Err(rcgen::Error::RemoteKeyError))
    }
}

impl rustls::sign::SigningKey for TlsKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> rustls::SignatureAlgorithm {
        rustls::SignatureAlgorithm::ED25519
    }
}

impl rustls::sign::Signer for TlsKey {
    #[expect(clippy::disallowed_methods, reason = "a key in a device shakes hands by a deputy")]
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let signed = self.key.sign_for_tls(message);
        signed.map(|it| it.0.into()).map_err(|why| rustls::Error::General(why.to_string()))
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}
