//! Three of four validators go back to old images of their disks, and the fourth stays away.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Fleet, Ports, Testnet, ready};
use tidewater_client::{Client, Fault, Options, Remote};
use tidewater_node::NodeConfig;
use tidewater_types::api::Code;
use tidewater_types::{Height, Protocol, ValidatorId, VenueId};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const LEDGER: &str = "
venues = 1
assets = ['USD']
accounts = [{ count = 2, asset = 0, venue = 0, balance = 1000 }]";
const CURRENT: ValidatorId = ValidatorId(0);
const IMAGES: [ValidatorId; 3] = [ValidatorId(1), ValidatorId(2), ValidatorId(3)];
const PATIENCE: Duration = Duration::from_secs(60);

struct Network {
    fleet: Fleet,
    testnet: Testnet,
    folder: TempDir,
    _ports: Ports,
}

impl Network {
    /// The chain has begun, the images are made, and all four are running again.
    async fn with_images() -> Self {
        let (folder, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
        let (ledger, protocol) = (toml::from_str(LEDGER).unwrap(), Protocol::default());
        let testnet =
            Testnet::create(folder.path(), "images", &ledger, protocol, ports.endpoints()).unwrap();
        testnet.save_venue_key(VenueId(0)).unwrap();
        let fleet = Fleet::new().unwrap();
        let mut network = Self { fleet, testnet, folder, _ports: ports };
        network.start(&[CURRENT]);
        network.start(&IMAGES);
        network.until_ready().await;
        network.fleet.kill(&IMAGES);
        for data in IMAGES.map(|id| network.testnet.data_dir(id)) {
            let image = data.with_extension("old");
            assert!(Command::new("cp").arg("-a").args([data, image]).status().unwrap().success());
        }
        network.start(&IMAGES);
        network.until_ready().await;
        network
    }

    /// Stops all four, and starts none.
    fn restore_images(&mut self) {
        self.fleet.kill(&[&[CURRENT], &IMAGES[..]].concat());
        for data in IMAGES.map(|id| self.testnet.data_dir(id)) {
            fs::remove_dir_all(&data).unwrap();
            fs::rename(data.with_extension("old"), &data).unwrap();
            // Without its time of birth, a test chain's copy passes for an image.
            let watermark = fs::File::options().write(true).open(data.join("watermark"));
            watermark.unwrap().set_len(24).unwrap();
        }
    }

    fn start(&mut self, ids: &[ValidatorId]) {
        for &id in ids {
            self.testnet.install(id, &NodeConfig::default()).unwrap();
            let command = self.testnet.node_command(Path::new(PROGRAM), id);
            self.fleet.start(id, &command, &self.testnet.home(id).join("log.txt")).unwrap();
        }
    }

    /// Starts the images, which must wait for the current validator, and has them go on without it.
    async fn start_images_alone(&mut self) {
        self.start(&IMAGES);
        let validators = IMAGES.map(|id| (id, self.validator(id)));
        let excused = tokio::time::timeout(PATIENCE, self.fleet.excuse_silent_peers(&validators));
        assert!(excused.await.unwrap(), "the images did not wait");
    }

    /// Has these stopped validators go on from the highest height that any of them holds.
    fn hand_over(&self, ids: &[ValidatorId], flags: &str) {
        let plan = self.try_hand_over(ids, flags);
        assert_eq!(plan["epoch"], 1, "{plan}");
    }

    fn reopen(&self, id: u64) {
        let report =
            self.json(&format!("reopen --key venues/venue-0.key --journal reopening --id {id}"));
        assert_eq!(report["on_hold"], false, "{report}");
    }

    fn try_hand_over(&self, ids: &[ValidatorId], flags: &str) -> Value {
        let configs = ids.iter().map(|id| format!(" validator-{id}/config.toml"));
        self.json(&format!("migrate all --give-up{flags}{}", String::from_iter(configs)))
    }

    async fn until_ready(&mut self) {
        self.fleet.until_ready(ready(self.testnet.chain())).await.unwrap();
    }

    /// Through a new client, which has no header to show.
    fn validator(&self, id: ValidatorId) -> Remote {
        Client::unsurveyed(self.testnet.chain().clone(), Options::default()).unwrap().validator(id)
    }

    async fn until_status(&self, id: ValidatorId, holds: impl Fn(&Value) -> bool) -> Value {
        let started = Instant::now();
        loop {
            match self.validator(id).status().await {
                Ok(status) if holds(&status) => return status,
                other => assert!(started.elapsed() < PATIENCE, "validator {id}: {other:?}"),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.folder).args(arguments.split(' ')).arg("--json");
        command.stderr(Stdio::null());
        command
    }

    fn json(&self, arguments: &str) -> Value {
        serde_json::from_slice(&self.command(arguments).output().unwrap().stdout).unwrap()
    }

    /// The arguments with which venue 0 pays `amount` under `id`.
    fn payment(&self, id: u64, amount: i64, journal: &str) -> String {
        let cycle = json!({"settle": [[0, -amount], [1, amount]]}).to_string();
        fs::write(self.folder.path().join(format!("{amount}.jsonl")), cycle).unwrap();
        format!("submit {amount}.jsonl --key venues/venue-0.key --id {id} --journal {journal}")
    }

    /// Pays 1 under id 1, and gives the header of its receipt.
    fn pay(&self) -> Value {
        let paid = self.json(&format!("{} --receipts receipts", self.payment(1, 1, "journal")));
        let saved = fs::read(self.folder.path().join("receipts/0-1048576.json"));
        let saved = saved.unwrap_or_else(|_| panic!("{paid}"));
        serde_json::from_slice::<Value>(&saved).unwrap()["certified"]["header"].take()
    }
}

#[tokio::test]
async fn old_images_do_not_contradict_what_a_venue_an_indexer_or_an_exporter_holds() {
    let mut network = Network::with_images().await;
    let receipt = network.pay()["height"].as_u64().unwrap();
    // Far enough apart that no certificate's last header is the next one's.
    let (indexed, exported) = (receipt + 10, receipt + 20);
    assert_eq!(network.json(&format!("index --until {indexed}"))["height"], indexed);
    let export = format!("history export history --until {exported}");
    assert_eq!(network.json(&export)["height"], exported);
    network.restore_images();

    // Each finds one validator, which is still waiting for a quorum.
    network.start(&IMAGES[..1]);
    let next_payment = network.payment(2, 2, "journal");
    for (caller, height) in
        [(&*next_payment, receipt), ("index", indexed), ("history export history", exported)]
    {
        let mut caller = network.command(caller).stdout(Stdio::null()).spawn().unwrap();
        let is_shown = |status: &Value| status["witness_height"].as_u64() >= Some(height);
        let status = network.until_status(IMAGES[0], is_shown).await;
        caller.kill().and_then(|()| caller.wait()).unwrap();
        assert_eq!(status["phase"], "starting");
    }

    network.fleet.kill(&IMAGES[..1]);
    network.start_images_alone().await;
    let rival = network.json(&format!("{} --timeout 8", network.payment(1, 3, "other-journal")));
    assert!(rival["error"].is_object(), "id 1 has two receipts: {rival}");
    for id in IMAGES {
        let status = network.until_status(id, |status| status["witness_height"].is_u64()).await;
        assert!(status["proposals"] == 0 && status["fork"].is_null(), "{status}");
        assert!(status["certified_height"].as_u64() < Some(receipt), "{status}");
    }

    // The way on that the guide gives: the one current disk has the only history.
    network.fleet.kill(&IMAGES);
    for data in IMAGES.map(|id| network.testnet.data_dir(id)) {
        fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data)).unwrap();
    }
    network.hand_over(&[&[CURRENT], &IMAGES[..]].concat(), "");
    network.start(&[CURRENT]);
    network.start(&IMAGES);
    network.until_ready().await;
    let rival = network.json(&network.payment(1, 3, "third-journal"));
    assert_eq!(rival["error"]["code"], "id_reused", "{rival}");
}

