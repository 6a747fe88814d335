//! A PostgreSQL connection string, with the settings of TLS and the variables that `psql` takes.
//!
//! No error quotes the string, which may hold a password.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use regex_lite::{Captures, Regex};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::Error;

/// The settings that the library's parser does not know, or knows only some values of.
const OURS: [&str; 7] = [
    "gssencmode",
    "client_encoding",
    "sslmode",
    "sslrootcert",
    "sslcert",
    "sslkey",
    "call_timeout",
];
const DEFAULT_CALL_TIMEOUT_S: u64 = 60;

pub(super) struct Target {
    pub config: Config,
    pub tls: Option<Tls>,
    /// How long the server may stay silent in any one call.
    pub call_timeout: Duration,
}

/// The paths of PEM files.
pub(super) struct Tls {
    authority: Option<String>,
    certificate: Option<String>,
    key: Option<String>,
}

impl Target {
    /// `variable` gives the environment, which fills in what `text` leaves out.
    pub fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self, Error> {
        let (mut config, ours) = split(text)?;
        let variable = |name: &str| variable(name).filter(|value| !value.is_empty());
        fill_in(&mut config, &variable)?;
        let setting = |name: &str| {
            ours.get(name).cloned().or_else(|| variable(&format!("PG{}", name.to_uppercase())))
        };
        // The library has no Kerberos. It always speaks UTF-8, so `client_encoding` is ignored.
        if ours.get("gssencmode").is_some_and(|mode| mode != "disable" && mode != "prefer") {
            return Err(invalid("gssencmode"));
        }
        let wants_tls = match setting("sslmode").as_deref() {
            Some("disable") => false,
            // PostgreSQL's own default would let anyone on the path turn TLS off.
            None | Some("allow" | "prefer") => is_remote(&config),
            Some("require" | "verify-ca" | "verify-full") => true,
            Some(_) => return Err(invalid("sslmode")),
        };
        config.ssl_mode(if wants_tls { SslMode::Require } else { SslMode::Disable });
        let tls = wants_tls.then(|| Tls {
            authority: setting("sslrootcert").filter(|path| path != "system"),
            certificate: setting("sslcert"),
            key: setting("sslkey"),
        });
        let seconds = ours.get("call_timeout").map_or(Ok(DEFAULT_CALL_TIMEOUT_S), |it| it.parse());
        let seconds = seconds.ok().filter(|&it| it > 0).ok_or_else(|| invalid("call_timeout"))?;
        Ok(Self { config, tls, call_timeout: Duration::from_secs(seconds) })
    }
}

fn invalid(name: &str) -> Error {
    Error::Database(format!("invalid value for `{name}`"))
}

/// Takes out [`OURS`], and has the library parse the rest.
fn split(text: &str) -> Result<(Config, BTreeMap<String, String>), Error> {
    static SETTING: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(\w+)\s*=\s*(?:'((?:\\.|[^'\\])*)'|((?:\\.|[^\s\\])*))").expect("it is valid")
    });
    let mut ours = BTreeMap::new();
    let mut takes = |name: &str, value: &str| {
        OURS.contains(&name).then(|| ours.insert(name.to_owned(), value.to_owned())).is_some()
    };
    let config = if text.starts_with("postgresql://") || text.starts_with("postgres://") {
        // A password may have a question mark.
        let login = text.find('@').filter(|&at| text[..at].matches('/').count() == 2).unwrap_or(0);
        let (place, query) = text[login..].split_once('?').unwrap_or((&text[login..], ""));
        let theirs = query.split('&').filter(|pair| {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            !takes(name, &percent_encoding::percent_decode_str(value).decode_utf8_lossy())
        });
        // The parser's errors quote what it could not read. Only in a URL is that never a password.
        format!("{}{place}?{}", &text[..login], Vec::from_iter(theirs).join("&")).parse()?
    } else {
        // Settings with semicolons between them would be read as one long value.
        if text.is_empty() || text.contains(';') && !text.trim().contains(char::is_whitespace) {
            return Err(Error::BadLocation);
        }
        let theirs = SETTING.replace_all(text, |found: &Captures| {
            let value = found.get(2).or(found.get(3)).map_or("", |value| value.as_str());
            if takes(&found[1], value) { String::new() } else { found[0].to_owned() }
        });
        theirs.parse().or(Err(Error::BadLocation))?
    };
    Ok((config, ours))
}

