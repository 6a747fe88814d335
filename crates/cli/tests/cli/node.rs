//! `tidewater node` as an operator meets it: what stops it from starting, and how it stops.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidewater_node::{KeyFile, KeyUse, NodeConfig, load_chain, save_genesis};
use tidewater_store::Folder;
use tidewater_types::{Contribution, Genesis, Protocol, Role, ValidatorId};

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// The files of a chain with one validator.
struct Site {
    folder: TempDir,
    genesis: Genesis,
    config: NodeConfig,
    key: KeyFile,
}

/// Killed if a test ends while it runs.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Site {
    fn new() -> Self {
        Self::of(KeyUse::Real)
    }

    fn of(usage: KeyUse) -> Self {
        let key = KeyFile::generate(usage);
        let mut genesis = Genesis {
            name: "one".into(),
            test: usage == KeyUse::Test,
            open_quota: 0,
            assets: vec!["USD".into()],
            venues: Vec::new(),
            protocol: Protocol::default(),
            validators: Vec::new(),
            accounts: Vec::new(),
            ..Genesis::default()
        };
        let role = Role::Validator { address: "127.0.0.1:1".into(), api: "https://one:2".into() };
        for (member, role) in [(&key, role), (&KeyFile::generate(usage), Role::Venue)] {
            genesis.admit(Contribution::sign(&member.key, member.usage, role));
        }
        let any_port = ([127, 0, 0, 1], 0).into();
        let config = NodeConfig {
            peer_listen: any_port,
            api_listen: any_port,
            // The tests read the metrics with no key.
            strangers_may_read: Some(true),
            ..Default::default()
        };
        let site = Self { folder: TempDir::new().unwrap(), genesis, config, key };
        site.save();
        let chain = load_chain(&site.path("genesis.toml")).unwrap();
        let data = Folder::lock(&site.path("data")).unwrap();
        tidewater_store::initialise(&data, &chain, ValidatorId(0)).unwrap();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn save(&self) {
        let _ = fs::remove_file(self.path("validator.key"));
        self.key.save(&self.path("validator.key")).unwrap();
        self.config.save(&self.path("node.toml")).unwrap();
        save_genesis(&self.path("genesis.toml"), &self.genesis).unwrap();
    }

    fn rewrite(&self, name: &str, change: impl FnOnce(String) -> String) {
        fs::write(self.path(name), change(fs::read_to_string(self.path(name)).unwrap())).unwrap();
    }

    /// Runs `prelude` in a shell, and then the validator in that shell's place.
    fn spawn(&self, prelude: &str) -> Process {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{prelude} exec \"$0\" node --config \"$1\"")]);
        command.arg(env!("CARGO_BIN_EXE_tidewater")).arg(self.path("node.toml"));
        Process(command.env_remove("TIDEWATER_LOG").stderr(Stdio::piped()).spawn().unwrap())
    }

    /// Starts the validator, and returns it with the address of its API.
    fn start(&self) -> (Process, SocketAddr) {
        self.start_after("")
    }

    fn start_after(&self, prelude: &str) -> (Process, SocketAddr) {
        let mut process = self.spawn(prelude);
        let mut log = String::new();
        while !(log.ends_with('\n') && log.contains("api=")) {
            let mut byte = [0];
            process.0.stderr.as_mut().unwrap().read_exact(&mut byte).expect(&log);
            log.push(byte[0].into());
        }
        (process, log.rsplit("api=").next().unwrap().trim().parse().unwrap())
    }

    /// Expects the validator to exit with this code, and returns what it said.
    fn fails(&self, code: &str) -> String {
        let (clean, said) = self.spawn("").ending();
        assert!(!clean && said.contains(&format!("error[{code}]")), "{said}");
        said
    }
}

impl Process {
    /// Leaves no room in the pipe that it logs to.
    fn fill_log(&self) {
        let pipe = format!("/proc/{}/fd/2", self.0.id());
        let mut pipe = fs::File::options().write(true).open(pipe).unwrap();
        rustix::io::ioctl_fionbio(&pipe, true).unwrap();
        while pipe.write(b"\n").is_ok() {}
    }

