//! A run on several machines, rehearsed on loopback.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream, UdpSocket};
use std::process::{Child, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, SystemTime};

use serde_json::Value;
use tidewater_cli::testnet::Ports;
use tidewater_workload::Workload;

use super::{Bench, count, eventually, excused, lab, list, processes_in};

/// How far ahead the start is set. A start takes some twenty syncs in a row, so on a busy disk the
/// network can miss it. It must then show that it was only slow, and is set up anew before anything is judged.
const STARTS_IN_S: [u64; 3] = [10, 30, 90];

#[test]
fn receipts_hold_when_every_machine_with_validators_dies_and_resumes() {
    let bench = Bench::generated("crash", 9);
    // Seven validators, and a pair of ports for the venues' machines.
    let ports = Ports::claim(8).unwrap();
    let (start_s, validators, venues) = ready_in_time(&bench, &ports, &STARTS_IN_S);
    let host = |index| Host::start(&bench, &ports, start_s, index, &[]);
    let outage = SystemTime::UNIX_EPOCH + Duration::from_secs(start_s + 6);
    sleep(outage.duration_since(SystemTime::now()).unwrap_or_default());
    drop(validators);
    eventually("only the venues are left", || processes_in(&bench.out()).len() <= 2);
    let validators = [host(0), host(1)];
    for mut host in venues {
        host.0.wait().unwrap();
    }

    // The crash came so shortly before that the others' starts may wait for their operators.
    let merged = lab(["merge", "--out"]).arg(bench.out()).arg(bench.out()).output().unwrap();
    let crashed = Workload::open(&bench.workload()).unwrap().scenario.faults.remove(0).validators;
    let has_crashed = |id: &u64| crashed.iter().any(|it| u64::from(it.0) == *id);
    let excuses_the_crashed = |warning: &str| {
        excused(warning).is_some_and(|ids| !ids.is_empty() && ids.iter().all(has_crashed))
    };
    let report = super::passed_but_for(excuses_the_crashed, &merged);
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
    let partial = super::report(&merged);
    assert_eq!((merged.status.code(), &partial["result"]), (Some(2), &"could_not_check".into()));
    assert_eq!(partial["cycle_ms"], report["cycle_ms"]);
    let said = partial["unchecked"][0].as_str().unwrap();
    assert!(said.contains("host 1, localhost: validators [1, 3, 5]"), "{said}");
}

#[test]
fn a_network_that_misses_its_start_says_so_at_once_and_can_be_set_up_again() {
    let (bench, ports) = (Bench::generated("crash", 9), Ports::claim(8).unwrap());
    let missed_s = now_s() + 1;
    let (start_s, ..) = ready_in_time(&bench, &ports, &[&[0], &STARTS_IN_S[..]].concat());
    assert!(start_s > missed_s);
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// The start of a run whose network was ready for it, its validators' machines and its venues'.
fn ready_in_time(bench: &Bench, ports: &Ports, starts_in_s: &[u64]) -> (u64, [Host; 2], [Host; 2]) {
    for start_in_s in starts_in_s {
        let start_s = now_s() + start_in_s;
        // A late network must stay up until it has committed.
        let host = |index| Host::start(bench, ports, start_s, index, &["--linger-s=600"]);
        let (validators, mut venues) = ([host(0), host(1)], [host(2), host(3)]);
        if venues.iter_mut().all(Host::plays_in_time) {
            return (start_s, validators, venues);
        }
        // The scenario may have killed two of the seven by now.
        let serving = || (0..7).filter(|id| serves_a_header(ports, *id)).count();
        eventually("the late network commits", || serving() >= 5);
        drop((validators, venues));
        eventually("the late network has gone", || processes_in(&bench.out()).is_empty());
        // A killed process loses its command line at once, but keeps its ports and its files until
        // its last thread is back from the disk.
        eventually("its ports are free", || are_free(ports));
        fs::remove_dir_all(bench.out()).unwrap();
    }
    panic!("the network was never ready in time");
}

fn are_free(ports: &Ports) -> bool {
    ports.endpoints().iter().all(|it| {
        UdpSocket::bind((Ipv4Addr::LOCALHOST, it.port)).is_ok()
            && TcpListener::bind((Ipv4Addr::LOCALHOST, it.port + 1)).is_ok()
    })
}

fn serves_a_header(ports: &Ports, id: u16) -> bool {
    let ask = || {
        let port = ports.endpoints()[0].port + 2 * id + 1;
        let (mut socket, mut status) = (TcpStream::connect((Ipv4Addr::LOCALHOST, port))?, [0; 12]);
        socket.set_read_timeout(Some(Duration::from_secs(10)))?;
        socket.write_all(b"GET /v1/headers/latest HTTP/1.0\r\n\r\n")?;
        socket.read_exact(&mut status).map(|()| status.ends_with(b" 200"))
    };
    ask().unwrap_or(false)
}

/// One machine's command. Dropping it is that machine's sudden death.
struct Host(Child);

impl Host {
    fn start(bench: &Bench, ports: &Ports, start_s: u64, index: usize, more: &[&str]) -> Self {
        let hosts = "--hosts=localhost,localhost,localhost,localhost";
        let mut run = bench.command(&[hosts, "--venue-hosts=2"]);
        run.args(more).arg(format!("--first-port={}", ports.endpoints()[0].port));
        run.args([format!("--start-at={start_s}"), format!("--index={index}")]);
        let plays_venues = index >= 2;
        Self(run.stderr(if plays_venues { Stdio::piped() } else { Stdio::null() }).spawn().unwrap())
    }

    /// Waits until a venues' machine says that it plays, or that the network is late.
    fn plays_in_time(&mut self) -> bool {
        let (mut progress, mut said) =
            (BufReader::new(self.0.stderr.take().unwrap()), String::new());
        while !said.contains("playing") && !said.contains("not ready at --start-at") {
            assert!(progress.read_line(&mut said).unwrap() > 0, "the run never played:\n{said}");
        }
        thread::spawn(move || io::copy(&mut progress, &mut io::sink()));
        said.contains("playing")
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