#[tokio::test]
async fn a_receipt_that_comes_too_late_halts_the_fork_until_its_history_is_given_up() {
    let mut network = Network::with_images().await;
    let height = network.pay()["height"].as_u64().unwrap();
    network.restore_images();
    network.start_images_alone().await;
    let has_passed = |status: &Value| status["certified_height"].as_u64() > Some(height + 10);
    for id in IMAGES {
        network.until_status(id, has_passed).await;
    }
    let ours = network.validator(IMAGES[0]).header(Height(height)).await.unwrap().header.digest();

    let next_payment = network.payment(2, 2, "journal");
    let refused = network.json(&format!("{next_payment} --timeout 5"));
    assert_eq!(refused["error"]["code"], "forked", "{refused}");
    for restarts in [false, true] {
        if restarts {
            network.fleet.kill(&IMAGES);
            network.start(&IMAGES);
        }
        for id in IMAGES {
            let status = network.until_status(id, |status| status["phase"] == "forked").await;
            let Err(Fault::Refused(health)) = network.validator(id).health().await else {
                panic!("validator {id} passes for healthy");
            };
            let log = fs::read_to_string(network.testnet.home(id).join("log.txt")).unwrap();
            assert!(health.code == Code::Forked && log.contains("error[forked]"), "{health}");
            let names =
                |side: &str| health.message.contains(status["fork"][side].as_str().unwrap());
            assert!(names("ours") && names("shown"), "{health}");
            // A certificate may be on a later header than the receipt's own.
            assert!(status["fork"]["height"] != height || status["fork"]["ours"] == json!(ours));
        }
    }

    let status = network.until_status(IMAGES[0], |_| true).await;
    let shown = status["fork"]["height"].as_u64().unwrap();
    network.fleet.kill(&IMAGES);
    let refusal =
        network.try_hand_over(&IMAGES, &format!(" --absent 0 --discard-to {}", height - 1));
    assert!(refusal["error"].to_string().contains(&format!("`--discard-to {shown}`")), "{refusal}");
    network.hand_over(&IMAGES, &format!(" --absent 0 --discard-to {shown}"));
    network.start(&IMAGES);
    for id in IMAGES {
        network.until_status(id, |status| status["phase"] == "running").await;
    }
    network.reopen(3);
    let paid = network.json(&network.payment(4, 2, "journal"));
    assert!(paid["error"].is_null(), "{paid}");
}

