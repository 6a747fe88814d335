//! Scenarios that name the next core's leader, or a behaviour of the wrong core.

use std::fs;

use tidewater_types::ValidatorId;
use tidewater_workload::{Scenario, Workload};

fn refusal(scenario: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("scenario.toml"), format!("validators = 7\n{scenario}")).unwrap();
    format!("{:#}", Workload::open(dir.path()).unwrap_err())
}

#[test]
fn what_has_no_meaning_on_the_chains_core_is_refused() {
    let core = "preview = ['core']";
    let kill = "{ action = 'kill', validators = [1], with_leader = true }";
    for (scenario, cause) in [
        ("liars = [{ validators = [1], behaviour = 'hide' }]".into(), "must preview `core`"),
        (format!("{core}\nliars = [{{ validators = [1], behaviour = 'spoil' }}]"), "use one of"),
        (format!("faults = [{kill}]"), "only the next core has one leader"),
        (format!("{core}\nfaults = [{kill}, {kill}]"), "is the second"),
        (format!("{core}\nfaults = [{{ action = 'heal', with_leader = true }}]"), "whose place"),
    ] {
        assert!(refusal(&scenario).contains(cause), "{}", refusal(&scenario));
    }
}

fn cast(entries: &str, leader: u16) -> Vec<Vec<u16>> {
    let scenario: Scenario = toml::from_str(&format!("validators = 7\n{entries}")).unwrap();
    let pair = scenario.swap_for(scenario.casting().unwrap(), ValidatorId(leader));
    let scenario = scenario.swapped(pair);
    assert!(scenario.is_cast(ValidatorId(leader)));
    let lists = scenario.liars.iter().map(|it| &it.validators);
    let lists = lists.chain(scenario.faults.iter().map(|it| &it.validators));
    lists.map(|list| list.iter().map(|id| id.0).collect()).collect()
}

#[test]
fn the_leader_takes_the_first_place_in_every_entry_that_has_it() {
    let faults = "faults = [{ action = 'kill', validators = [1, 2], with_leader = true },
        { action = 'restart', validators = [1] }]";
    assert_eq!(cast(faults, 5), [vec![5, 2], vec![5]]);
    assert_eq!(cast(faults, 2), [vec![2, 1], vec![2]]);
    assert_eq!(cast(faults, 1), [vec![1, 2], vec![1]]);
}

#[test]
fn an_honest_validator_takes_the_place_of_a_liar_that_must_not_lead() {
    let liars = "liars = [{ validators = [0, 2], behaviour = 'hide', without_leader = true }]";
    assert_eq!([cast(liars, 2), cast(liars, 5)], [[[0, 1]], [[0, 2]]]);
}
