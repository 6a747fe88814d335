//! Exported history: killed while it is written, audited offline, and the last copy there is.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Fleet, Ports, Testnet, ready};
use tidewater_client::{Client, Cycle, Fault, Options, Sender};
use tidewater_node::{DelayProfile, NodeConfig};
use tidewater_types::api::{CONFIRMED_FOR, Code};
use tidewater_types::{Instruction, Nonce, Protocol, ValidatorId, VenueId};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const LEDGER: &str = "
venues = 1
assets = ['USD']
accounts = [{ count = 2, asset = 0, venue = 0, balance = 1000000000 }]";
const ARCHIVE: ValidatorId = ValidatorId(0);
const OTHERS: [ValidatorId; 3] = [ValidatorId(1), ValidatorId(2), ValidatorId(3)];
const RESTORE: &str = "history restore history --config validator-0/config.toml";
const KILLS: u32 = 20;

/// One archive, and three validators that keep a megabyte.
struct Network {
    fleet: Fleet,
    testnet: Testnet,
    venue: Sender,
    paid: u64,
    folder: TempDir,
    _ports: Ports,
}

impl Network {
    async fn start() -> Self {
        Self::keeping(1).await
    }

    async fn keeping(retention_mb: u64) -> Self {
        let (folder, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
        let ledger = toml::from_str(LEDGER).unwrap();
        let protocol = Protocol { checkpoint_heights: 16, ..Protocol::default() };
        let testnet =
            Testnet::create(folder.path(), "history", &ledger, protocol, ports.endpoints());
        let (testnet, delays) = (testnet.unwrap(), DelayProfile::none());
        let venue = testnet.connect_venue(VenueId(0), &delays, Options::default()).await.unwrap();
        let fleet = Fleet::new().unwrap();
        let mut network = Self { fleet, testnet, venue, paid: 0, folder, _ports: ports };
        network.restart(ARCHIVE, None);
        OTHERS.into_iter().for_each(|id| network.restart(id, Some(retention_mb)));
        network.until_ready().await;
        network
    }

    /// With no retention, it is an archive.
    fn configure(&self, id: ValidatorId, retention_mb: Option<u64>) {
        let (archive, retention_mb) = (retention_mb.is_none(), retention_mb.unwrap_or(1));
        let settings = NodeConfig { archive, retention_mb, ..NodeConfig::default() };
        self.testnet.install(id, &settings).unwrap();
    }

    fn restart(&mut self, id: ValidatorId, retention_mb: Option<u64>) {
        self.configure(id, retention_mb);
        let command = self.testnet.node_command(Path::new(PROGRAM), id);
        self.fleet.start(id, &command, &self.testnet.home(id).join("log.txt")).unwrap();
    }

    async fn until_ready(&mut self) {
        self.fleet.until_ready(ready(self.testnet.chain())).await.unwrap();
    }

    /// Starts all but the archive, and tells them not to wait for it.
    async fn restart_others(&mut self, retention_mb: Option<u64>) {
        OTHERS.into_iter().for_each(|id| self.restart(id, retention_mb));
        let client = Client::unsurveyed(self.testnet.chain().clone(), Options::default()).unwrap();
        self.fleet.excuse_silent_peers(&OTHERS.map(|id| (id, client.validator(id)))).await;
    }

    async fn pay(&mut self) {
        let payment = json!({"settle": [[0, -1], [1, 1]], "ref": "a reference, to fill the disks"});
        let payment: Instruction = serde_json::from_value(payment).unwrap();
        self.venue.settle(Cycle::new(vec![payment; 1000])).unwrap().await.unwrap();
        self.paid += 1000;
    }

    /// Replaces the venue with one that has no header to show, and so halts no other history.
    async fn forget_history(&mut self) {
        let client = Client::unsurveyed(self.testnet.chain().clone(), Options::default()).unwrap();
        let key = self.testnet.venue_key(VenueId(0));
        self.venue = Sender::new(client, VenueId(0), key, Nonce(self.paid)).unwrap();
        // The old one may be in the middle of showing its header, and would dial again.
        while tokio::runtime::Handle::current().metrics().num_alive_tasks() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Has all four go on from the highest height that any folder holds.
    fn hand_over(&mut self) {
        self.fleet.kill(&OTHERS);
        let configs = (0..4).map(|id| format!(" validator-{id}/config.toml"));
        let plan = self.json(&format!("migrate all --give-up{}", String::from_iter(configs)));
        assert_eq!(plan["epoch"], 1, "{plan}");
    }

    fn lose_archive(&mut self) {
        self.fleet.kill(&[ARCHIVE]);
        fs::remove_dir_all(self.testnet.data_dir(ARCHIVE)).unwrap();
        fs::create_dir(self.testnet.data_dir(ARCHIVE)).unwrap();
    }

    async fn assert_archive_is_whole(&mut self) {
        self.pay().await;
        let last = self.venue.client().verified_height();
        let audited = self.json(&format!("audit --validator 0 --to-height {last}"));
        assert_eq!(audited["transactions"], self.paid, "{audited}");
    }

    async fn holds_first_height(&self, id: ValidatorId) -> bool {
        let status = self.venue.client().validator(id).status().await;
        status.map_or(true, |status| status["oldest_height"] == 1)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.folder).args(arguments.split(' ')).stderr(Stdio::null());
        command
    }

    fn json(&self, arguments: &str) -> Value {
        serde_json::from_slice(&self.command(arguments).arg("--json").output().unwrap().stdout)
            .unwrap()
    }

    fn code(&self, arguments: &str) -> Value {
        self.json(arguments)["error"]["code"].take()
    }

    fn files(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.folder.path().join("history/000000")).into_iter().flatten();
        let mut files: Vec<_> = files.map(|file| file.unwrap().path()).collect();
        files.sort();
        files
    }

