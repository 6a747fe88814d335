//! Who does what when a run spans several machines.
//!
//! Each machine works that out from the same few flags, so none ever tells another what to do.

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use tidewater_cli::testnet::Endpoint;
use tidewater_types::{Committee, ValidatorId, VenueId};

use crate::record::Host;

/// The machines of a run. Every flag but `--index` must be the same on all of them.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Several machines")]
pub struct Hosts {
    /// Every machine's name: those of the validators, then those of the venues, and last any of the pests.
    #[arg(long, value_delimiter = ',', requires_all = ["index", "start_at"])]
    pub hosts: Vec<String>,
    /// This machine's place in --hosts, from 0.
    #[arg(long, requires = "hosts")]
    pub index: Option<usize>,
    /// When the trace starts, in seconds since the Unix epoch. Validators start at once.
    #[arg(long, requires = "hosts", value_name = "TIME")]
    pub start_at: Option<u64>,
    /// How many machines play the venues. Venue v is on the (v mod N)th of them.
    #[arg(long, default_value_t = 1, value_name = "N")]
    pub venue_hosts: usize,
    /// How many machines run nothing but pests. With none, the venues' machines run them too.
    #[arg(long, default_value_t = 0, requires = "hosts", value_name = "N")]
    pub pest_hosts: usize,
    /// Machine h holds only validators of region h mod N, where validator i is in region i mod N.
    #[arg(long, default_value_t = 1, value_name = "N")]
    pub regions: usize,
    /// Validator i listens on this port plus 2i, and serves its API on the next. The other machines
    /// listen on the ports after the last validator's.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..65_000))]
    pub first_port: u16,
    /// The least that validators stay up after the trace and the faults. They also stay for as long
    /// as any venues' machine is checking the run.
    #[arg(long, default_value_t = 10, value_name = "S")]
    pub linger_s: u64,
}

/// The work of one machine that holds no validator.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    /// Which of the machines of its kind this is.
    pub part: usize,
    /// How many there are.
    pub parts: usize,
    /// Whether machines of its kind play the venues.
    pub has_venues: bool,
    /// Whether they run the pests.
    pub has_pests: bool,
}

impl Share {
    /// That of a machine that is alone.
    pub const ALL: Self = Self { part: 0, parts: 1, has_venues: true, has_pests: true };

    /// Whether this machine plays a venue.
    pub fn plays(&self, venue: VenueId) -> bool {
        self.has_venues && venue.index() % self.parts == self.part
    }

    /// Whether this machine reads from a validator. Only one does, so its reads have an order.
    pub fn watches(&self, validator: ValidatorId) -> bool {
        self.has_venues && validator.index() % self.parts == self.part
    }

    /// Whether this machine's pests misuse a validator.
    pub fn pesters(&self, validator: ValidatorId) -> bool {
        self.has_pests && validator.index() % self.parts == self.part
    }
}

impl Hosts {
    pub(super) fn check(&self) -> Result<()> {
        let Some(index) = self.index else { return Ok(()) };
        ensure!(index < self.hosts.len(), "--index must be below the number of --hosts");
        ensure!(
            self.venue_hosts > 0 && self.regions > 0,
            "--venue-hosts and --regions must be 1 or more"
        );
        ensure!(
            self.hosts.len() >= self.regions + self.venue_hosts + self.pest_hosts,
            "--hosts needs a machine for each region's validators, and then those of the venues and the pests"
        );
        Ok(())
    }

    pub(super) fn endpoints(&self, committee: Committee) -> Vec<Endpoint> {
        let endpoint = |id: ValidatorId| Endpoint {
            host: self.hosts[self.host_of(id)].clone(),
            listen: Ipv4Addr::UNSPECIFIED.into(),
            port: self.first_port + 2 * id.0,
        };
        committee.members().map(endpoint).collect()
    }

    /// The validators on this machine.
    pub(super) fn validators(&self, committee: Committee) -> Vec<ValidatorId> {
        committee
            .members()
            .filter(|&id| self.index.is_none_or(|index| index == self.host_of(id)))
            .collect()
    }

    /// Every machine, with its validators.
    pub(super) fn all(&self, committee: Committee) -> Vec<Host> {
        let host = |(index, name): (usize, &String)| Host {
            name: name.clone(),
            validators: committee.members().filter(|&id| self.host_of(id) == index).collect(),
        };
        match self.index {
            Some(_) => self.hosts.iter().enumerate().map(host).collect(),
            None => vec![Host { name: "localhost".into(), validators: self.validators(committee) }],
        }
    }

    /// The venues and the pests on this machine.
    pub(super) fn share(&self) -> Option<Share> {
        let Some(index) = self.index else { return Some(Share::ALL) };
        let part = index.checked_sub(self.validator_hosts())?;
        Some(match part.checked_sub(self.venue_hosts) {
            Some(part) => {
                Share { part, parts: self.pest_hosts, has_venues: false, has_pests: true }
            }
            None => {
                let has_pests = self.pest_hosts == 0;
                Share { part, parts: self.venue_hosts, has_venues: true, has_pests }
            }
        })
    }

    /// Where each machine of venues or pests listens while it needs the validators.
    pub(super) fn presence_addresses(&self, committee: Committee) -> Vec<(String, u16)> {
        let ports = self.first_port + 2 * committee.size() as u16..;
        self.hosts[self.validator_hosts()..].iter().cloned().zip(ports).collect()
    }

    /// This machine's port among those.
    pub(super) fn presence_port(&self, committee: Committee) -> u16 {
        self.presence_addresses(committee)[self.index.unwrap_or(0) - self.validator_hosts()].1
    }

    /// Where each of the venues' machines listens while it waits for answers, if pests are elsewhere.
    pub(super) fn waiting_addresses(&self, committee: Committee) -> Vec<(String, u16)> {
        let present = self.presence_addresses(committee);
        let after = present.len() as u16;
        let waiting = present.into_iter().take(self.venue_hosts).filter(|_| self.pest_hosts > 0);
        waiting.map(|(host, port)| (host, port + after)).collect()
    }

    fn validator_hosts(&self) -> usize {
        self.hosts.len() - self.venue_hosts - self.pest_hosts
    }

    /// A region's validators are dealt in turn to the region's machines.
    fn host_of(&self, id: ValidatorId) -> usize {
        let (region, turn) = (id.index() % self.regions, id.index() / self.regions);
        let machines = (self.validator_hosts() - region).div_ceil(self.regions);
        region + self.regions * (turn % machines)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_machine_holds_one_region_and_none_is_idle() {
        let hosts = Hosts {
            hosts: vec![String::new(); 20],
            index: Some(0),
            start_at: None,
            venue_hosts: 1,
            pest_hosts: 0,
            regions: 8,
            first_port: 7400,
            linger_s: 0,
        };
        let mut held = [0; 19];
        for id in Committee::of(150).members() {
            assert_eq!(hosts.host_of(id) % 8, id.index() % 8);
            held[hosts.host_of(id)] += 1;
        }
        assert!(held.iter().all(|count| (6..=10).contains(count)), "{held:?}");
    }
}
