//! The certificates with which a validator proves itself to venues.
//!
//! Its key in the genesis is a certificate authority, and signs a fresh key at each start. That
//! needs no upkeep, and any TLS library can verify it from the genesis. An operator may add an
//! ordinary certificate, for people's browsers.
//!
//! What the genesis key signs here is DER, which begins with 0x30. No other message that it signs
//! does, since those begin with the length of a short name, or with a space.

use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PKCS_ED25519, PublicKeyData,
    SignatureAlgorithm, SigningKey,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ServerConfig, SignatureScheme};
use tidewater_settings::{FileError, FileKind, NodeConfig};
use tidewater_types::api::GENESIS_TLS_NAME;
use tidewater_types::{Chain, SecretKey, ValidatorId};
use tokio_rustls::TlsAcceptor;

use super::callers::ProofOfKey;

const CERTIFICATE: FileKind = FileKind::new("TLS certificate", "bad_certificate");
const CERTIFICATE_KEY: FileKind = FileKind::new("TLS key", "bad_certificate");

/// Why the server has no certificate.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// The operator's certificate or its key cannot be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// A fresh certificate could not be made.
    #[error(transparent)]
    Issue(std::io::Error),
}

#[derive(Debug)]
struct Certificates {
    by_genesis_key: Arc<CertifiedKey>,
    /// Browsers know nothing of Ed25519. They show this one with a warning that can be passed.
    self_signed: Arc<CertifiedKey>,
    ordinary: Option<Arc<CertifiedKey>>,
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let knows_ed25519 = hello.signature_schemes().contains(&SignatureScheme::ED25519);
        Some(Arc::clone(match &self.ordinary {
            // So venues get through even when the ordinary one has been left to expire.
            _ if hello.server_name() == Some(GENESIS_TLS_NAME) => &self.by_genesis_key,
            Some(ordinary) => ordinary,
            None if knows_ed25519 => &self.by_genesis_key,
            None => &self.self_signed,
        }))
    }
}

pub(super) fn acceptor(
    config: &NodeConfig,
    chain: &Chain,
    id: ValidatorId,
    key: &SecretKey,
) -> Result<TlsAcceptor, TlsError> {
    let provider = aws_lc_rs::default_provider();
    let files = config.tls_certificate.as_deref().zip(config.tls_key.as_deref());
    let ordinary = files.map(|(certificate, key)| load(certificate, key, &provider)).transpose()?;
    let [by_genesis_key, self_signed] = issue(chain, id, key, &provider)
        .map_err(|error| TlsError::Issue(std::io::Error::other(error)))?;
    let callers = ProofOfKey::new(chain, provider.signature_verification_algorithms);
    let mut tls = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(Arc::new(callers))
        .with_cert_resolver(Arc::new(Certificates { by_genesis_key, self_signed, ordinary }));
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    // With no resumption there is no early data, which could be replayed.
    tls.session_storage = Arc::new(NoServerSessionStorage {});
    tls.send_tls13_tickets = 0;
    Ok(Arc::new(tls).into())
}

/// Two certificates for fresh keys: one by the genesis key, and one by itself. Whoever can verify the
/// first knows Ed25519, which keeps handshakes cheap at both ends.
fn issue(
    chain: &Chain,
    id: ValidatorId,
    key: &SecretKey,
    provider: &CryptoProvider,
) -> Result<[Arc<CertifiedKey>; 2], Box<dyn std::error::Error + Send + Sync>> {
    let url = chain.last_entry(id).and_then(|entry| entry.api.parse::<axum::http::Uri>().ok());
    let host = url.as_ref().and_then(|url| url.host()).map(|host| host.trim_matches(['[', ']']));
    let names = [GENESIS_TLS_NAME, "localhost", "127.0.0.1"].into_iter().chain(host);
    let mut terms = CertificateParams::new(Vec::from_iter(names.map(str::to_owned)))?;
    terms.distinguished_name = named(format!("Tidewater validator {id}"));
    terms.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    terms.use_authority_key_identifier_extension = true;

    let genesis_key =
        KeyPair::from_pkcs8_der_and_sign_algo(&key.expose_pkcs8().into(), &PKCS_ED25519)?;
    let issuer = Issuer::new(authority(chain), genesis_key);
    let certified = |certificate: rcgen::Certificate, fresh: &KeyPair| {
        let secret = PrivatePkcs8KeyDer::from(fresh.serialize_der()).into();
        CertifiedKey::from_der(vec![certificate.into()], secret, provider).map(Arc::new)
    };
    let for_venues = KeyPair::generate_for(&PKCS_ED25519)?;
    let for_browsers = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok([
        certified(terms.signed_by(&for_venues, &issuer)?, &for_venues)?,
        certified(terms.self_signed(&for_browsers)?, &for_browsers)?,
    ])
}

fn load(
    certificate: &Path,
    key: &Path,
    provider: &CryptoProvider,
) -> Result<Arc<CertifiedKey>, FileError> {
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain: Vec<_> = chain.map_err(|why| CERTIFICATE.error(certificate, why))?;
    // The parser's own words could quote the secret.
    let secret = PrivateKeyDer::from_pem_file(key).map_err(|_| {
        CERTIFICATE_KEY.error(key, "it cannot be read, or is no private key in PEM")
    })?;
    CertifiedKey::from_der(chain, secret, provider).map(Arc::new).map_err(|why| {
        CERTIFICATE.error(certificate, format!("it must be PEM, and go with `tls_key`: {why}"))
    })
}

/// A validator's key as a certificate authority, for programs such as `curl --cacert`.
///
/// Its signature is blank, since anyone can make this from the genesis and nobody checks a root's.
pub fn authority_pem(chain: &Chain, id: ValidatorId) -> Option<String> {
    struct Unsigned([u8; 32]);

    impl PublicKeyData for Unsigned {
        fn der_bytes(&self) -> &[u8] {
            &self.0
        }

        fn algorithm(&self) -> &'static SignatureAlgorithm {
            &PKCS_ED25519
        }
    }

    impl SigningKey for Unsigned {
        fn sign(&self, _: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
            Ok(vec![0; 64])
        }
    }

    let key = Unsigned(chain.last_entry(id)?.key.to_bytes());
    Some(authority(chain).self_signed(&key).expect("its terms are ours").pem())
}

/// The authority's name is the chain id, so a certificate is of no use on another chain.
fn authority(chain: &Chain) -> CertificateParams {
    let mut terms = CertificateParams::default();
    terms.distinguished_name = named(chain.id().to_string());
    terms.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    terms
}

fn named(common_name: String) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, common_name);
    name
}