    fn ending(mut self) -> (bool, String) {
        eventually(|| self.0.try_wait().unwrap().is_some());
        let mut said = String::new();
        self.0.stderr.take().unwrap().read_to_string(&mut said).unwrap();
        (self.0.wait().unwrap().success(), said)
    }
}

fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn get(api: SocketAddr, path: &str) -> String {
    let (mut socket, mut response) = (TcpStream::connect(api).unwrap(), String::new());
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    socket.read_to_string(&mut response).unwrap();
    response
}

fn metric(api: SocketAddr, name: &str) -> f64 {
    let (response, prefix) = (get(api, "/metrics"), format!("tidewater_{name} "));
    response.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

#[test]
fn it_stops_cleanly_on_sigterm_and_goes_on_from_there() {
    let site = Site::new();
    let (process, api) = site.start();
    eventually(|| metric(api, "certified_height") >= 5.0);
    assert!(metric(api, "fsync_seconds_count") >= 5.0);
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    let (clean, said) = process.ending();
    assert!(clean && said.contains("stopped"), "{said}");

    let (_process, api) = site.start();
    let resumed = metric(api, "certified_height");
    assert!(resumed >= 5.0);
    eventually(|| metric(api, "certified_height") > resumed + 5.0);
}

#[test]
fn the_metrics_show_how_it_executes() {
    let mut site = Site::new();
    site.config.execution_threads = 3;
    site.save();
    let (_process, api) = site.start();
    assert_eq!(metric(api, "execution_threads"), 3.0);
    for count in ["executed_total", "executed_again_total", "executed_serially_total"] {
        assert_eq!(metric(api, count), 0.0);
    }
}

#[test]
fn the_alerts_and_the_dashboard_use_metrics_that_exist() {
    let site = Site::new();
    let (_process, api) = site.start();
    let (metrics, alerts) = (get(api, "/metrics"), include_str!("../../../../deploy/alerts.yml"));
    let both = [alerts, include_str!("../../../../deploy/grafana.json")].concat();
    let words = both.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    // `check/guards/test_health.py` has a gateway's.
    let is_ours = |word: &&str| word.starts_with("tidewater_") && !word.contains("_gateway_");
    for name in words.filter(is_ours) {
        // These have no series until there is a peer, or a failure.
        let family = format!("# TYPE {} ", name.trim_end_matches("_total"));
        let may_be_empty =
            ["tidewater_peer_attendance", "tidewater_peer_awaited", "tidewater_failures_total"]
                .contains(&name);
        let is_sample = |line: &str| {
            line.split([' ', '{']).next() == Some(name) || may_be_empty && line.starts_with(&family)
        };
        assert!(metrics.lines().any(is_sample), "there is no metric {name}");
    }
}

#[test]
fn the_fullest_log_is_json_and_holds_no_key() {
    let site = Site::new();
    let log = site.path("log");
    let prelude = "export TIDEWATER_LOG=trace TIDEWATER_LOG_FORMAT=json;";
    let process = site.spawn(&format!("{prelude} exec 2>'{}';", log.display()));
    eventually(|| fs::read_to_string(&log).is_ok_and(|log| log.contains("cleared to sign")));
    drop(process);

    let (log, seed) = (fs::read_to_string(log).unwrap(), site.key.key.expose_seed());
    let spellings = [seed.map(|byte| format!("{byte:02x}")).concat(), format!("{seed:?}")];
    assert!(!spellings.iter().any(|secret| log.contains(secret)));
    for line in log.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        assert!(serde_json::from_str::<serde_json::Value>(line).unwrap()["level"].is_string());
    }
}

#[test]
fn a_disk_that_takes_no_more_stops_it_until_the_cause_is_gone() {
    let site = Site::new();
    let (clean, said) = site.spawn("trap '' XFSZ; ulimit -f 64;").ending();
    assert!(!clean && said.contains("error[disk_"), "{said}");
    let (_process, api) = site.start();
    eventually(|| metric(api, "serves_reads") == 1.0);
}

