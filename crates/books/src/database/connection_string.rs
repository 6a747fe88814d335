//! A PostgreSQL connection string, and the variables that fill in what it leaves out.
//!
//! Invariant: each setting that `psql` takes is obeyed or refused by name, unless it could change
//! nothing here. No error quotes the string, which may hold a password.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use regex_lite::Regex;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};

use self::Use::{Driver, Here, Moot, Only};
use super::tls::Tls;
use crate::Error;

/// What is done with a setting.
#[derive(Clone, Copy)]
enum Use {
    /// The driver reads it as `psql` does.
    Driver,
    /// This module or [`Tls`] reads it.
    Here,
    /// It is refused, unless it has one of these values, which ask for nothing.
    Only(&'static [&'static str]),
    /// It concerns what is never used: Kerberos, OAuth, compression, or another encoding than UTF-8.
    Moot,
}

/// Each keyword, with its variable if it has one.
const KEYWORDS: &[(&str, &str, Use)] = &[
    ("application_name", "PGAPPNAME", Driver),
    ("call_timeout", "", Here),
    ("channel_binding", "PGCHANNELBINDING", Driver),
    ("client_encoding", "PGCLIENTENCODING", Moot),
    ("connect_timeout", "PGCONNECT_TIMEOUT", Driver),
    ("dbname", "PGDATABASE", Driver),
    ("fallback_application_name", "", Here),
    ("gssdelegation", "PGGSSDELEGATION", Moot),
    ("gssencmode", "PGGSSENCMODE", Only(&["disable", "prefer"])),
    ("gsslib", "PGGSSLIB", Moot),
    ("host", "PGHOST", Driver),
    ("hostaddr", "PGHOSTADDR", Driver),
    ("keepalives", "", Driver),
    ("keepalives_count", "", Here),
    ("keepalives_idle", "", Driver),
    ("keepalives_interval", "", Driver),
    ("keepalives_retries", "", Driver),
    ("krbsrvname", "PGKRBSRVNAME", Moot),
    ("load_balance_hosts", "PGLOADBALANCEHOSTS", Driver),
    ("max_protocol_version", "PGMAXPROTOCOLVERSION", Only(&["3.0", "3.2", "latest"])),
    ("min_protocol_version", "PGMINPROTOCOLVERSION", Only(&["3.0"])),
    ("oauth_client_id", "", Moot),
    ("oauth_client_secret", "", Moot),
    ("oauth_issuer", "", Only(&[])),
    ("oauth_scope", "", Moot),
    ("options", "PGOPTIONS", Driver),
    // It is refused only once the server asks for a password that nothing else gives.
    ("passfile", "PGPASSFILE", Moot),
    ("password", "PGPASSWORD", Driver),
    ("port", "PGPORT", Driver),
    ("replication", "", Only(&["0", "false", "no", "off"])),
    ("require_auth", "PGREQUIREAUTH", Only(&[])),
    ("requirepeer", "PGREQUIREPEER", Only(&[])),
    ("requiressl", "PGREQUIRESSL", Only(&["0"])),
    ("scram_client_key", "", Only(&[])),
    ("scram_server_key", "", Only(&[])),
    ("service", "PGSERVICE", Only(&[])),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", Here),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", Here),
    ("sslcert", "PGSSLCERT", Here),
    ("sslcertmode", "PGSSLCERTMODE", Only(&["allow"])),
    ("sslcompression", "PGSSLCOMPRESSION", Moot),
    ("sslcrl", "PGSSLCRL", Here),
    ("sslcrldir", "PGSSLCRLDIR", Here),
    ("sslkey", "PGSSLKEY", Here),
    ("sslkeylogfile", "", Only(&[])),
    ("sslmode", "PGSSLMODE", Here),
    ("sslnegotiation", "PGSSLNEGOTIATION", Driver),
    ("sslpassword", "", Only(&[])),
    ("sslrootcert", "PGSSLROOTCERT", Here),
    ("sslsni", "PGSSLSNI", Here),
    ("target_session_attrs", "PGTARGETSESSIONATTRS", Driver),
    ("tcp_user_timeout", "", Here),
    ("user", "PGUSER", Driver),
];
const DEFAULT_CALL_TIMEOUT_S: u32 = 60;

/// Values by keyword. Of two for one keyword, the later holds.
pub(super) type Settings = BTreeMap<String, String>;

pub(super) struct Target {
    /// One for each host, and one at least.
    pub servers: Vec<Config>,
    pub tls: Option<Tls>,
    /// How long the server may stay silent in any one call.
    pub call_timeout: Duration,
}