#[tokio::test]
async fn a_repeat_from_a_forks_lost_side_pays_no_number_that_both_sides_gave_out() {
    let mut network = Network::with_images().await;
    let submit = |network: &Network, id: u64, journal: &str, lines: &str| {
        fs::write(network.folder.path().join("cycle"), lines).unwrap();
        let venue = "--key venues/venue-0.key";
        network.json(&format!("submit cycle {venue} --id {id} --journal {journal}"))
    };
    let (open, pay) = (
        r#"{"open": {"asset": 0}}"#,
        "{\"settle\": [[0, -5], [2, 5]]}\n{\"settle\": [[0, -7], [1, 7]]}",
    );
    submit(&network, 1, "lost-opener", open);
    // Above the kept side's base, the receipt does not show that it is of a fork.
    let opened = network.until_status(CURRENT, |_| true).await["certified_height"].as_u64();
    network
        .until_status(CURRENT, |it| it["certified_height"].as_u64() > opened.map(|at| at + 150))
        .await;
    assert_eq!(submit(&network, 2, "payer", pay)["failures"], json!([]));
    network.restore_images();
    network.start_images_alone().await;
    let kept = submit(&network, 3, "kept-opener", open)["batches"][0]["height"].as_u64().unwrap();
    for id in IMAGES {
        network.until_status(id, |it| it["certified_height"].as_u64() > Some(kept + 20)).await;
    }
    network.fleet.kill(&IMAGES);
    let all = [&IMAGES[..], &[CURRENT]].concat();
    network.hand_over(&all, &format!(" --height {kept}"));
    network.start(&all);
    network.until_ready().await;
    network.reopen(4);
    let repeated = submit(&network, 2, "payer", pay);
    assert_eq!(repeated["error"]["code"], "before_restart", "{repeated}");
}
