//! Checking a PostgreSQL server's certificate, as `psql` does with `sslmode=verify-full`.
//!
//! The web's rules come first. They refuse what the recipes in PostgreSQL's manual make: version 1,
//! a name only in the subject, or a server that is its own authority. So such a certificate gets a
//! second hearing, but only from authorities that the user has named.

use rustls::CertificateError::{self, BadEncoding, BadSignature, UnknownIssuer};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, CertificateRevocationListDer, IpAddr, ServerName, SubjectPublicKeyInfoDer,
    UnixTime,
};
use rustls::server::ParsedCertificate;
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use x509_parser::oid_registry::{OID_PKCS1_SHA1WITHRSA, OID_SHA1_WITH_RSA};
use x509_parser::prelude::{
    ASN1Time, CertificateRevocationList, FromDer, GeneralName, ParsedExtension, X509Certificate,
    X509Version,
};

const MOST_INTERMEDIATES: usize = 6;

#[derive(Debug)]
pub(super) enum Authorities {
    /// By `sslrootcert`.
    Named(Vec<CertificateDer<'static>>),
    System(Vec<CertificateDer<'static>>),
}

#[derive(Debug)]
pub(super) struct Verifier {
    pub authorities: Authorities,
    /// If there are any, each issuer on the path must have a current one among them.
    pub revocations: Option<Vec<CertificateRevocationListDer<'static>>>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        server: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (Authorities::Named(roots) | Authorities::System(roots)) = &self.authorities;
        let by_the_webs_rules = ParsedCertificate::try_from(server).and_then(|server| {
            let (mut store, all) = (RootCertStore::empty(), self.algorithms.all);
            store.add_parsable_certificates(roots.iter().cloned());
            verify_server_cert_signed_by_trust_anchor(&server, &store, intermediates, now, all)?;
            verify_server_name(&server, name)
        });
        let path = path_to_root(server, intermediates, roots);
        if let Err(refusal) = by_the_webs_rules {
            let parsed = parse(server)?;
            let is_plain = roots.contains(server) || parsed.subject_alternative_name() == Ok(None);
            if !is_plain || matches!(self.authorities, Authorities::System(_)) {
                return Err(refusal);
            }
            check_plain(&path.clone()?, name)?;
        }
        if let Some(lists) = &self.revocations {
            path?.windows(2).try_for_each(|pair| check_unrevoked(&pair[0], &pair[1], lists))?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        server: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = public_key(server)?;
        let key = webpki::RawPublicKeyEntity::try_from(&key).or(Err(BadEncoding))?;
        let fitting = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signed.scheme);
        let mut fitting = fitting.flat_map(|(_, algorithms)| *algorithms);
        let holds =
            fitting.any(|&it| key.verify_signature(it, message, signed.signature()).is_ok());
        Ok(holds.then(HandshakeSignatureValid::assertion).ok_or(BadSignature)?)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        server: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(message, &public_key(server)?, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn parse<'a>(der: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>, CertificateError> {
    X509Certificate::from_der(der).map(|(_, certificate)| certificate).or(Err(BadEncoding))
}

/// The key in a certificate of any version.
pub(super) fn public_key<'a>(
    der: &'a CertificateDer<'_>,
) -> Result<SubjectPublicKeyInfoDer<'a>, CertificateError> {
    Ok(parse(der)?.tbs_certificate.subject_pki.raw.into())
}

/// The server's certificate, and then the authority that signed each, up to one of `roots`.
fn path_to_root<'a>(
    server: &'a CertificateDer<'_>,
    intermediates: &'a [CertificateDer<'_>],
    roots: &'a [CertificateDer<'_>],
) -> Result<Vec<X509Certificate<'a>>, CertificateError> {
    let mut path = vec![parse(server)?];
    for below in 0..=MOST_INTERMEDIATES {
        let child = &path[below];
        let has_signed = |issuer: &X509Certificate| {
            issuer.subject().as_raw() == child.issuer().as_raw()
                && child.verify_signature(Some(issuer.public_key())).is_ok()
        };
        let may_sign = |issuer: &X509Certificate| {
            let limits = issuer.basic_constraints().ok().flatten().map(|it| it.value);
            let is_deep_enough = |most| below <= most as usize;
            limits.is_some_and(|it| it.ca && it.path_len_constraint.is_none_or(is_deep_enough))
                && issuer.key_usage().is_ok_and(|it| it.is_none_or(|it| it.value.key_cert_sign()))
        };
        let is_root = |root: &X509Certificate| {
            may_sign(root) || root.version() == X509Version::V1 || root == child
        };
        let signers = |among: &'a [CertificateDer]| among.iter().flat_map(parse).filter(has_signed);
        // A file may hold both an authority's expired certificate and its renewed one.
        if let Some(root) = signers(roots).filter(is_root).max_by_key(|it| it.validity().is_valid())
        {
            path.push(root);
            return Ok(path);
        }
        let next = signers(intermediates).find(|it| may_sign(it) && it.validity().is_valid());
        path.push(next.ok_or(UnknownIssuer)?);
    }
    Err(UnknownIssuer)
}

