//! The links with nothing on top: rounds that wait for a quorum, and parcels of zeros.
//!
//! Each validator is a process. Prints how long rounds take, how long after it was handed over a
//! vertex or a parcel arrives, and the CPU of all the processes on this machine.
//!
//! `cargo run --release -p tidewater-transport --example bare_mesh -- --crashed 49`

use std::collections::{BTreeMap, HashMap};
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes};
use clap::Parser;
use serde::{Deserialize, Serialize};
use tidewater_settings::{DelayProfile, Emulation, NodeConfig};
use tidewater_transport::{Emulator, Event, Greeter, Mesh};
use tidewater_types::{
    Chain, LedgerFile, SecretKey, ValidatorEntry, ValidatorId, ValidatorSet, Versions,
};
use tidewater_types::{Lane, Urgency};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How often sockets are read: what a node settles on under this load.
const TURN: Duration = Duration::from_millis(4);
const LEAST_ROUND: Duration = Duration::from_millis(50);
const WARM_UP: Duration = Duration::from_secs(3);
const SIGNATURE: (u8, usize) = (0, 100);
const VERTEX: (u8, usize) = (1, 600);
const PARCEL: u8 = 2;

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value_t = 150)]
    validators: u16,
    /// How many never start.
    #[arg(long, default_value_t = 0)]
    crashed: u16,
    /// Send vertices as critical.
    #[arg(long)]
    critical: bool,
    /// From all validators together. They are 1 to 64 kB, and 15 on average.
    #[arg(long, default_value_t = 60.0)]
    parcels_per_s: f64,
    #[arg(long, default_value = "internet")]
    network: String,
    /// The imitated uplink, in place of the profile's.
    #[arg(long)]
    uplink_mbit: Option<u64>,
    /// What validators are told of their uplink [default: the truth].
    #[arg(long)]
    told_mbit: Option<u64>,
    /// How long to measure for.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Validator i is on machine i mod N. With several, the delays should be those of `world`.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<String>,
    /// This machine's place in --hosts.
    #[arg(long, default_value_t = 0)]
    index: usize,
    #[arg(long, default_value_t = 12_000)]
    first_port: u16,
    /// When rounds begin, in seconds since the Unix epoch [default: in 4 s].
    #[arg(long)]
    start_at: Option<u64>,
    /// Print the counts as JSON too, for adding up those of several machines.
    #[arg(long)]
    json: bool,
    #[arg(long, hide = true)]
    me: Option<u16>,
}

/// How many times each number of milliseconds was seen.
type Histogram = BTreeMap<u64, u64>;

#[derive(Default, Serialize, Deserialize)]
struct Figures {
    rounds: Histogram,
    vertices: Histogram,
    parcels: Histogram,
    cores: f64,
    sent_bytes_per_s: f64,
    writes_per_s: f64,
}

fn main() -> Result<()> {
    let options = Options::parse();
    if let Some(me) = options.me {
        println!("{}", serde_json::to_string(&Player::new(&options, ValidatorId(me))?.play()?)?);
        return Ok(());
    }
    let start =
        (options.start_at.is_none()).then(|| format!("--start-at={}", wall().as_secs() + 4));
    let is_up = |id: &u16| id % 3 != 1 || id / 3 >= options.crashed;
    let is_ours = |id: &u16| usize::from(*id) % options.hosts.len() == options.index;
    let spawn = |id| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).args(&start).arg(format!("--me={id}"));
        command.stdout(Stdio::piped()).spawn()
    };
    let ids = (0..options.validators).filter(is_up).filter(is_ours);
    let mut total = Figures::default();
    for child in ids.map(spawn).collect::<Result<Vec<_>, _>>()? {
        total.add(serde_json::from_slice(&child.wait_with_output()?.stdout)?);
    }
    if options.json {
        println!("{}", serde_json::to_string(&total)?);
    }
    total.print();
    Ok(())
}

impl Figures {
    fn add(&mut self, more: Self) {
        let totals = [&mut self.rounds, &mut self.vertices, &mut self.parcels];
        for (total, more) in totals.into_iter().zip([more.rounds, more.vertices, more.parcels]) {
            more.into_iter().for_each(|(ms, count)| *total.entry(ms).or_default() += count);
        }
        self.cores += more.cores;
        self.sent_bytes_per_s += more.sent_bytes_per_s;
        self.writes_per_s += more.writes_per_s;
    }

