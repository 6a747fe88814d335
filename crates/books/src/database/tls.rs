//! TLS to PostgreSQL, from the settings and the files that `psql` reads.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, SupportedProtocolVersion};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::certificates::{Authorities, Verifier, public_key};
use super::connection_string::{Settings, invalid};
use crate::Error;

pub(super) struct Tls {
    settings: Settings,
    home: Option<PathBuf>,
}

impl Tls {
    pub fn new(settings: Settings, home: Option<PathBuf>) -> Self {
        Self { settings, home }
    }

    pub fn connector(&self) -> Result<MakeRustlsConnect, Error> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let authorities = match self.file("sslrootcert", "root.crt") {
            Some(path) if path != Path::new("system") => Authorities::Named(read_all(&path)?),
            _ => Authorities::System(rustls_native_certs::load_native_certs().certs),
        };
        let algorithms = provider.signature_verification_algorithms;
        let verifier = Verifier { authorities, revocations: self.revocations()?, algorithms };
        let builder = (ClientConfig::builder_with_provider(provider.clone()))
            .with_protocol_versions(&self.versions()?)
            .map_err(|_| invalid("ssl_max_protocol_version"))?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut config = match self.identity(&provider)? {
            Some(key) => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(key))),
            None => builder.with_no_client_auth(),
        };
        config.enable_sni = self.settings.get("sslsni").is_none_or(|value| value != "0");
        config.alpn_protocols = vec![b"postgresql".into()];
        Ok(MakeRustlsConnect::new(config))
    }

    /// The file that a setting names, or else the `usual` one in `~/.postgresql`, if that exists.
    fn file(&self, setting: &str, usual: &str) -> Option<PathBuf> {
        let usual = self.home.as_ref().map(|home| home.join(".postgresql").join(usual));
        self.settings.get(setting).map(PathBuf::from).or(usual.filter(|path| path.exists()))
    }

    fn versions(&self) -> Result<Vec<&'static SupportedProtocolVersion>, Error> {
        let minor = |name: &str, default| {
            let Some(value) = self.settings.get(name) else { return Ok(default) };
            let mut names = ["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"].iter();
            names.position(|it| it.eq_ignore_ascii_case(value)).ok_or_else(|| invalid(name))
        };
        let allowed = minor("ssl_min_protocol_version", 2)?..=minor("ssl_max_protocol_version", 3)?;
        let known = [(2, &TLS12), (3, &TLS13)].into_iter();
        Ok(known.filter(|(minor, _)| allowed.contains(minor)).map(|(_, version)| version).collect())
    }

    /// The lists of revoked certificates, if any are to be checked.
    fn revocations(&self) -> Result<Option<Vec<CertificateRevocationListDer<'static>>>, Error> {
        let (file, folder) = (self.file("sslcrl", "root.crl"), self.settings.get("sslcrldir"));
        let mut lists = file.as_deref().map(read_all).transpose()?;
        if let Some(folder) = folder.map(Path::new) {
            let lists = lists.get_or_insert_default();
            for entry in folder.read_dir().map_err(|why| unreadable(folder, why))? {
                let path = entry.map_err(|why| unreadable(folder, why))?.path();
                // `openssl rehash` ends their names with .r0, .r1 and so on.
                let number = path.extension().and_then(|it| it.to_str()?.strip_prefix('r'));
                if number.is_some_and(|number| number.parse::<u32>().is_ok()) {
                    lists.extend(read_all(&path)?);
                }
            }
        }
        Ok(lists)
    }

    /// The client's certificate, which only the server need be able to verify.
    fn identity(&self, provider: &CryptoProvider) -> Result<Option<CertifiedKey>, Error> {
        let Some(path) = self.file("sslcert", "postgresql.crt") else { return Ok(None) };
        let chain: Vec<CertificateDer> = read_all(&path)?;
        let path = self.file("sslkey", "postgresql.key").unwrap_or(path);
        let key = PrivateKeyDer::from_pem_file(&path)
            .map_err(|why| unreadable(&path, format!("{why}; `sslkey` must be unencrypted PEM")))?;
        let key =
            provider.key_provider.load_private_key(key).map_err(|why| unreadable(&path, why))?;
        if key.public_key() != public_key(&chain[0]).ok() {
            return Err(Error::Database("`sslkey` must be the key of `sslcert`".into()));
        }
        Ok(Some(CertifiedKey::new(chain, key)))
    }
}

/// Every item of one kind in a PEM file, which must have one at least.
fn read_all<T: PemObject>(path: &Path) -> Result<Vec<T>, Error> {
    match T::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(items) if items.is_empty() => Err(unreadable(path, "it has nothing of its kind in PEM")),
        items => items.map_err(|why| unreadable(path, why)),
    }
}

fn unreadable(path: &Path, why: impl Display) -> Error {
    Error::Database(format!("cannot read {}: {why}", path.display()))
}