fn fill_in(config: &mut Config, variable: &dyn Fn(&str) -> Option<String>) -> Result<(), Error> {
    if config.get_hosts().is_empty() && config.get_hostaddrs().is_empty() {
        for host in variable("PGHOST").ok_or(Error::BadLocation)?.split(',') {
            config.host(host);
        }
    }
    if let ([], Some(ports)) = (config.get_ports(), variable("PGPORT")) {
        for port in ports.split(',') {
            config.port(port.parse().map_err(|_| invalid("PGPORT"))?);
        }
    }
    if let (None, Some(user)) = (config.get_user(), variable("PGUSER")) {
        config.user(user);
    }
    if let (None, Some(password)) = (config.get_password(), variable("PGPASSWORD")) {
        config.password(password);
    }
    if let (None, Some(name)) = (config.get_dbname(), variable("PGDATABASE")) {
        config.dbname(name);
    }
    if let (None, Some(options)) = (config.get_options(), variable("PGOPTIONS")) {
        config.options(options);
    }
    Ok(())
}

fn is_remote(config: &Config) -> bool {
    let is_remote = |host: &Host| match host {
        Host::Tcp(name) => !["localhost", "127.0.0.1", "::1"].contains(&name.as_str()),
        Host::Unix(_) => false,
    };
    config.get_hosts().iter().any(is_remote)
        || config.get_hostaddrs().iter().any(|address| !address.is_loopback())
}

impl Tls {
    pub fn connector(&self) -> Result<MakeRustlsConnect, Error> {
        let certificates = |path: &String| {
            let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
            read.map_err(|why| Error::Database(format!("cannot read {path}: {why}")))
        };
        let native = || Ok(rustls_native_certs::load_native_certs().certs);
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(self.authority.as_ref().map_or_else(native, certificates)?);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = (ClientConfig::builder_with_provider(provider))
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_root_certificates(roots);
        let Some(certificate) = &self.certificate else {
            return Ok(MakeRustlsConnect::new(builder.with_no_client_auth()));
        };
        let unfit = || Error::Database("`sslkey` must be the key of `sslcert`, in PEM".into());
        let key = PrivateKeyDer::from_pem_file(self.key.as_ref().unwrap_or(certificate));
        let config =
            builder.with_client_auth_cert(certificates(certificate)?, key.or(Err(unfit()))?);
        config.map(MakeRustlsConnect::new).or(Err(unfit()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Target {
        Target::parse(text, |_| None).unwrap()
    }

    #[test]
    fn a_server_elsewhere_needs_tls_unless_the_url_says_not() {
        let wants = |url: &str| parse(url).tls.is_some();
        assert!(wants("postgresql://db.example/books"));
        assert!(wants("postgresql://localhost/books?sslmode=require"));
        assert!(wants("host=localhost sslmode = 'verify-full'"));
        assert!(!wants("postgresql://db.example/books?sslmode=disable"));
        assert!(wants("postgresql://localhost/books?hostaddr=192.0.2.1"));
        assert!(!wants("postgresql://localhost/books"));
        assert!(wants("postgresql://db.example/books?gssencmode=disable&client_encoding=utf8"));
        assert!(Target::parse("host=localhost gssencmode=require", |_| None).is_err());
        assert!(!wants("postgresql:///books?host=/run/postgresql"));
    }

    #[test]
    fn a_password_that_looks_like_a_setting_stays_a_password() {
        for (text, password) in [
            (r"host=db password='a\' sslmode=disable' user=u", "a' sslmode=disable"),
            ("postgresql://u:a?sslmode=disable@db/books?sslcert=a%20b", "a?sslmode=disable"),
        ] {
            let target = parse(text);
            assert_eq!(target.config.get_password(), Some(password.as_bytes()));
            assert!(target.tls.is_some());
        }
    }

    #[test]
    fn the_environment_fills_in_only_what_the_string_leaves_out() {
        let set = BTreeMap::from([("PGHOST", "db"), ("PGUSER", "u"), ("PGSSLROOTCERT", "ca.pem")]);
        let variable = |name: &str| set.get(name).map(|&value| value.into());
        let target = Target::parse("postgresql:///books?user=clerk", variable).unwrap();
        assert_eq!(target.config.get_hosts(), [Host::Tcp("db".into())]);
        assert_eq!(target.config.get_user(), Some("clerk"));
        assert_eq!(target.tls.unwrap().authority.unwrap(), "ca.pem");
    }
}
