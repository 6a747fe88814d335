//! The plan of a scenario's cuts, for whoever makes them in a real network.

use anyhow::{Result, ensure};
use serde::Serialize;
use tidewater_types::ValidatorId;
use tidewater_workload::{Cut, Scenario};

use super::Hosts;

/// One cut, as `--print-cuts` gives it.
#[derive(Debug, PartialEq, Serialize)]
pub(super) struct PlannedCut {
    /// From the start of the trace.
    from_s: f64,
    until_s: Option<f64>,
    /// From the Unix epoch, if the run has a `--start-at`.
    from_unix_s: Option<f64>,
    until_unix_s: Option<f64>,
    validators: Vec<ValidatorId>,
    /// The machines to cut off from all the others.
    hosts: Vec<String>,
}

/// The scenario's cuts. On several machines, each must take whole machines.
pub(super) fn plan(scenario: &Scenario, hosts: &Hosts) -> Result<Vec<PlannedCut>> {
    let planned = |Cut { from_ms, until_ms, validators }| {
        let mut names = Vec::new();
        let is_cut = |id| validators.contains(id);
        let machines = hosts.index.map(|_| hosts.all(scenario.with_spares())).unwrap_or_default();
        for host in machines.iter().filter(|host| host.validators.iter().any(is_cut)) {
            ensure!(
                host.validators.iter().all(is_cut),
                "the cut at {from_ms} ms takes only some of the validators on {}; give each \
                 validator a machine of its own, or let the lab imitate the cut",
                host.name
            );
            names.push(host.name.clone());
        }
        let (from_s, until_s) = (from_ms as f64 / 1000.0, until_ms.map(|ms| ms as f64 / 1000.0));
        let unix = |at_s: f64| hosts.start_at.map(|start_s| start_s as f64 + at_s);
        let (from_unix_s, until_unix_s) = (unix(from_s), until_s.and_then(unix));
        Ok(PlannedCut { from_s, until_s, from_unix_s, until_unix_s, validators, hosts: names })
    };
    scenario.cuts().into_iter().map(planned).collect()
}

#[cfg(test)]
mod tests {
    use tidewater_workload::{Action, Fault};

    use super::*;

    #[test]
    fn a_real_cut_names_its_machines_and_its_time_and_cannot_split_a_machine() {
        let hosts = Hosts {
            hosts: ["a", "b", "venues"].map(String::from).into(),
            index: Some(0),
            start_at: Some(1000),
            venue_hosts: 1,
            regions: 1,
            first_port: 7400,
            linger_s: 0,
        };
        let cutting = |ids: &[u16]| {
            let validators = ids.iter().copied().map(ValidatorId).collect();
            let faults =
                vec![Fault { at_s: 2.5, action: Action::Cut, validators, with_leader: false }];
            plan(&Scenario { faults, ..Scenario::calm(4, "none", 0.0) }, &hosts)
        };
        let cut = &cutting(&[1, 3]).unwrap()[0];
        assert_eq!((cut.from_unix_s, cut.until_s), (Some(1002.5), None));
        assert_eq!(cut.hosts, ["b"]);
        assert!(cutting(&[1]).is_err());
    }
}
