//! Making sure that the other end of an `https` connection is the validator that was dialled.
//!
//! A validator's key in the genesis is the one authority for its certificate. An ordinary one would
//! show only who owns the host now, who may not be the validator. Only privacy rests on this: every
//! answer is verified whoever gave it.

use std::io;
use std::sync::Arc;

use rustls::pki_types::TrustAnchor;
use rustls::{ClientConfig, RootCertStore};
use tidewater_types::api::GENESIS_TLS_NAME;
use tidewater_types::{Chain, ValidatorId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// The DER that precedes a common name of 64 characters, and an Ed25519 key (RFC 8410), each
/// without its outer `SEQUENCE`.
const NAME_PREFIX: &[u8] = b"\x31\x49\x30\x47\x06\x03\x55\x04\x03\x0c\x40";
const KEY_PREFIX: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const IMPOSTOR: &str = "its certificate is not by that validator's key in the genesis, so nothing \
                        was sent. A proxy must pass TCP through, and not end TLS. If the validator \
                        has moved, run `tidewater genesis update`";

pub(crate) struct Tls(TlsConnector);

impl Tls {
    /// `None` unless the chain has that validator.
    pub fn new(chain: &Chain, id: ValidatorId) -> Option<Self> {
        let anchor = TrustAnchor {
            subject: [NAME_PREFIX, chain.id().to_string().as_bytes()].concat().into(),
            subject_public_key_info: [KEY_PREFIX, &chain.validator_key(id)?.to_bytes()]
                .concat()
                .into(),
            name_constraints: None,
        };
        Some(Self(connector(RootCertStore { roots: vec![anchor] })))
    }

    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let name = GENESIS_TLS_NAME.try_into().expect("it is a name");
        self.0.connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(_)) => io::Error::other(IMPOSTOR),
                _ => error,
            }
        })
    }
}

fn connector(roots: RootCertStore) -> TlsConnector {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    Arc::new(config).into()
}
