//! Making sure that the other end of an `https` connection is the validator that was dialled.
//!
//! A validator's key is the one authority for its certificate. A proxy in front of it cannot have
//! such a certificate, so an ordinary one for the URL's host is taken too. Every proof is verified
//! whoever gave it. What rests on the certificate is privacy, and that answers which are counted as
//! different validators' are so: their latest heights and epochs, and their clocks.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use rustls::pki_types::{ServerName, TrustAnchor};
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

/// The system's authorities, or those that `SSL_CERT_FILE` names. Read when first needed.
static ORDINARY: LazyLock<TlsConnector> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    connector(roots)
});

pub(crate) struct Tls {
    by_genesis_key: TlsConnector,
    host: ServerName<'static>,
    expects_ordinary: AtomicBool,
}

impl Tls {
    /// `None` unless `host` is a name or an address.
    pub fn new(chain: &Chain, id: ValidatorId, host: &str) -> Option<Self> {
        let anchor = TrustAnchor {
            subject: [NAME_PREFIX, chain.id().to_string().as_bytes()].concat().into(),
            subject_public_key_info: [KEY_PREFIX, &chain.validator_key(id)?.to_bytes()]
                .concat()
                .into(),
            name_constraints: None,
        };
        Some(Self {
            by_genesis_key: connector(RootCertStore { roots: vec![anchor] }),
            host: host.trim_matches(['[', ']']).to_owned().try_into().ok()?,
            expects_ordinary: AtomicBool::new(false),
        })
    }

    /// Shakes hands on a socket from `dial`, expecting the kind of certificate that last served.
    /// If that fails, it tries the other kind on a second socket.
    pub async fn connect<S, F>(&self, dial: impl Fn() -> F) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
        F: Future<Output = io::Result<S>>,
    {
        let handshake = |ordinary, socket| match ordinary {
            true => ORDINARY.connect(self.host.clone(), socket),
            false => {
                let name = GENESIS_TLS_NAME.try_into().expect("it is a name");
                self.by_genesis_key.connect(name, socket)
            }
        };
        let ordinary = self.expects_ordinary.load(Relaxed);
        let first_error = match handshake(ordinary, dial().await?).await {
            Ok(stream) => return Ok(stream),
            Err(error) => error,
        };
        let stream = handshake(!ordinary, dial().await?).await.map_err(|_| first_error)?;
        self.expects_ordinary.store(!ordinary, Relaxed);
        Ok(stream)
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
