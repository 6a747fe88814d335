//! Liars on a chain whose load is within its capacity, but nearly fills every processor.

use std::time::Duration;

use tidewater_sim::{Figures, Plan, Traitor};
use tidewater_types::ValidatorId;
use tidewater_workload::Behaviour::{self, Censor, WithholdParcels};

const ONSET: Duration = Duration::from_secs(2);
const SLOW: u32 = 180;

/// Seven validators, of which two may lie. Ordering takes `ordering_slowdown` times its usual CPU.
fn run(liars: Option<Behaviour>, ordering_slowdown: u32, seconds: u64) -> Figures {
    let liars = liars.into_iter().flat_map(|it| [0, 3].map(|id| (id, it)));
    let traitors = liars.map(|(id, it)| (ValidatorId(id), Traitor::Liar(it, ONSET))).collect();
    let calm = Duration::from_secs(seconds);
    let plan = Plan { traitors, calm, rate: 20_000, ordering_slowdown, ..Plan::internet(7, 0) };
    let figures = Figures::of(&plan, ONSET, Duration::from_secs(60));
    assert_eq!((&figures.violation, figures.unanswered), (&None, 0));
    figures
}

#[test]
#[should_panic(expected = "known issue short-of-cpu-the-chain-slides")]
fn liars_keep_no_cycle_waiting_over_six_seconds() {
    let healthy = run(None, SLOW, 20);
    assert!(healthy.longest_ms() < 4000, "the load alone is too much: {healthy}");
    let longest_ms = run(Some(WithholdParcels), SLOW, 20).longest_ms();
    assert!(longest_ms <= 6000, "known issue short-of-cpu-the-chain-slides: {longest_ms} ms");
}

#[test]
#[should_panic(expected = "known issue a-busy-standby-waits-longer")]
fn a_standby_takes_over_from_a_censor_about_as_soon_as_with_spare_cpu() {
    let [spare_ms, short_ms] = [1, SLOW].map(|slowdown| {
        let carried_ms = |liars| run(liars, slowdown, 10).carried_ms.p99;
        carried_ms(Some(Censor)).saturating_sub(carried_ms(None))
    });
    assert!(spare_ms > 100, "nothing was censored");
    assert!(
        2 * short_ms <= 3 * spare_ms,
        "known issue a-busy-standby-waits-longer: {short_ms} ms against {spare_ms}"
    );
}