impl Target {
    /// `variable` gives the environment, which fills in what `text` leaves out.
    pub fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self, Error> {
        let url = text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://"));
        let mut settings =
            url.map_or_else(|| split_pairs(text), split_url).ok_or(Error::BadLocation)?;
        if !settings.keys().all(|name| KEYWORDS.iter().any(|known| known.0 == name)) {
            return Err(Error::BadLocation);
        }
        for &(name, its_variable, _) in KEYWORDS.iter().filter(|known| !known.1.is_empty()) {
            if let Some(value) = variable(its_variable) {
                settings.entry(name.into()).or_insert(value);
            }
        }
        settings.retain(|_, value| !value.is_empty());

        let config = configure(&settings)?;
        let has_only_sockets = config.get_hostaddrs().is_empty()
            && config.get_hosts().iter().all(|host| matches!(host, Host::Unix(_)));
        let wants_tls = match settings.get("sslmode").map(String::as_str) {
            Some("disable") => false,
            // PostgreSQL's own default would let anyone on the path turn TLS off.
            None | Some("allow" | "prefer") => is_remote(&config),
            Some("require" | "verify-ca" | "verify-full") => !has_only_sockets,
            Some(_) => return Err(invalid("sslmode")),
        };
        let count = config.get_hosts().len().max(config.get_hostaddrs().len());
        let server = |index| {
            let mut server = configure(&of_one_host(&settings, index, count)?)?;
            server.ssl_mode(if wants_tls { SslMode::Require } else { SslMode::Disable });
            Ok(server)
        };
        let servers = (0..count).map(server).collect::<Result<_, Error>>()?;
        let call_timeout = match number(&settings, "call_timeout")? {
            Some(0) => return Err(invalid("call_timeout")),
            seconds => Duration::from_secs(seconds.unwrap_or(DEFAULT_CALL_TIMEOUT_S).into()),
        };
        let tls = wants_tls.then(|| Tls::new(settings, std::env::home_dir()));
        Ok(Self { servers, tls, call_timeout })
    }
}

/// The settings of one of `count` hosts. A single port is for all of them.
fn of_one_host(settings: &Settings, index: usize, count: usize) -> Result<Settings, Error> {
    let mut settings = settings.clone();
    for name in ["host", "hostaddr", "port"] {
        let Some(list) = settings.remove(name) else { continue };
        let value = match Vec::from_iter(list.split(',')) {
            values if values.len() == count => values[index],
            values if values.len() == 1 && name == "port" => values[0],
            _ => return Err(invalid(name)),
        };
        settings.extend((!value.is_empty()).then(|| (name.into(), value.into())));
    }
    Ok(settings)
}

pub(super) fn invalid(name: &str) -> Error {
    Error::Database(format!("invalid value for `{name}`"))
}

fn number(settings: &Settings, name: &str) -> Result<Option<u32>, Error> {
    settings.get(name).map(|value| value.parse().map_err(|_| invalid(name))).transpose()
}

/// Reads what follows `postgresql://`. The driver's parser would give a port to a host with none.
fn split_url(url: &str) -> Option<Settings> {
    let decode = |text: &str| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    // A password may have a question mark.
    let (login, rest) = url.split_once('@').filter(|it| !it.0.contains('/')).unwrap_or(("", url));
    let (user, password) = login.split_once(':').unwrap_or((login, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (places, dbname) = rest.split_once('/').unwrap_or((rest, ""));
    let (hosts, ports): (Vec<_>, Vec<_>) = (places.split(','))
        .map(|place| {
            place.rsplit_once(':').filter(|_| !place.ends_with(']')).unwrap_or((place, ""))
        })
        .map(|(host, port)| (host.trim_matches(['[', ']']), port))
        .unzip();
    let (host, port) = (&*hosts.join(","), &*ports.join(","));
    let parts = [
        ("user", user),
        ("password", password),
        ("host", host),
        ("port", port),
        ("dbname", dbname),
    ];
    let given = parts.into_iter().filter(|part| !part.1.is_empty()).map(Some);
    let pairs = given.chain(query.split_terminator('&').map(|pair| pair.split_once('=')));
    pairs.map(|pair| decode(pair?.0).zip(decode(pair?.1))).collect()
}

/// Reads `host=db password='a b'`.
fn split_pairs(text: &str) -> Option<Settings> {
    static PATTERNS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        [r"^(\w+)\s*=\s*(?:'((?:\\.|[^'\\])*)'|((?:\\.|[^\s'\\])(?:\\.|[^\s\\])*|$))\s*", r"\\(.)"]
            .map(|pattern| Regex::new(pattern).expect("it is valid"))
    });
    let ([pair, escape], mut rest, mut settings) = (&*PATTERNS, text.trim(), Settings::new());
    // Settings with semicolons between them would be read as one long value.
    if rest.is_empty() || rest.contains(';') && !rest.contains(char::is_whitespace) {
        return None;
    }
    while !rest.is_empty() {
        let found = pair.captures(rest)?;
        let value = found.get(2).or(found.get(3))?.as_str();
        settings.insert(found[1].into(), escape.replace_all(value, "$1").into());
        rest = &rest[found[0].len()..];
    }
    Some(settings)
}