    /// Each export is killed soon after it has finished a file, and so while it writes others.
    async fn export_fitfully(&mut self) {
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..KILLS {
            self.pay().await;
            let before = self.files().len();
            let mut export =
                self.command("history export history --file-seconds 0").spawn().unwrap();
            while self.files().len() == before && export.try_wait().unwrap().is_none() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            std::thread::sleep(Duration::from_millis(3).mul_f64(rng.random()));
            export.kill().unwrap();
            assert!(export.wait().unwrap().signal().is_some(), "it stopped by itself");
        }
    }
}

#[tokio::test]
async fn files_restore_an_archive_when_no_validator_holds_its_history() {
    let mut network = Network::start().await;
    network.export_fitfully().await;
    for id in OTHERS {
        while network.holds_first_height(id).await {
            network.pay().await;
        }
    }
    // From here on they keep what is certified while the archive is away.
    OTHERS.into_iter().for_each(|id| network.restart(id, Some(1000)));
    network.until_ready().await;
    network.pay().await;
    let exported = network.json("history export history --until now")["height"].take();
    let audited = network.json(&format!("audit --validator 0 --to-height {exported}"));
    assert_eq!(audited["transactions"], network.paid);
    assert_eq!(network.code(RESTORE), "data_folder_locked");

    network.lose_archive();
    assert_eq!(network.code("index --until 1 --books lost.db"), "not_held");
    let trust = format!("--trust {}", network.testnet.chain().id());
    assert_eq!(network.json(&format!("audit --history history {trust}")), audited);
    assert_eq!(network.json(RESTORE)["added"], exported);
    assert_eq!(network.json(RESTORE)["added"], 0);
    assert_eq!(network.code(&RESTORE.replace("-0", "-1")), "not_an_archive");

    network.pay().await;
    network.json("index --until now --history history");
    let balance = network.json("books balances 0")["accounts"][1]["balance"].take();
    assert_eq!(balance, (1_000_000_000 + network.paid).to_string());
    let (partly, wholly) =
        (network.json("books verify 0"), network.json("books verify 0 --history history"));
    assert!(partly["error"].is_null() && partly["from_height"].as_u64() > Some(1), "{partly}");
    assert!(wholly["error"].is_null() && wholly["from_height"] == 1, "{wholly}");

    network.restart(ARCHIVE, None);
    network.until_ready().await;
    network.assert_archive_is_whole().await;

    // The quick way: it first takes a checkpoint, and so never executes the old heights.
    network.lose_archive();
    network.restart(ARCHIVE, Some(1000));
    network.until_ready().await;
    assert!(!network.holds_first_height(ARCHIVE).await);
    network.json("history export history --until now");
    network.fleet.kill(&[ARCHIVE]);
    network.configure(ARCHIVE, None);
    network.json(RESTORE);
    network.restart(ARCHIVE, None);
    network.until_ready().await;
    // With another validator down, the chain moves only if this one signs again.
    network.fleet.kill(&OTHERS[..1]);
    network.assert_archive_is_whole().await;
}

