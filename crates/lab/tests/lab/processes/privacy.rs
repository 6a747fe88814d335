//! Private chains on real validators.

use super::{Bench, count, list, report};

const SNOOPED: &str = r#"
    validators = 4
    pests = [{ kind = "snoop" }]
"#;

#[test]
fn views_stay_whole_through_a_crash_and_a_snoop_learns_nothing() {
    let faults = r#"faults = [
        { at_s = 1, action = "kill", validators = [0] },
        { at_s = 2, action = "restart", validators = [0] },
    ]"#;
    let scenario = format!("private = true\n{SNOOPED}{faults}");
    let report = Bench::generated("standard", 4).with("scenario.toml", &scenario).passes(&[]);
    assert!(count(&report["checked"]["lines_of_views"]) > 0, "{}", report["checked"]);
    let (requests, granted) =
        ["requests", "granted"].map(|key| count(&report["pests"]["snoop"][key])).into();
    assert!(0 < granted && granted < requests, "{}", report["pests"]);
}

#[test]
fn a_snoop_finds_the_others_trades_on_an_open_chain() {
    let bench = Bench::generated("standard", 3).with("scenario.toml", SNOOPED);
    let report = report(&bench.command(&[]).output().unwrap());
    let violations = list(&report["violations"]);
    assert!(violations.iter().any(|it| it["promise"] == "views_private"), "{violations:?}");
}
