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
        let is_named = matches!(self.authorities, Authorities::Named(_));
        let path = path_to_root(server, intermediates, roots, &self.algorithms);
        if let Err(refusal) = by_the_webs_rules {
            let parsed = parse(server)?;
            let is_plain = roots.contains(server) || parsed.subject_alternative_name() == Ok(None);
            if !is_plain || !is_named {
                return Err(refusal);
            }
            // Only the web's rules check an authority's constraints on names.
            let is_free = path.clone()?.iter().all(|it| it.name_constraints() == Ok(None));
            if !is_free || !has_name(&parsed, name) {
                return Err(CertificateError::NotValidForName.into());
            }
        }
        // The web's rules take an authority as it is, whatever its dates and uses.
        if is_named {
            path.clone()?.iter().try_for_each(check_dates_and_uses)?;
        }
        if !may_serve(&parse(server)?) {
            return Err(CertificateError::InvalidPurpose.into());
        }
        if let Some(lists) = &self.revocations {
            let path = path?;
            for (certificate, issuer) in path.iter().zip(path[1..].iter().chain(path.last())) {
                check_unrevoked(certificate, issuer, lists, &self.algorithms)?;
            }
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

fn is_self_issued(certificate: &X509Certificate) -> bool {
    certificate.subject().as_raw() == certificate.issuer().as_raw()
}

fn has_signed(
    issuer: &X509Certificate,
    (message, signature): (&[u8], &[u8]),
    algorithms: &WebPkiSupportedAlgorithms,
) -> bool {
    let key = SubjectPublicKeyInfoDer::from(issuer.public_key().raw);
    webpki::RawPublicKeyEntity::try_from(&key).is_ok_and(|key| {
        algorithms.all.iter().any(|&it| key.verify_signature(it, message, signature).is_ok())
    })
}

/// The server's certificate, and then the authority that signed each, up to one of `roots` that
/// signed itself. A file of roots often holds their intermediates too.
fn path_to_root<'a>(
    server: &'a CertificateDer<'_>,
    intermediates: &'a [CertificateDer<'_>],
    roots: &'a [CertificateDer<'_>],
    algorithms: &WebPkiSupportedAlgorithms,
) -> Result<Vec<X509Certificate<'a>>, CertificateError> {
    let mut path = vec![parse(server)?];
    for below in 0..=MOST_INTERMEDIATES {
        let child = &path[below];
        let is_issuer = |issuer: &X509Certificate| {
            let signed = (child.tbs_certificate.as_ref(), child.signature_value.as_ref());
            issuer.subject().as_raw() == child.issuer().as_raw()
                && has_signed(issuer, signed, algorithms)
        };
        let usage = |it: &X509Certificate| Some(it.key_usage().ok()??.value.key_cert_sign());
        let may_sign = |issuer: &X509Certificate| {
            let limits = issuer.basic_constraints().ok().flatten().map(|it| it.value);
            let is_deep_enough = |most| below <= most as usize;
            limits.is_some_and(|it| it.ca && it.path_len_constraint.is_none_or(is_deep_enough))
                && usage(issuer) != Some(false)
        };
        let is_root = |root: &X509Certificate| {
            let is_old = root.version() == X509Version::V1 || usage(root) == Some(true);
            let is_old = is_old && is_self_issued(root) && root.basic_constraints() == Ok(None);
            may_sign(root) || is_old || root == child
        };
        let issuers = |among: &'a [CertificateDer]| among.iter().flat_map(parse).filter(is_issuer);
        // A file may hold both an authority's expired certificate and its renewed one.
        let root = issuers(roots).filter(is_root).max_by_key(|it| it.validity().is_valid());
        let is_last = root.as_ref().is_some_and(is_self_issued);
        let other = || issuers(intermediates).find(|it| may_sign(it) && it.validity().is_valid());
        let Some(next) = root.or_else(other) else { break };
        path.push(next);
        if is_last {
            return Ok(path);
        }
    }
    Err(UnknownIssuer)
}

/// Whether the key is for a server's handshakes. The web's rules read neither of these extensions.
fn may_serve(server: &X509Certificate) -> bool {
    server.extensions().iter().all(|it| match it.parsed_extension() {
        ParsedExtension::KeyUsage(usage) => {
            usage.digital_signature() || usage.key_encipherment() || usage.key_agreement()
        }
        ParsedExtension::NSCertType(kind) => kind.ssl_server(),
        _ => true,
    })
}

/// It also refuses any critical extension that nothing here checks.
fn check_dates_and_uses(certificate: &X509Certificate) -> Result<(), CertificateError> {
    if !certificate.validity().is_valid() {
        return Err(CertificateError::Expired);
    }
    let allows = certificate.extensions().iter().all(|it| match it.parsed_extension() {
        ParsedExtension::ExtendedKeyUsage(usage) => usage.server_auth,
        ParsedExtension::BasicConstraints(_)
        | ParsedExtension::CertificatePolicies(_)
        | ParsedExtension::KeyUsage(_)
        | ParsedExtension::NameConstraints(_)
        | ParsedExtension::SubjectAlternativeName(_) => true,
        _ => !it.critical,
    });
    allows.then_some(()).ok_or(CertificateError::InvalidPurpose)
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
    algorithms: &WebPkiSupportedAlgorithms,
) -> Result<(), CertificateError> {
    let (now, mut verdict) = (ASN1Time::now(), Err(CertificateError::UnknownRevocationStatus));
    for list in lists {
        let (_, list) = CertificateRevocationList::from_der(list).or(Err(BadEncoding))?;
        let signed = (list.tbs_cert_list.as_ref(), list.signature_value.as_ref());
        if list.issuer().as_raw() != issuer.subject().as_raw()
            || !has_signed(issuer, signed, algorithms)
        {
            continue;
        }
        if list.iter_revoked_certificates().any(|it| *it.serial() == certificate.serial) {
            return Err(CertificateError::Revoked);
        }
        let may_list = issuer.key_usage().is_ok_and(|it| it.is_none_or(|it| it.value.crl_sign()));
        if !may_list || !covers(&list, certificate) {
            continue;
        }
        let is_current = list.last_update() <= now && list.next_update().is_none_or(|it| now <= it);
        verdict =
            verdict.or(is_current.then_some(()).ok_or(CertificateError::ExpiredRevocationList));
    }
    verdict
}

/// Whether the list would name the certificate if that were revoked. An authority may divide its lists.
fn covers(list: &CertificateRevocationList, certificate: &X509Certificate) -> bool {
    let is_listed_at = |place| {
        certificate.extensions().iter().any(|it| {
            matches!(it.parsed_extension(), ParsedExtension::CRLDistributionPoints(places)
                if places.iter().any(|it| it.distribution_point.as_ref() == Some(place)))
        })
    };
    list.extensions().iter().all(|it| match it.parsed_extension() {
        ParsedExtension::IssuingDistributionPoint(scope) => {
            let is_of_others = match certificate.is_ca() {
                true => scope.only_contains_user_certs,
                false => scope.only_contains_ca_certs,
            };
            !(is_of_others || scope.only_contains_attribute_certs || scope.indirect_crl)
                && scope.only_some_reasons.is_none()
                && scope.distribution_point.as_ref().is_none_or(is_listed_at)
        }
        _ => !it.critical,
    })
}
