//! Which heights a start takes on trust, having checked their results before.

use tidewater_store::{Retention, SimulatedDisk};

use crate::script::*;

fn redone(disk: &SimulatedDisk) -> Vec<u64> {
    start(disk, Retention::Archive).execution.redone
}

/// Logs these heights with no vertex, as a restore of exported history does.
fn add_heights(disk: &SimulatedDisk, heights: impl IntoIterator<Item = u64>) {
    let mut store = start(disk, Retention::Archive);
    heights.into_iter().for_each(|at| SCRIPT.scene(at).append_height(&mut store).unwrap());
    store.log.sync().unwrap();
}

#[test]
fn the_last_heights_are_executed_in_full_since_execution_may_have_contradicted_them() {
    assert_eq!(redone(&disk_after(25, Retention::Archive)), [17, 18, 19, 20, 21]);
    assert!(redone(&disk_after(20, Retention::Archive)).is_empty());
}

#[test]
fn restored_heights_are_executed_in_full_until_the_validator_has_run_beyond_them() {
    let disk = disk_after(6, Retention::Archive);
    add_heights(&disk, 7..=12);
    assert_eq!(redone(&disk), [1, 2]);

    let mut store = start(&disk, Retention::Archive);
    play(&mut store, 13..=15);
    store.log.sync().unwrap();
    drop(store);
    assert_eq!(redone(&disk), Vec::from_iter(1..=11));
}

/// As after a peer's checkpoint that was never finished.
#[test]
fn heights_beyond_a_gap_vouch_for_none_below_it() {
    let disk = disk_after(6, Retention::Archive);
    let mut store = start(&disk, Retention::Archive);
    play(&mut store, 33..=45);
    store.log.sync().unwrap();
    drop(store);
    assert_eq!(redone(&disk), [1, 2]);
}
