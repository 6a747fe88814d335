//! A run on several machines, rehearsed on loopback.

use std::fs;
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use serde_json::Value;
use tidewater_cli::testnet::Ports;

use crate::{Bench, count, eventually, lab, list, passed, processes_in};

/// Ample for a slow machine to start its validators.
const START_IN_S: u64 = 10;

#[test]
fn receipts_hold_when_every_machine_with_validators_dies_and_resumes() {
    let bench = Bench::generated("crash", 9);
    // Seven validators, and a pair of ports for the venues' machines.
    let ports = Ports::claim(8).unwrap();
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + START_IN_S;
    let host = |index: usize| {
        let mut run = bench.command(&[
            "--hosts",
            "localhost,localhost,localhost,localhost",
            "--venue-hosts",
            "2",
        ]);
        run.arg(format!("--first-port={}", ports.endpoints()[0].port));
        run.args([format!("--start-at={start_s}"), format!("--index={index}")]);
        Host(run.stderr(Stdio::null()).spawn().unwrap())
    };

    let (validators, venues) = ([host(0), host(1)], [host(2), host(3)]);
    let outage = SystemTime::UNIX_EPOCH + Duration::from_secs(start_s + 6);
    sleep(outage.duration_since(SystemTime::now()).unwrap_or_default());
    drop(validators);
    eventually("only the venues are left", || processes_in(&bench.out()).len() <= 2);
    let validators = [host(0), host(1)];
    for mut host in venues {
        host.0.wait().unwrap();
    }

    let report =
        passed(&lab(["merge", "--out"]).arg(bench.out()).arg(bench.out()).output().unwrap());
    assert_eq!(report["offered_tps"], 1000.0);
    assert!(count(&report["checked"]["receipts_looked_up_again"]) > 0);
    assert_eq!(list(&report["catch_up_s"]), [] as [Value; 0]);

    drop(validators);
    for file in fs::read_dir(bench.out()).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("host-1-") {
            fs::remove_file(file.path()).ok();
        }
    }
    let merged = lab(["merge", "--out"]).arg(bench.out()).arg(bench.out()).output().unwrap();
    let partial = crate::report(&merged);
    assert_eq!((merged.status.code(), &partial["result"]), (Some(2), &"could_not_check".into()));
    assert_eq!(partial["cycle_ms"], report["cycle_ms"]);
    let said = partial["unchecked"][0].as_str().unwrap();
    assert!(said.contains("host 1, localhost: validators [1, 3, 5]"), "{said}");
}

#[test]
fn pests_on_a_machine_of_their_own_get_in_by_tls_and_their_receipts_are_checked() {
    let scenario = r#"
        validators = 1
        pests = [{ at_s = 1, kind = "pages" }, { at_s = 1, kind = "wide" }]
    "#;
    let bench = Bench::generated("standard", 4).with("scenario.toml", scenario);
    // The validator, and then three ports for the other two machines.
    let ports = Ports::claim(3).unwrap();
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + START_IN_S;
    let host = |index: usize| {
        let mut run = bench.command(&["--hosts=localhost,localhost,localhost", "--pest-hosts=1"]);
        run.args(["--tls", &format!("--first-port={}", ports.endpoints()[0].port)]);
        run.args([format!("--start-at={start_s}"), format!("--index={index}")]);
        Host(run.stderr(Stdio::null()).spawn().unwrap())
    };
    let [_validator, venues, pests] = [0, 1, 2].map(host);
    for mut host in [venues, pests] {
        assert!(host.0.wait().unwrap().success());
    }

    let record = |index: usize| {
        let mut files = fs::read_dir(bench.out()).unwrap().flatten();
        let name = format!("host-{index}-");
        let file = files.find(|file| file.file_name().to_string_lossy().starts_with(&name));
        serde_json::from_slice::<Value>(&fs::read(file.unwrap().path()).unwrap()).unwrap()
    };
    let (venues, pests) = (&record(1)["venues"], &record(2)["venues"]);
    assert!(venues["pests"] == serde_json::json!({}) && !list(&venues["lines"]).is_empty());
    assert!(count(&pests["pests"]["pages"]["read_bytes"]) > 0, "{}", pests["pests"]);
    assert!(count(&pests["checked"]["receipts"]) > 0 && list(&pests["lines"]).is_empty());
}

/// One machine's command. Dropping it is that machine's sudden death.
struct Host(Child);

impl Drop for Host {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
