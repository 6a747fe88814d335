//! TLS 1.3 between validators, each known by the Ed25519 key that the genesis gives it.
//!
//! Keys are presented raw (RFC 7250), so there is no certificate to parse. The chain id is the
//! application protocol's name, which both sides' handshake signatures cover. Those signatures
//! begin with 64 spaces, and so can never pass for a vertex's or a header's.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use tidewater_types::{Chain, PublicKey, Roster, SecretKey, ValidatorId};

use super::session::Key;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-tidewater-packets";
/// The DER that precedes an Ed25519 public key (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// One validator's side of every handshake.
pub(super) struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    pins: Arc<Pins>,
}

impl Tls {
    pub fn new(chain: Arc<Chain>, key: &SecretKey) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let identity = Arc::new(CertifiedKey::new(
            vec![[PUBLIC_PREFIX, &key.public().to_bytes()].concat().into()],
            provider
                .key_provider
                .load_private_key(PrivatePkcs8KeyDer::from(key.expose_pkcs8()).into())?,
        ));
        let protocols = vec![format!("tidewater/{}", chain.id()).into_bytes()];
        let pins = Arc::new(Pins {
            roster: chain.roster(None).into(),
            algorithms: provider.signature_verification_algorithms,
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(pins.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(pins.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = protocols;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { client: Arc::new(client), server: Arc::new(server), pins })
    }

    pub fn set_roster(&self, roster: &Roster) {
        self.pins.roster().clone_from(roster);
    }

    pub fn dial(&self, address: IpAddr) -> Result<Connection, Error> {
        Ok(ClientConnection::new(self.client.clone(), address.into())?.into())
    }

    pub fn answer(&self) -> Result<Connection, Error> {
        Ok(ServerConnection::new(self.server.clone())?.into())
    }

    /// Who is at the other end of a finished handshake.
    pub fn peer(&self, session: &Connection) -> Result<ValidatorId, Error> {
        session.alpn_protocol().ok_or(Error::NoApplicationProtocol)?;
        let key = session.peer_certificates().and_then(<[_]>::first);
        self.pins.owner(key.ok_or(Error::NoCertificatesPresented)?)
    }
}

/// The keys with which one side of a finished handshake seals its packets, and opens the other's.
pub(super) fn packet_keys(session: &Connection, dialled: bool) -> Result<(Key, Key), Error> {
    let key = |by_dialler: bool| {
        let context: &[u8] = if by_dialler { b"dialler" } else { b"listener" };
        let secret = session.export_keying_material([0; 32], EXPORTER_LABEL, Some(context));
        secret.map(|secret| Key::new(&secret))
    };
    Ok((key(dialled)?, key(!dialled)?))
}

/// Accepts the keys of the roster, and no others.
#[derive(Debug)]
struct Pins {
    roster: Mutex<Roster>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Pins {
    fn owner(&self, presented: &CertificateDer<'_>) -> Result<ValidatorId, Error> {
        let key = presented.strip_prefix(PUBLIC_PREFIX).ok_or(CertificateError::BadEncoding)?;
        let key = PublicKey::from_bytes(key.try_into().or(Err(CertificateError::BadEncoding))?);
        self.roster().number_of(&key).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().expect("only the mesh's thread takes it")
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            transcript: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            verify_tls13_signature_with_raw_key(transcript, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pins {
    verify_raw_ed25519!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.owner(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Pins {
    verify_raw_ed25519!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.owner(key).map(|_| ClientCertVerified::assertion())
    }
}
