//! Scenarios that name the leaders.

use std::fs;

use tidewater_types::ValidatorId;
use tidewater_workload::{Leaders, Scenario, Workload};

#[test]
fn a_cast_that_has_no_meaning_is_refused() {
    let kill = "{ action = 'kill', validators = [1], with_leader = true }";
    let both =
        "{ validators = [1], behaviour = 'slow', with_leader = true, without_leader = true }";
    for (entries, cause) in [
        (format!("faults = [{kill}, {kill}]"), "is the second"),
        (format!("liars = [{both}]"), "is the second"),
        ("faults = [{ action = 'heal', with_leader = true }]".into(), "whose place"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("scenario.toml"), format!("validators = 7\n{entries}")).unwrap();
        let refusal = format!("{:#}", Workload::open(dir.path()).unwrap_err());
        assert!(refusal.contains(cause), "{refusal}");
    }
}

/// The lists of ten validators' scenario, once it is cast. The first two `leaders` are primaries.
fn cast(entries: &str, leaders: &[u16]) -> Vec<Vec<u16>> {
    let scenario: Scenario = toml::from_str(&format!("validators = 10\n{entries}")).unwrap();
    let all = leaders.iter().copied().map(ValidatorId);
    let leaders = Leaders { primaries: all.clone().take(2).collect(), all: all.collect() };
    let scenario = scenario.cast(&leaders);
    assert!(scenario.is_cast(&leaders));
    let lists = scenario.liars.iter().map(|it| &it.validators);
    let lists = lists.chain(scenario.faults.iter().map(|it| &it.validators));
    lists.map(|list| list.iter().map(|id| id.0).collect()).collect()
}

#[test]
fn the_primaries_take_the_first_two_places_in_every_entry_that_has_them() {
    let faults = "faults = [{ action = 'kill', validators = [1, 2, 3], with_leader = true },
        { action = 'restart', validators = [1] }]";
    assert_eq!(cast(faults, &[5, 6]), [vec![5, 6, 3], vec![5]]);
    assert_eq!(cast(faults, &[2, 1]), [vec![2, 1, 3], vec![2]]);
    assert_eq!(cast(faults, &[3, 1]), [vec![3, 1, 2], vec![3]]);
}

#[test]
fn honest_validators_take_the_places_of_liars_that_must_not_lead() {
    let liars = "liars = [{ validators = [0, 2, 4], behaviour = 'spoil', without_leader = true }]";
    assert_eq!(cast(liars, &[5, 6, 7]), [[0, 2, 4]]);
    assert_eq!(cast(liars, &[2, 1, 4, 3]), [[0, 5, 6]]);
    assert_eq!(cast(liars, &[2, 1, 0, 3, 4, 5, 6, 7, 8, 9]), [[0, 3, 4]]);
}