/// The library's destructor stands for AWS-LC's, after which a thread that still runs may abort.
#[cfg(target_os = "linux")]
fn preload_a_destructor(site: &Site) -> String {
    let source = "void abort(void); __attribute__((destructor)) static void end(void) { abort(); }";
    fs::write(site.path("end.c"), source).unwrap();
    let words = ["-shared", "-fPIC", "-o", "end.so", "end.c"];
    assert!(Command::new("cc").args(words).current_dir(&site.folder).status().unwrap().success());
    format!("export LD_PRELOAD='{}';", site.path("end.so").display())
}

#[test]
#[cfg(target_os = "linux")]
fn a_clean_stop_runs_no_destructor_under_its_threads() {
    let site = Site::new();
    let (mut process, _) = site.start_after(&preload_a_destructor(&site));
    let stop = format!("kill {}", process.0.id());
    eventually(|| {
        let threads = fs::read_dir(format!("/proc/{}/task", process.0.id())).unwrap();
        let mut names = threads.filter_map(|it| fs::read(it.unwrap().path().join("comm")).ok());
        names.any(|name| name == b"signals\n")
    });
    assert!(Command::new("sh").args(["-c", &stop]).status().unwrap().success());
    eventually(|| process.0.try_wait().unwrap().is_some());
    assert_eq!(process.0.wait().unwrap().code(), Some(0));
    assert!(process.ending().1.contains("stopped"));
}

#[test]
#[cfg(target_os = "linux")]
fn a_failure_ends_it_with_status_1_and_runs_no_destructor_under_its_threads() {
    let site = Site::new();
    let preload = preload_a_destructor(&site);
    let mut process = site.spawn(&format!("trap '' XFSZ; ulimit -f 64; {preload}"));
    eventually(|| process.0.try_wait().unwrap().is_some());
    assert_eq!(process.0.wait().unwrap().code(), Some(1));
    assert!(process.ending().1.contains("error[disk_"));
}

#[test]
fn a_bad_config_is_refused_by_name() {
    let mut site = Site::new();
    site.rewrite("node.toml", |text| text + "retension_mb = 5\n");
    assert!(site.fails("bad_config").contains("retension_mb"));

    site.config.execution_threads = 0;
    site.save();
    assert!(site.fails("bad_config").contains("execution_threads"));

    site.config.execution_threads = 1;
    site.config.emulation.network = Some("world".into());
    site.save();
    assert!(site.fails("bad_config").contains("test chain only"));

    (site.config.emulation.network, site.config.fast_signatures) = (None, true);
    site.save();
    assert!(site.fails("bad_config").contains("`fast_signatures` works on a test chain only"));
}

#[test]
fn a_test_chains_config_that_asks_for_fast_signatures_still_starts() {
    let mut site = Site::of(KeyUse::Test);
    site.config.fast_signatures = true;
    site.save();
    let (_process, api) = site.start();
    assert!(get(api, "/metrics").contains("tidewater_"));
}

#[test]
fn a_bad_genesis_is_refused() {
    let mut site = Site::new();
    site.genesis.assets.clear();
    site.save();
    assert!(site.fails("bad_genesis").contains("assets"));
    fs::remove_file(site.path("genesis.toml")).unwrap();
    site.fails("bad_genesis");
}

#[test]
fn a_bad_key_is_refused_and_never_shown() {
    let mut site = Site::new();
    let secret: String = site.key.key.expose_seed().map(|byte| format!("{byte:02x}")).concat();
    site.rewrite("validator.key", |text| text.replace(&secret, &format!("{secret}x")));
    assert!(!site.fails("bad_key").contains(&secret));

    site.save();
    let set_mode = |mode| fs::set_permissions(site.path("validator.key"), <_>::from_mode(mode));
    for exposed in [0o644, 0o660] {
        set_mode(exposed).unwrap();
        assert!(site.fails("bad_key").contains("chmod 600"));
    }
    set_mode(0o440).unwrap();
    site.start();

    site.key.usage = KeyUse::Test;
    site.save();
    assert!(site.fails("bad_key").contains("test key"));

    site.key = KeyFile::generate(KeyUse::Real);
    site.save();
    assert!(site.fails("bad_key").contains("not a validator's"));
}

