//! Mutual TLS: which member a client certificate stands for.
//!
//! The handshake proves that the caller holds the certificate's key. The chain then says whose key
//! that is, so nothing else in the certificate is believed: not its issuer, its signature or its
//! dates. A read key's certificate also carries its venue's [`Delegation`], and one that
//! acts for a key in a device carries a [`Deputy`].
//!
//! Invariant: nothing is remembered, and only their expiry depends on a clock.

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, PeerMisbehaved,
    SignatureScheme,
};
use tidewater_types::api::{Code, Delegation, Deputy, issuer_name};
use tidewater_types::{Chain, Epoch, PublicKey, Timestamp, VenueId};
use webpki::EndEntityCert;

use crate::Refusal;
use crate::party::Party;

/// The DER that precedes an Ed25519 public key (RFC 8410).
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
use crate::LedgerNews;

/// A venue, its readers or an auditor, and until when a connection is theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Member {
    pub party: Party,
    pub until: Option<Timestamp>,
    /// Of a read key, the id by which its venue revokes it.
    pub revoking_id: Option<u64>,
    /// False if the caller has only [named](Self::named) it.
    pub is_proved: bool,
}

impl From<Party> for Member {
    fn from(party: Party) -> Self {
        Self { party, until: None, revoking_id: None, is_proved: true }
    }
}

impl Member {
    /// The member whose `certificate` this is. The handshake must have finished.
    pub fn of(chain: &Chain, certificate: &CertificateDer<'_>) -> Result<Self, Refusal> {
        Self::find(chain, certificate).ok_or_else(|| {
            Refusal::new(
                Code::BadCredential,
                "the client certificate is of neither a venue's key nor a read key on this chain, nor \
                 an auditor's; check the key, which a hand-over may have ended",
            )
        })?
    }

    fn find(chain: &Chain, certificate: &CertificateDer<'_>) -> Option<Result<Self, Refusal>> {
        let certificate = EndEntityCert::try_from(certificate).ok()?;
        let key = certificate.subject_public_key_info();
        let key = PublicKey::from_bytes(key.strip_prefix(KEY_PREFIX)?.try_into().ok()?);
        let deputy = certificate.valid_uri_names().find_map(Deputy::from_uri);
        let delegation = certificate.valid_uri_names().find_map(Delegation::from_uri);
        Self::holding(chain, key, deputy, delegation)
    }

    /// The member that has proved `key`, and shows those papers for it.
    pub fn holding(
        chain: &Chain,
        mut key: PublicKey,
        deputy: Option<Deputy>,
        delegation: Option<Delegation>,
    ) -> Option<Result<Self, Refusal>> {
        if let Some(deputy) = deputy {
            if deputy.key != key || !deputy.is_signed(chain) {
                return None;
            }
            if deputy.valid_until < crate::wall_clock() {
                let advice = "the key that your device certified has expired; correct your clock";
                return Some(Err(Refusal::new(Code::BadCredential, advice)));
            }
            key = deputy.principal;
        }
        if let Some(venue) = chain.charter().venue_of(&key) {
            return Some(Ok(Party::Venue(venue).into()));
        }
        if chain.latest().charter().has_auditor(&key) {
            return Some(Ok(Party::Auditor(key.to_bytes()).into()));
        }
        if chain.latest().charter().validator_of(&key).is_some() {
            return Some(Ok(Party::Validators.into()));
        }
        let mut ended = (0..chain.epoch().0).filter_map(|epoch| chain.in_epoch(Epoch(epoch)));
        if let Some(venue) = ended.find_map(|then| then.charter().venue_of(&key)) {
            let advice = format!("this key of venue {venue} has been replaced; use its new one");
            return Some(Err(Refusal::new(Code::BadCredential, advice)));
        }
        let delegation = delegation?;
        let (party, until) = (Party::Reader(delegation.venue), Some(delegation.valid_until));
        let reader = Self { until, revoking_id: Some(delegation.revoking_id()), ..party.into() };
        let lapsed = "a restart of the chain has ended the read keys that were made without \
                      knowing of it; have the venue delegate another";
        let reader = match delegation.has_lapsed(chain) {
            true => Err(Refusal::new(Code::BadCredential, lapsed)),
            false => Ok(reader),
        };
        (delegation.key == key && delegation.is_signed(chain)).then_some(reader)
    }