#[tokio::test]
async fn a_file_that_is_altered_cut_short_or_missing_is_named() {
    let mut network = Network::start().await;
    for _ in 0..3 {
        network.pay().await;
        network.json("history export history --until now");
    }
    network.fleet.kill(&[&[ARCHIVE], &OTHERS[..]].concat());
    let middle = &network.files()[1];
    let frames = zstd::decode_all(&*fs::read(middle).unwrap()).unwrap();
    let replace = |frames: &[u8]| fs::write(middle, zstd::encode_all(frames, 1).unwrap()).unwrap();

    let mut altered = frames.clone();
    altered[frames.windows(5).position(|five| five == b"disks").unwrap()] = b'r';
    for spoiled in [&altered, &frames[..frames.len() - 1]] {
        replace(spoiled);
        for command in ["audit --history history", RESTORE, "index --history history"] {
            let error = network.json(command)["error"].take();
            assert_eq!(error["code"], "bad_history");
            let name = middle.file_name().unwrap().to_str().unwrap();
            assert!(error["message"].as_str().unwrap().contains(name), "{error}");
        }
    }
    fs::remove_file(middle).unwrap();
    assert_eq!(network.code("audit --history history"), "not_held");
    replace(&frames);
    assert_eq!(network.json("audit --history history")["transactions"], network.paid);
}

/// The same genesis is run twice, as it may be after more than `f` validators have lost their disks.
#[tokio::test]
async fn another_history_of_the_same_chain_is_not_restored() {
    let mut network = Network::start().await;
    network.pay().await;
    let export = "history export --file-seconds 86400";
    let last = network.json(&format!("{export} first --until now"))["height"].as_u64().unwrap();
    let all = [&[ARCHIVE], &OTHERS[..]].concat();
    network.fleet.kill(&all);
    network.forget_history().await;
    for &id in &all {
        fs::remove_dir_all(network.testnet.data_dir(id)).unwrap();
        network.restart(id, (id != ARCHIVE).then_some(1000));
    }
    network.until_ready().await;
    assert_eq!(network.json(&format!("{export} second --until {last}"))["height"], last);
    network.fleet.kill(&all);

    // A reader takes from a file only the heights that its name gives.
    let folder = network.folder.path().to_owned();
    let restore = |network: &Network, parts: &[(&str, (u64, u64))]| {
        _ = fs::remove_dir_all(folder.join("history"));
        fs::create_dir_all(folder.join("history/000000")).unwrap();
        for &(of, span) in parts {
            let name = |(first, last)| format!("000000/{first:012}-{last:012}.log.zst");
            let whole = folder.join(of).join(name((1, last)));
            fs::copy(whole, folder.join("history").join(name(span))).unwrap();
        }
        let answer = network.json(&format!("{RESTORE} --unconfirmed"));
        answer.get("added").unwrap_or(&answer["error"]["code"]).clone()
    };
    let (whole, head, tail) = ((1, last), (1, last - 1), (last, last));
    for (held, offered, lacked) in [(whole, whole, 0), (head, tail, 1), (tail, head, last - 1)] {
        network.lose_archive();
        assert_eq!(restore(&network, &[("second", held)]), last - lacked);
        assert_eq!(restore(&network, &[("first", offered)]), "forked");
        assert_eq!(restore(&network, &[("second", whole)]), lacked, "none of the first was added");
    }
    network.lose_archive();
    assert_eq!(restore(&network, &[("second", head), ("first", tail)]), "forked");
}