#[test]
fn a_port_in_use_is_named() {
    let (mut site, taken) = (Site::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    site.config.api_listen = taken.local_addr().unwrap();
    site.save();
    assert!(site.fails("port_in_use").contains("api_listen"));
}

#[test]
fn a_data_folder_that_is_open_or_of_another_chain_is_left_alone() {
    let mut site = Site::new();
    let running = site.start();
    site.fails("data_folder_locked");
    drop(running);

    site.genesis.name = "another".into();
    site.save();
    site.fails("data_folder_wrong_chain");
}

#[test]
fn a_signal_during_the_start_ends_it_cleanly() {
    for signal in [Signal::TERM, Signal::INT] {
        let site = Site::new();
        let genesis = site.path("genesis.toml");
        fs::remove_file(&genesis).unwrap();
        assert!(Command::new("mkfifo").arg(&genesis).status().unwrap().success());
        let process = site.spawn("");
        // This opens once the start is reading the genesis, and holds it there.
        let _pipe = fs::File::create(genesis).unwrap();
        kill_process(Pid::from_child(&process.0), signal).unwrap();
        let (clean, said) = process.ending();
        assert!(clean, "{said}");
    }
}

/// Its error is longer than the pipe holds, so the process lingers. A signal must not then pass it off as a clean stop.
#[test]
fn a_signal_after_a_failed_start_leaves_its_status() {
    for signal in [Signal::TERM, Signal::INT] {
        let site = Site::new();
        site.rewrite("node.toml", |text| format!("{} = 5\n{text}", "x".repeat(200_000)));
        let (mut process, mut said) = (site.spawn(""), [0; 17]);
        process.0.stderr.as_mut().unwrap().read_exact(&mut said).unwrap();
        assert_eq!(&said, b"error[bad_config]");
        kill_process(Pid::from_child(&process.0), signal).unwrap();
        assert_eq!(process.0.wait().unwrap().code(), Some(1));
    }
}

#[test]
fn it_can_be_stopped_when_nobody_reads_its_log() {
    let site = Site::new();
    let (mut process, _) = site.start();
    process.fill_log();
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    let asked = Instant::now();
    while process.0.try_wait().unwrap().is_none() {
        assert!(asked.elapsed() < PATIENCE / 6, "it did not end");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn it_goes_on_signing_and_answering_when_its_log_is_full_or_closed() {
    for is_closed in [false, true] {
        let site = Site::new();
        // At this level the ordering thread logs every vertex and height.
        let (mut process, api) = site.start_after("export TIDEWATER_LOG=debug;");
        process.fill_log();
        let _unread = process.0.stderr.take().filter(|_| !is_closed);
        let height = metric(api, "certified_height");
        eventually(|| metric(api, "certified_height") > height + 10.0);
        eventually(|| get(api, "/health").starts_with("HTTP/1.0 200"));
        kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
        eventually(|| process.0.try_wait().unwrap().is_some());
        assert!(process.0.wait().unwrap().success());
    }
}

#[test]
fn an_error_that_cannot_be_written_keeps_its_status() {
    let site = Site::new();
    fs::remove_file(site.path("genesis.toml")).unwrap();
    assert_eq!(site.spawn("exec 2>/dev/full;").0.wait().unwrap().code(), Some(1));
}

#[test]
fn it_can_be_stopped_while_a_sighup_waits_for_the_genesis() {
    let site = Site::new();
    let ((process, _), genesis) = (site.start(), site.path("genesis.toml"));
    fs::remove_file(&genesis).unwrap();
    assert!(Command::new("mkfifo").arg(&genesis).status().unwrap().success());
    kill_process(Pid::from_child(&process.0), Signal::HUP).unwrap();
    let _pipe = fs::File::create(genesis).unwrap();
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    let (clean, said) = process.ending();
    assert!(clean && said.contains("stopped"), "{said}");
}
