//! Mutual TLS: the validator that was dialled proves its key, and the caller proves its own.
//!
//! A validator's key in the genesis is the one authority for its certificate. An ordinary one would
//! show only who owns the host now, who may not be the validator. Only privacy rests on this: every
//! answer is verified whoever gave it.

use std::io;
use std::sync::Arc;

use rcgen::{
    Certificate, CertificateParams, DistinguishedName, DnType, KeyPair, PKCS_ED25519, SanType,
};
use rustls::pki_types::{PrivatePkcs8KeyDer, TrustAnchor};
use rustls::{ClientConfig, RootCertStore};
use tidewater_types::api::{GENESIS_TLS_NAME, Identity, Signer, issuer_name};
use tidewater_types::{Chain, ValidatorId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// The DER that precedes an Ed25519 key (RFC 8410), without its outer `SEQUENCE`.
const KEY_PREFIX: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const IMPOSTOR: &str = "its certificate is not by that validator's key in the genesis, so nothing \
                        was sent. A proxy must pass TCP through, and not end TLS. If the validator \
                        has moved, run `tidewater genesis update`";

/// Shakes hands over `socket` with a validator of `chain`, as `identity` or as a stranger.
pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
    chain: &Chain,
    id: ValidatorId,
    identity: Option<&Identity>,
    socket: S,
) -> io::Result<TlsStream<S>> {
    let connector = TlsConnector::from(Arc::new(config(chain, id, identity)));
    let name = GENESIS_TLS_NAME.try_into().expect("it is a name");
    connector.connect(name, socket).await.map_err(|error| {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => io::Error::other(IMPOSTOR),
            _ => error,
        }
    })
}

/// The client certificate of `identity` **and its private key**, in PEM, as `curl --cert` takes them.
pub fn expose_pem(chain: &Chain, identity: &Identity) -> String {
    let (certificate, key) = certify(chain, identity);
    certificate.pem() + &key.serialize_pem()
}

fn config(chain: &Chain, id: ValidatorId, identity: Option<&Identity>) -> ClientConfig {
    let key = chain.validator_key(id).expect("the chain has that validator");
    let anchor = TrustAnchor {
        subject: issuer_name(chain).into(),
        subject_public_key_info: [KEY_PREFIX, &key.to_bytes()].concat().into(),
        name_constraints: None,
    };
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .with_root_certificates(RootCertStore { roots: vec![anchor] });
    let mut config = match identity.map(|identity| certify(chain, identity)) {
        Some((certificate, key)) => {
            let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
            builder.with_client_auth_cert(vec![certificate.into()], key).expect("they go together")
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![b"h2".into()];
    config
}

/// A self-signed certificate. A validator reads only its key, and a read key's delegation.
fn certify(chain: &Chain, identity: &Identity) -> (Certificate, KeyPair) {
    let mut terms = CertificateParams::default();
    terms.distinguished_name = DistinguishedName::new();
    terms.distinguished_name.push(DnType::CommonName, chain.id().to_string());
    if let Signer::Reader(delegation) = identity.signer() {
        let uri = delegation.to_uri().try_into().expect("it is ASCII");
        terms.subject_alt_names = vec![SanType::URI(uri)];
    }
    let secret = identity.key().expose_pkcs8().into();
    let key =
        KeyPair::from_pkcs8_der_and_sign_algo(&secret, &PKCS_ED25519).expect("any seed is a key");
    (terms.self_signed(&key).expect("its terms are ours"), key)
}