/// Two runs of one genesis, exported to `first` and `second` up to the height returned. The archive is left empty.
async fn two_histories() -> (Network, u64) {
    let mut network = Network::start().await;
    network.pay().await;
    let last = network.venue.client().verified_height().0 + 5;
    let all = [&[ARCHIVE], &OTHERS[..]].concat();
    let export = |name| format!("history export {name} --file-seconds 86400 --until {last}");
    assert_eq!(network.json(&export("first"))["height"], last);
    network.fleet.kill(&all);
    network.forget_history().await;
    for &id in &all {
        fs::remove_dir_all(network.testnet.data_dir(id)).unwrap();
        network.restart(id, (id != ARCHIVE).then_some(1000));
    }
    network.until_ready().await;
    assert_eq!(network.json(&export("second"))["height"], last);
    network.fleet.kill(&OTHERS);
    network.lose_archive();
    (network, last)
}

/// The same as [`offer_parts`], by an operator who vouches for them.
fn restore_parts(network: &Network, parts: &[(&str, u64, u64)], flags: &str) -> Value {
    offer_parts(network, parts, &format!(" --unconfirmed{flags}"))
}

/// How many heights were added of these parts of the one file in each export, or else the error's code.
fn offer_parts(network: &Network, parts: &[(&str, u64, u64)], flags: &str) -> Value {
    let folder = network.folder.path();
    _ = fs::remove_dir_all(folder.join("history"));
    fs::create_dir_all(folder.join("history/000000")).unwrap();
    for (of, first, last) in parts {
        let whole = fs::read_dir(folder.join(of).join("000000")).unwrap().next().unwrap();
        let part = folder.join(format!("history/000000/{first}-{last}.log.zst"));
        fs::copy(whole.unwrap().path(), part).unwrap();
    }
    let answer = network.json(&format!("{RESTORE}{flags}"));
    answer.get("added").unwrap_or(&answer["error"]["code"]).clone()
}

#[tokio::test]
async fn files_that_do_not_join_the_folders_heights_are_restored_only_on_demand() {
    let (mut network, last) = two_histories().await;
    let restore = |network: &Network, part| restore_parts(network, &[part], "");
    assert_eq!(restore(&network, ("second", 1, 1)), 1);
    assert_eq!(restore(&network, ("first", last, last)), "history_gap");
    assert_eq!(restore_parts(&network, &[("second", last, last)], " --across-gap"), 1);
    assert_eq!(restore(&network, ("first", 3, last - 2)), "history_gap");
    // These fit the first height, but might have parted from the folder's last after that.
    assert_eq!(restore(&network, ("second", 1, last - 2)), "history_gap");
    // So a restore that was killed can be run again.
    assert_eq!(restore(&network, ("second", 1, last)), last - 2);

    // What comes before a missing file is kept, if it joins.
    network.lose_archive();
    let broken = [("second", 1, 2), ("second", 4, last)];
    assert_eq!(restore_parts(&network, &broken, ""), "not_held");
    assert_eq!(restore(&network, ("second", 1, last)), last - 2);
}

/// No hand-over has ended the fork, and the running validators are on its other side.
#[tokio::test]
async fn an_empty_folder_takes_no_history_that_its_peers_contradict() {
    let (mut network, last) = two_histories().await;
    network.restart_others(Some(1000)).await;
    until_others_pass(&network, last).await;
    assert_eq!(restore_parts(&network, &[("first", 1, last)], ""), "forked");
    assert_eq!(offer_parts(&network, &[("second", 1, last)], ""), last);
}

#[tokio::test]
async fn an_empty_folder_takes_no_history_unasked_that_no_peer_can_confirm() {
    let (network, last) = two_histories().await;
    for flags in ["", " --across-gap"] {
        assert_eq!(offer_parts(&network, &[("first", 1, last)], flags), "history_gap");
    }
    // To go on from the folder's heights shows nothing, but to lead to them does.
    assert_eq!(restore_parts(&network, &[("second", 3, 3)], ""), 1);
    assert_eq!(offer_parts(&network, &[("second", 4, last)], ""), "history_gap");
    assert_eq!(offer_parts(&network, &[("second", 1, 2)], ""), 2);
}

/// Both are certified, and the folder has only the hand-over to hold them against.
#[tokio::test]
async fn another_history_is_not_restored_into_an_empty_folder() {
    let (mut network, last) = two_histories().await;
    network.hand_over();
    let answer = restore_parts(&network, &[("first", 1, last)], "");
    assert!(answer != last, "{answer}");
}