    fn print(&self) {
        let all = [("round", &self.rounds), ("vertex", &self.vertices), ("parcel", &self.parcels)];
        for (name, histogram) in all {
            let total: u64 = histogram.values().sum();
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| {
                let mut seen = 0;
                let reached = histogram.iter().find(|(_, count)| {
                    seen += **count;
                    seen as f64 >= share * total as f64
                });
                reached.map_or(0, |(ms, _)| *ms)
            });
            println!("{name}: p50 {p50}, p99 {p99}, p99.9 {p999} ms, of {total}");
        }
        let (cores, mb, writes) = (self.cores, self.sent_bytes_per_s / 1e6, self.writes_per_s);
        println!("{cores:.2} cores, {mb:.0} MB and {writes:.0} writes a second");
    }
}

/// One validator.
struct Player<'a> {
    options: &'a Options,
    me: ValidatorId,
    quorum: usize,
    mesh: Mesh,
    round: u64,
    proposed_at: Instant,
    authors: HashMap<u64, ValidatorSet>,
    next_parcel: Instant,
    /// The kind, the sender and the apparent time on the way of each message, in microseconds.
    arrivals: Vec<(u8, ValidatorId, i64)>,
    figures: Figures,
}

impl<'a> Player<'a> {
    fn new(options: &'a Options, me: ValidatorId) -> Result<Self> {
        let key = |id: u16| SecretKey::from_seed([id as u8; 32]);
        let entry = |id: u16| {
            let host = &options.hosts[usize::from(id) % options.hosts.len()];
            let address = format!("{host}:{}", options.first_port + id);
            ValidatorEntry { key: key(id).public(), address, api: String::new() }
        };
        let (assets, accounts) = (vec!["USD".into()], Vec::new());
        let ledger = LedgerFile { venues: 1, assets, open_quota: None, accounts };
        let validators = (0..options.validators).map(entry).collect();
        let chain = Chain::new(ledger.test_genesis("bare", vec![key(255).public()], validators))?;

        let (network, uplink_mbit) = (Some(options.network.clone()), options.uplink_mbit);
        let emulation = Emulation { network, uplink_mbit, ..Emulation::default() };
        let told_mbit = options.told_mbit.or(uplink_mbit).unwrap_or(1000);
        let (quorum, chain, now) = (chain.committee().quorum(), Arc::new(chain), Instant::now());
        let (greeter, emulator) =
            (Greeter::new(Versions::IN_GREETINGS), Emulator::new(&emulation)?);
        let listener = listen(options.first_port + me.0)?;
        let config = NodeConfig { uplink_mbit: told_mbit, ..NodeConfig::default() };
        let mesh = Mesh::new(&chain, me, &key(me.0), greeter, listener, &config, emulator)?;
        let (authors, arrivals, figures) = Default::default();
        let (proposed_at, next_parcel) = (now, now);
        Ok(Self {
            options,
            me,
            quorum,
            mesh,
            round: 0,
            proposed_at,
            authors,
            next_parcel,
            arrivals,
            figures,
        })
    }

    fn play(mut self) -> Result<Figures> {
        let start_at = Duration::from_secs(self.options.start_at.unwrap_or_default());
        let start = Instant::now() + start_at.saturating_sub(wall());
        self.next_parcel = start + self.parcel_gap();
        self.run(start, false)?;
        self.propose(start);
        self.run(start + WARM_UP, true)?;

        (self.arrivals, self.figures) = Default::default();
        let (cpu, traffic, seconds) = (cpu_s()?, self.mesh.traffic(), self.options.seconds);
        self.run(start + WARM_UP + Duration::from_secs(seconds), true)?;
        let rate = |now: u64, then: u64| (now - then) as f64 / seconds as f64;
        self.figures.cores = (cpu_s()? - cpu) / seconds as f64;
        self.figures.sent_bytes_per_s = rate(self.mesh.traffic().sent_bytes, traffic.sent_bytes);
        self.figures.writes_per_s = rate(self.mesh.traffic().writes, traffic.writes);
        self.count_arrivals();
        let figures = std::mem::take(&mut self.figures);
        // Others may not have finished.
        self.run(Instant::now() + Duration::from_secs(1), true)?;
        Ok(figures)
    }