/// Gives the driver all but the settings of TLS.
fn configure(settings: &Settings) -> Result<Config, Error> {
    let mut pairs = String::new();
    for &(name, variable, usage) in KEYWORDS {
        let Some(value) = settings.get(name) else { continue };
        match usage {
            Driver => {
                pairs += &format!("{name}='{}' ", value.replace('\\', r"\\").replace('\'', r"\'"));
                pairs.parse::<Config>().map_err(|_| invalid(name))?;
            }
            Only(values) if !values.contains(&value.as_str()) => {
                let or =
                    if variable.is_empty() { String::new() } else { format!(" or {variable}") };
                return Err(Error::Database(format!("`{name}`{or} is set, and is not supported")));
            }
            Only(_) | Here | Moot => {}
        }
    }
    let mut config: Config = pairs.parse().or(Err(Error::BadLocation))?;
    if config.get_hosts().is_empty() && config.get_hostaddrs().is_empty() {
        return Err(Error::BadLocation);
    }
    if let Some(name) =
        settings.get("application_name").or(settings.get("fallback_application_name"))
    {
        config.application_name(name);
    }
    if let Some(count) = number(settings, "keepalives_count")? {
        config.keepalives_retries(count);
    }
    if let Some(ms) = number(settings, "tcp_user_timeout")? {
        config.tcp_user_timeout(Duration::from_millis(ms.into()));
    }
    Ok(config)
}

fn is_remote(config: &Config) -> bool {
    let is_remote = |host: &Host| match host {
        Host::Tcp(name) => !["localhost", "127.0.0.1", "::1"].contains(&name.as_str()),
        Host::Unix(_) => false,
    };
    config.get_hosts().iter().any(is_remote)
        || config.get_hostaddrs().iter().any(|address| !address.is_loopback())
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
            assert_eq!(target.servers[0].get_password(), Some(password.as_bytes()));
            assert!(target.tls.is_some());
        }
    }

    #[test]
    fn the_environment_fills_in_only_what_the_string_leaves_out() {
        let set = BTreeMap::from([("PGHOST", "db"), ("PGUSER", "u"), ("PGSSLROOTCERT", "ca.pem")]);
        let variable = |name: &str| set.get(name).map(|&value| value.into());
        let target = Target::parse("postgresql:///books?user=clerk", variable).unwrap();
        assert_eq!(target.servers[0].get_hosts(), [Host::Tcp("db".into())]);
        assert_eq!(target.servers[0].get_user(), Some("clerk"));
        assert!(target.tls.unwrap().connector().err().unwrap().to_string().contains("ca.pem"));
    }

    #[test]
    fn the_server_is_the_one_that_psql_would_reach() {
        for (text, host, port) in [
            ("postgresql://clerk@db/books", "db", 6432),
            ("postgresql://[::1]/books", "::1", 6432),
            ("postgresql://[::1]:7/books", "::1", 7),
            ("postgresql://db:7/books?port=8&host=other", "other", 8),
            ("host=db port=7 port = '8'", "db", 8),
        ] {
            let variable = |name: &str| (name == "PGPORT").then(|| "6432".into());
            let config = Target::parse(text, variable).unwrap().servers.remove(0);
            assert_eq!(config.get_hosts(), [Host::Tcp(host.into())], "{text}");
            assert_eq!(config.get_ports(), [port], "{text}");
        }
        assert!(parse("host=/run/postgresql sslmode=require").tls.is_none());
    }

    #[test]
    fn a_variable_that_cannot_be_obeyed_is_refused_by_name() {
        for set in ["PGSERVICE", "PGREQUIREAUTH", "PGGSSENCMODE", "PGSSLCERTMODE"] {
            let parsed = Target::parse("host=db", |name| (name == set).then(|| "require".into()));
            assert!(parsed.err().unwrap().to_string().contains(set));
        }
    }
}