/// The others go back to images of their disks, and so part from the history that is exported to `first`, up to the height
/// returned. They are left running. The archive was stopped before the images were made.
async fn parted_histories() -> (Network, u64) {
    let mut network = Network::keeping(1000).await;
    network.pay().await;
    network.fleet.kill(&[ARCHIVE]);
    network.fleet.kill(&OTHERS);
    for id in OTHERS {
        let data = network.testnet.data_dir(id);
        let copied =
            Command::new("cp").arg("-a").args([&data, &data.with_extension("old")]).status();
        assert!(copied.unwrap().success());
    }
    network.restart_others(Some(1000)).await;
    network.pay().await;
    let last = network.venue.client().verified_height().0 + 5;
    let export = format!("history export first --file-seconds 86400 --until {last}");
    assert_eq!(network.json(&export)["height"], last);
    network.fleet.kill(&OTHERS);
    for id in OTHERS {
        let data = network.testnet.data_dir(id);
        fs::remove_dir_all(&data).unwrap();
        fs::rename(data.with_extension("old"), &data).unwrap();
        // Without its time of birth, a test chain's copy passes for an image.
        fs::File::options().write(true).open(data.join("watermark")).unwrap().set_len(24).unwrap();
    }
    network.forget_history().await;
    network.restart_others(Some(1000)).await;
    (network, last)
}

