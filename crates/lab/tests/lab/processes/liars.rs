//! Each behaviour on f validators. A run passes only if they really lied.

use super::{Bench, count, report};

macro_rules! promises_hold_against {
    ($($test:ident: $behaviour:literal,)*) => {$(
        #[test]
        fn $test() {
            let report = Bench::generated($behaviour, 6).passes(&[]);
            assert!(count(&report["lies"][$behaviour]) > 0);
        }
    )*};
}

promises_hold_against! {
    silent: "silent",
    silent_anchor: "silent-anchor",
    slow: "slow",
    equivocate: "equivocate",
    withhold: "withhold",
    censor: "censor",
    forge: "forge",
    flood: "flood",
    clique: "clique",
    orphan: "orphan",
    false_parcels: "false-parcels",
    withhold_parcels: "withhold-parcels",
}

/// The faulty of the generated workloads never lead.
#[test]
fn promises_hold_when_both_leaders_lie() {
    for behaviour in ["silent-anchor", "equivocate", "split"] {
        let liars = format!(r#"{{ at_s = 1, validators = [3, 5], behaviour = "{behaviour}" }}"#);
        let scenario = format!("validators = 7\nnetwork = \"world\"\nliars = [{liars}]");
        let report = Bench::generated("standard", 6).with("scenario.toml", &scenario).passes(&[]);
        assert!(count(&report["lies"][behaviour]) > 0);
    }
}

/// They are told only once the chain runs, and must not have to start again.
#[test]
fn the_primaries_can_be_made_the_liars() {
    for behaviour in ["usurp", "hollow"] {
        let liars = format!(
            r#"{{ at_s = 0, validators = [0, 1], behaviour = "{behaviour}", with_leader = true }}"#
        );
        let scenario = format!("validators = 7\nliars = [{liars}]");
        let report = Bench::generated("standard", 4).with("scenario.toml", &scenario).passes(&[]);
        assert!(count(&report["lies"][behaviour]) > 0);
    }
}

#[test]
fn a_liar_that_wrote_its_own_vertices_can_go_on_to_another_behaviour() {
    let scenario = r#"
        validators = 4
        liars = [
            { at_s = 0, validators = [3], behaviour = "clique", sit_on_batches = true },
            { at_s = 3, validators = [3], behaviour = "equivocate" },
        ]
    "#;
    let report = Bench::generated("standard", 8).with("scenario.toml", scenario).passes(&[]);
    // Its validator must propose again for there to be anything to make a twin of.
    assert!(count(&report["lies"]["clique"]) > 0 && count(&report["lies"]["equivocate"]) > 20);
}

#[test]
fn a_run_in_which_nobody_lied_does_not_pass() {
    let scenario = r#"
        validators = 4
        liars = [{ at_s = 1, validators = [0], behaviour = "forge" }]
        faults = [{ at_s = 0, action = "kill", validators = [0] }]
    "#;
    let output = Bench::generated("standard", 2)
        .with("scenario.toml", scenario)
        .command(&[])
        .output()
        .unwrap();
    assert!(!output.status.success() && report(&output)["unanswered"] == 0);
}
