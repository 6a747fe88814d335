//! Connecting to the first of a connection string's servers that answers.
//!
//! The driver would try each in turn, but it limits only the TCP connection. A frozen server still
//! accepts that. So here, as in `psql`, each address has a limit on its whole handshake.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use tokio::net::lookup_host;
use tokio::time::timeout;
use tokio_postgres::config::{Host, LoadBalanceHosts};
use tokio_postgres::{Client, Config, NoTls};

use super::connection_string::Target;
use crate::Error;

/// Fails with the last server's error.
pub(super) async fn first_that_answers(target: &Target) -> Result<Client, Error> {
    let mut servers = Vec::from_iter(target.servers.iter().enumerate());
    if target.servers[0].get_load_balance_hosts() == LoadBalanceHosts::Random {
        let order = RandomState::new();
        servers.sort_by_key(|(index, _)| order.hash_one(index));
    }
    let (limit, setting) = match target.servers[0].get_connect_timeout() {
        Some(&limit) => (limit, "connect_timeout"),
        None => (target.call_timeout, "call_timeout"),
    };
    let mut failure = Error::BadLocation;
    for (_, server) in servers {
        for address in each_address(server).await {
            match timeout(limit, connect(&address, target)).await {
                Ok(Ok(client)) => return Ok(client),
                Ok(Err(why)) => failure = why,
                Err(_) => failure = silence(limit, setting),
            }
        }
    }
    Err(failure)
}

/// A name that has no address is left for the driver to report.
async fn each_address(server: &Config) -> Vec<Config> {
    if let ([Host::Tcp(name)], []) = (server.get_hosts(), server.get_hostaddrs())
        && let Ok(addresses) = lookup_host((name.as_str(), 0)).await
    {
        return addresses.map(|address| server.clone().hostaddr(address.ip()).clone()).collect();
    }
    vec![server.clone()]
}

async fn connect(server: &Config, target: &Target) -> Result<Client, Error> {
    if let Some(tls) = &target.tls {
        let (client, connection) = server.connect(tls.connector()?).await?;
        tokio::spawn(connection);
        return Ok(client);
    }
    let (client, connection) = server.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

pub(super) fn silence(limit: Duration, setting: &str) -> Error {
    Error::Database(format!(
        "PostgreSQL has not answered for {} s. Run this again, and if the server is only slow, add \
         a greater `{setting}` to its connection string",
        limit.as_secs()
    ))
}