/// None of them will then ask the archive for the other history's heights.
async fn until_others_pass(network: &Network, height: u64) {
    for id in OTHERS {
        let validator = network.venue.client().validator(id);
        let has_passed = |status: Value| status["certified_height"].as_u64() > Some(height);
        while !validator.status().await.is_ok_and(has_passed) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Starts the archive, and returns the words with which it stops or halts, unless it goes on for two minutes.
async fn archives_last_words(network: &mut Network) -> String {
    network.restart(ARCHIVE, None);
    for _ in 0..1200 {
        if let Some(exit) = network.fleet.exits().pop() {
            assert_eq!(exit.validator, ARCHIVE, "{}", exit.last_words);
            return exit.last_words.lines().last().unwrap().into();
        }
        if let Err(Fault::Refused(why)) = network.venue.client().validator(ARCHIVE).health().await
            && why.code == Code::Forked
        {
            network.fleet.kill(&[ARCHIVE]);
            return why.message;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    "it went on".into()
}

#[tokio::test]
async fn another_history_is_not_restored_into_a_folder_from_before_they_parted() {
    let (mut network, last) = parted_histories().await;
    until_others_pass(&network, last + 10).await;
    network.hand_over();
    let answer = restore_parts(&network, &[("first", 1, last)], "");
    assert!(!answer.is_number(), "{answer}");
}

#[tokio::test]
async fn an_archive_that_was_restored_to_another_history_stops_at_its_peers_next_height() {
    let (mut network, last) = parted_histories().await;
    // With nobody to ask, the restore cannot tell.
    network.fleet.kill(&OTHERS);
    assert!(restore_parts(&network, &[("first", 1, last)], "").is_number());
    network.restart_others(Some(1000)).await;
    until_others_pass(&network, last).await;
    for _ in 0..2 {
        let last_words = archives_last_words(&mut network).await;
        // It may fetch the next height first, or compute its way to a peer's witness.
        assert!(
            ["A divergence", "A fork"].iter().any(|it| last_words.contains(it)),
            "{last_words}"
        );
    }
}

/// It never executes the heights below its checkpoint.
#[tokio::test]
async fn an_archive_stops_when_its_peers_heights_do_not_follow_those_restored_below_its_checkpoint()
{
    let (mut network, last) = parted_histories().await;
    until_others_pass(&network, last).await;
    network.restart(ARCHIVE, None);
    let data = network.testnet.data_dir(ARCHIVE);
    let names =
        || fs::read_dir(&data).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let is_later_checkpoint = |name: &str| {
        let height = name.strip_prefix("checkpoint-").and_then(|it| it.split('.').next());
        !name.ends_with("unfinished")
            && height.is_some_and(|it| it.parse::<u64>().unwrap() > last + 2)
    };
    while names().filter(|name| is_later_checkpoint(name)).count() < 2 {
        assert!(network.fleet.exits().is_empty());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    network.fleet.kill(&[ARCHIVE]);
    for name in Vec::from_iter(names().filter(|name| !is_later_checkpoint(name))) {
        fs::remove_file(data.join(name)).unwrap();
    }
    let restore =
        |network: &Network| restore_parts(network, &[("first", 1, last)], " --across-gap");
    assert_eq!(restore(&network), "forked");
    network.fleet.kill(&OTHERS);
    assert_eq!(restore(&network), last);
    network.restart_others(Some(1000)).await;
    for _ in 0..2 {
        let last_words = archives_last_words(&mut network).await;
        assert!(last_words.contains(&format!("height {} differs", last + 1)), "{last_words}");
    }
}

/// A folder with a genesis, and no validator running.
fn offline() -> (TempDir, Ports) {
    let (folder, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (ledger, protocol) = (toml::from_str(LEDGER).unwrap(), Protocol::default());
    Testnet::create(folder.path(), "history", &ledger, protocol, ports.endpoints()).unwrap();
    (folder, ports)
}

#[test]
fn a_file_whose_name_gives_no_heights_is_named() {
    for name in ["0-0.log.zst", "5-3.log.zst"] {
        let (folder, _ports) = offline();
        fs::create_dir_all(folder.path().join("history/000000")).unwrap();
        fs::write(folder.path().join("history/000000").join(name), "").unwrap();
        let mut audit = Command::new(PROGRAM);
        let output = audit.current_dir(&folder).args(["audit", "--history", "history", "--json"]);
        let output = output.output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        assert!(printed.contains("bad_history") && printed.contains(name), "{output:?}");
    }
}

#[test]
fn an_export_that_is_stopped_before_its_first_height_claims_no_history() {
    let (folder, _ports) = offline();
    let mut export = Command::new(PROGRAM);
    export.current_dir(&folder).args("history export history --from 100 --json".split(' '));
    let export = export.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    // It listens for SIGINT only once it does for SIGTERM.
    let is_listening = || {
        let status = fs::read_to_string(format!("/proc/{}/status", export.id())).unwrap();
        assert!(!status.contains("zombie"), "it stopped by itself");
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        u64::from_str_radix(mask.trim(), 16).unwrap() & 0b10 != 0
    };
    while !is_listening() {
        std::thread::sleep(Duration::from_millis(10));
    }
    Command::new("sh").args(["-c", &format!("kill {}", export.id())]).status().unwrap();
    let answer: Value = serde_json::from_slice(&export.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(answer, json!({"height": 0}));
}

#[test]
fn an_export_that_ends_before_it_starts_claims_no_history() {
    let (folder, _ports) = offline();
    let arguments = "history export history --genesis genesis.toml --from 100 --until 50 --json";
    let output = Command::new(PROGRAM).current_dir(&folder).args(arguments.split(' ')).output();
    let answer: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    assert_eq!(answer["error"]["code"], "bad_span", "{answer}");
}

/// After a hand-over an empty archive starts from a checkpoint, and so is current before it is whole.
#[tokio::test]
async fn an_archive_is_unhealthy_while_it_lacks_history_that_it_must_hold() {
    let mut network = Network::start().await;
    for id in OTHERS {
        while network.holds_first_height(id).await {
            network.pay().await;
        }
    }
    // It would otherwise fetch what it lacks, perhaps before it is asked.
    network.fleet.kill(&[ARCHIVE]);
    network.restart(OTHERS[0], None);
    let late = network.venue.client().validator(OTHERS[0]);
    while !late.health().await.expect_err("it is healthy").to_string().contains("is an archive") {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    let archive_from_height = network.venue.client().verified_height().0;
    let settings = NodeConfig { archive: true, archive_from_height, ..NodeConfig::default() };
    network.testnet.install(OTHERS[0], &settings).unwrap();
    let command = network.testnet.node_command(Path::new(PROGRAM), OTHERS[0]);
    network.fleet.start(OTHERS[0], &command, &network.folder.path().join("log.txt")).unwrap();
    for id in OTHERS {
        while network.venue.client().validator(id).health().await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

#[tokio::test]
async fn a_new_archive_is_healthy_only_once_it_has_filled_its_gap() {
    let mut network = Network::start().await;
    while network.holds_first_height(OTHERS[0]).await {
        network.pay().await;
    }
    network.restart(OTHERS[0], None);
    let late = network.venue.client().validator(OTHERS[0]);
    while late.health().await.is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(late.status().await.unwrap()["oldest_height"], 1);
    network.until_ready().await;
}

#[tokio::test]
async fn validators_confirm_their_epoch_and_give_the_path_of_a_receipt_from_the_one_before() {
    let mut network = Network::keeping(1000).await;
    network.pay().await;
    for _ in 0..3 {
        network.venue.client().latest_header().await.unwrap();
    }
    network.fleet.kill(&[ARCHIVE]);
    let stopped_at = std::time::Instant::now();
    network.hand_over();
    assert!(stopped_at.elapsed() > CONFIRMED_FOR, "a client may still rely on the ended epoch");
    (0..4).for_each(|id| network.restart(ValidatorId(id), None));
    network.until_ready().await;

    assert_eq!(network.json("epochs")["current"], true);
    assert_eq!(network.json("nonce 0 0 --save old.json")["receipt"].get("anchored"), None);
    let saved = fs::read(network.folder.path().join("old.json")).unwrap();
    assert!(serde_json::from_slice::<Value>(&saved).unwrap()["anchor"]["path"].is_object());
    let newest = network.json("epochs")["digest"].take();
    let verify = format!("verify old.json --trust {}", newest.as_str().unwrap());
    assert_eq!(network.json(&verify)["anchored"], true);
}

/// It would replay the later epoch's heights under the earlier one's rules, and stop as diverged.
#[tokio::test]
async fn history_is_restored_only_once_its_hand_overs_have_been_applied() {
    let mut network = Network::keeping(1000).await;
    network.pay().await;
    for _ in 0..3 {
        network.venue.client().latest_header().await.unwrap();
    }
    network.fleet.kill(&[ARCHIVE]);
    network.hand_over();
    network.restart_others(None).await;
    let key = network.testnet.save_venue_key(VenueId(0)).unwrap();
    let reopened =
        network.json(&format!("reopen --key {} --journal journal --id 1", key.display()));
    assert_eq!(reopened["on_hold"], false, "{reopened}");
    network.paid += 1; // The audit counts the `reopen` too.
    network.venue.client().latest_header().await.unwrap();
    network.pay().await;
    network.json("history export history --until now");

    network.lose_archive();
    fs::remove_file(network.testnet.home(ARCHIVE).join("epochs.json")).unwrap();
    assert_eq!(network.code(RESTORE), "epoch_ended");
    let apply = "migrate apply history/epochs.json --config validator-0/config.toml";
    assert_eq!([apply, RESTORE].map(|step| network.code(step)), [Value::Null, Value::Null]);
    network.restart(ARCHIVE, None);
    network.until_ready().await;
    network.assert_archive_is_whole().await;
}

/// Only that one step is timed, so that the others' slowness cannot stand in for its wait.
#[tokio::test]
async fn a_signature_that_gives_heights_up_is_saved_only_once_every_lease_has_ended() {
    let mut network = Network::start().await;
    network.pay().await;
    network.fleet.kill(&[&[ARCHIVE], &OTHERS[..]].concat());
    for id in 0..4 {
        network.json(&format!("migrate report --config validator-{id}/config.toml --out r{id}"));
    }
    network.json("migrate draft r0 r1 r2 r3 --give-up --out plan");
    let review = network.json("migrate review plan");
    let digest = review["digest"].as_str().unwrap_or_else(|| panic!("{review}"));

    let sign = "migrate sign plan --config validator-0/config.toml --out signed --agree";
    let began = std::time::Instant::now();
    let mut signer = network.command(&format!("{sign} {digest}")).spawn().unwrap();
    let is_saved = || fs::read(network.folder.path().join("signed")).is_ok_and(|it| !it.is_empty());
    while !is_saved() && signer.try_wait().unwrap().is_none() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let took = began.elapsed();
    assert!(signer.wait().unwrap().success() && took > CONFIRMED_FOR, "{took:?}");
}