/// Checks a path's dates, uses and name. It refuses any restriction that it does not itself check.
fn check_plain(path: &[X509Certificate], name: &ServerName) -> Result<(), CertificateError> {
    for (at, certificate) in path.iter().enumerate() {
        if !certificate.validity().is_valid() {
            return Err(CertificateError::Expired);
        }
        let weak = [OID_PKCS1_SHA1WITHRSA, OID_SHA1_WITH_RSA];
        if at + 1 < path.len() && weak.contains(&certificate.signature_algorithm.algorithm) {
            return Err(BadSignature);
        }
        let allows = certificate.extensions().iter().all(|it| match it.parsed_extension() {
            ParsedExtension::ExtendedKeyUsage(usage) => usage.server_auth,
            ParsedExtension::BasicConstraints(_)
            | ParsedExtension::KeyUsage(_)
            | ParsedExtension::SubjectAlternativeName(_) => true,
            ParsedExtension::NameConstraints(_) | ParsedExtension::ParseError { .. } => false,
            _ => !it.critical,
        });
        if !allows {
            return Err(CertificateError::InvalidPurpose);
        }
    }
    has_name(&path[0], name).then_some(()).ok_or(CertificateError::NotValidForName)
}

/// The subject's common name counts only in a certificate with no alternative names.
fn has_name(certificate: &X509Certificate, name: &ServerName) -> bool {
    let host = name.to_str();
    let matches = |pattern: &str| match (pattern.strip_prefix("*."), name) {
        (Some(parent), ServerName::DnsName(_)) => {
            host.split_once('.').is_some_and(|(_, rest)| rest.eq_ignore_ascii_case(parent))
        }
        _ => pattern.eq_ignore_ascii_case(&host),
    };
    let Ok(Some(names)) = certificate.subject_alternative_name() else {
        let common = certificate.subject().iter_common_name().next();
        return common.is_some_and(|common| common.as_str().is_ok_and(matches));
    };
    names.value.general_names.iter().any(|given| match (given, name) {
        (GeneralName::DNSName(pattern), _) => matches(pattern),
        (GeneralName::IPAddress(it), ServerName::IpAddress(IpAddr::V4(ip))) => it == ip.as_ref(),
        (GeneralName::IPAddress(it), ServerName::IpAddress(IpAddr::V6(ip))) => it == ip.as_ref(),
        _ => false,
    })
}

/// `openssl ca` writes lists of version 1 by default, which the web's rules also refuse.
fn check_unrevoked(
    certificate: &X509Certificate,
    issuer: &X509Certificate,
    lists: &[CertificateRevocationListDer],
) -> Result<(), CertificateError> {
    let (now, mut verdict) = (ASN1Time::now(), Err(CertificateError::UnknownRevocationStatus));
    for list in lists {
        let (_, list) = CertificateRevocationList::from_der(list).or(Err(BadEncoding))?;
        if list.issuer().as_raw() != issuer.subject().as_raw()
            || list.verify_signature(issuer.public_key()).is_err()
        {
            continue;
        }
        if list.iter_revoked_certificates().any(|it| *it.serial() == certificate.serial) {
            return Err(CertificateError::Revoked);
        }
        let is_current = list.last_update() <= now && list.next_update().is_none_or(|it| now <= it);
        verdict =
            verdict.or(is_current.then_some(()).ok_or(CertificateError::ExpiredRevocationList));
    }
    verdict
}