    fn run(&mut self, until: Instant, playing: bool) -> Result<()> {
        let mut next_turn = Instant::now();
        while Instant::now() < until {
            if Instant::now() + TURN / 4 >= next_turn {
                next_turn = Instant::now() + TURN;
                self.turn(playing)?;
            }
            self.mesh.flush(Instant::now());
            let now = Instant::now();
            std::thread::sleep(self.mesh.next_flush(now).unwrap_or(next_turn).min(next_turn) - now);
        }
        Ok(())
    }

    fn turn(&mut self, playing: bool) -> Result<()> {
        for event in self.mesh.receive(Duration::ZERO)? {
            let Event::Message(from, mut message) = event else { continue };
            let (kind, round, sent_us) = (message.get_u8(), message.get_u64(), message.get_i64());
            if kind == PARCEL
                || (kind == VERTEX.0 && self.authors.entry(round).or_default().insert(from))
            {
                self.arrivals.push((kind, from, wall().as_micros() as i64 - sent_us));
            }
        }
        let now = Instant::now();
        let heard = self.authors.get(&self.round).map_or(0, ValidatorSet::len);
        if playing && heard >= self.quorum && now >= self.proposed_at + LEAST_ROUND {
            let round_ms = (now - self.proposed_at).as_millis() as u64;
            *self.figures.rounds.entry(round_ms).or_default() += 1;
            self.propose(now);
        }
        while playing && self.next_parcel <= now {
            self.next_parcel += self.parcel_gap();
            let bytes = 1000.0 * 64f64.powf(rand::random());
            self.broadcast((PARCEL, bytes as usize), Lane::Parcel, Urgency::Now, now);
        }
        Ok(())
    }

    fn propose(&mut self, now: Instant) {
        (self.round, self.proposed_at) = (self.round + 1, now);
        self.authors.entry(self.round).or_default().insert(self.me);
        self.broadcast(SIGNATURE, Lane::Round, Urgency::Enclosed, now);
        let urgency = if self.options.critical { Urgency::Critical } else { Urgency::Now };
        self.broadcast(VERTEX, Lane::Round, urgency, now);
    }

    fn broadcast(&mut self, (kind, len): (u8, usize), lane: Lane, urgency: Urgency, now: Instant) {
        let mut message = vec![kind];
        message.put_u64(self.round);
        message.put_i64(wall().as_micros() as i64);
        message.resize(len, 0);
        self.mesh.broadcast(&Bytes::from(message), lane, urgency, now);
    }

    fn parcel_gap(&self) -> Duration {
        let carriers = f64::from(self.options.validators - self.options.crashed);
        let gap_s = -rand::random::<f64>().ln() * carriers / self.options.parcels_per_s;
        Duration::from_secs_f64(gap_s.min(1e6))
    }

    /// Machines' clocks differ, so each sender's quickest message is taken to have had no delay but
    /// the distance.
    fn count_arrivals(&mut self) {
        let (world, mut quickest) = (DelayProfile::world(), HashMap::new());
        for &(_, from, us) in &self.arrivals {
            quickest.entry(from).and_modify(|least| *least = us.min(*least)).or_insert(us);
        }
        for &(kind, from, us) in &self.arrivals {
            let distance_us = world.one_way(from.index(), self.me.index()).as_micros() as i64;
            let skew_us =
                if self.options.hosts.len() > 1 { quickest[&from] - distance_us } else { 0 };
            let Figures { parcels, vertices, .. } = &mut self.figures;
            let histogram = if kind == PARCEL { parcels } else { vertices };
            *histogram.entry((us - skew_us) as u64 / 1000).or_default() += 1;
        }
    }
}

fn listen(port: u16) -> Result<TcpListener> {
    let listener = TcpListener::bind(("0.0.0.0", port))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn wall() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

fn cpu_s() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(stat.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e9)
}
