//! How long validators took to be current again, by what they returned from.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewater_workload::{Outage, Scenario};

use crate::record::CatchUp;

/// The returns from one kind of outage, in seconds. A time that never ended is `null` in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Returns {
    pub returns: usize,
    /// How many had not ended by that validator's next return, or by the end of the run.
    pub unfinished: usize,
    pub p50: f64,
    pub p90: f64,
    pub max: f64,
}

/// Percentiles are by nearest rank.
pub fn by_outage(scenario: &Scenario, catch_ups: &[CatchUp]) -> BTreeMap<Outage, Returns> {
    let mut times = BTreeMap::<_, Vec<f64>>::new();
    for CatchUp { validator, returned_ms, seconds, .. } in catch_ups {
        let outage = scenario.outage_before(*validator, *returned_ms);
        times.entry(outage).or_default().push(seconds.unwrap_or(f64::INFINITY));
    }
    let summary = |(outage, mut times): (Outage, Vec<f64>)| {
        times.sort_by(f64::total_cmp);
        let [p50, p90, max] = [50, 90, 100].map(|it| times[(times.len() * it).div_ceil(100) - 1]);
        let unfinished = times.iter().filter(|time| time.is_infinite()).count();
        (outage, Returns { returns: times.len(), unfinished, p50, p90, max })
    };
    times.into_iter().map(summary).collect()
}