    /// The member that a [share header](tidewater_types::api::SHARE_HEADER) names. It proves nothing.
    pub fn named(chain: &Chain, header: &str) -> Option<Self> {
        let unproved = |party: Party| Self { is_proved: false, ..party.into() };
        if header == "auditor" {
            let key = chain.latest().charter().auditors.first()?.key.to_bytes();
            return Some(unproved(Party::Auditor(key)));
        }
        let (role, number) = header.split_once(' ')?;
        let venue = VenueId(number.parse().ok()?);
        let party = match role {
            "venue" => Party::Venue(venue),
            "reader" => Party::Reader(venue),
            _ => return None,
        };
        chain.venue_key(venue).map(|_| unproved(party))
    }

    /// Whether it is no longer an auditor, or its venue's key or the validators have changed since it
    /// was `known_in`.
    pub fn is_revoked(&self, known_in: Epoch, chain: &Chain) -> bool {
        let (then, now) = (chain.in_epoch(known_in).expect("it was known"), chain.latest());
        if let Party::Auditor(key) = self.party {
            return now.charter().auditors.iter().all(|auditor| auditor.key.to_bytes() != key);
        }
        if self.party == Party::Validators {
            return then.charter().validators != now.charter().validators;
        }
        self.party.venue().is_some_and(|venue| then.venue_key(venue) != now.venue_key(venue))
    }
}

/// A member's key, which was good in the epoch `known_in`.
#[derive(Clone, Copy)]
pub(crate) struct Credential {
    pub(super) member: Member,
    pub(super) known_in: Epoch,
}

impl Credential {
    /// Whether the caller has shown that it holds the key.
    pub(crate) fn is_proved(&self) -> bool {
        self.member.is_proved
    }

    /// Why it is good no longer. A request can last 40 s, so this is asked again after each read.
    pub(crate) fn lapse(&self, chain: &Chain, ledger: Option<&LedgerNews>) -> Option<Refusal> {
        let Member { party, until, revoking_id, .. } = self.member;
        let read_key = party.venue().zip(revoking_id).zip(ledger);
        let why = if until.is_some_and(|until| until < crate::wall_clock()) {
            "the read key has expired; have its venue delegate another"
        } else if self.member.is_revoked(self.known_in, chain) {
            "the council has replaced or removed this venue's or auditor's key"
        } else if read_key.is_some_and(|((venue, id), ledger)| ledger.has_revoked(venue, id)) {
            "its venue has revoked this read key"
        } else {
            return None;
        };
        Some(Refusal::new(Code::BadCredential, why))
    }
}

/// Asks for a client certificate, and takes any whose Ed25519 key has signed the handshake.
///
/// An unknown key is refused afterwards, in HTTP, since a TLS alert could not say what to do.
#[derive(Debug)]
pub(super) struct ProofOfKey {
    algorithms: WebPkiSupportedAlgorithms,
    /// With none, a browser would ask its user to choose among all their certificates.
    issuer_hint: [DistinguishedName; 1],
}

impl ProofOfKey {
    pub fn new(chain: &Chain, algorithms: WebPkiSupportedAlgorithms) -> Self {
        Self { algorithms, issuer_hint: [DistinguishedName::in_sequence(&issuer_name(chain))] }
    }
}

impl ClientCertVerifier for ProofOfKey {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.issuer_hint
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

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
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        // A large RSA key would cost more than an arrival pays for.
        if signature.scheme != SignatureScheme::ED25519 {
            return Err(PeerMisbehaved::SignedHandshakeWithUnadvertisedSigScheme.into());
        }
        verify_tls13_signature(transcript, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
