//! `tidewater-lab liar`: a real node, with a [`Liar`] around its validator and its API.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidewater_node::{
    KeyFile, Node, NodeConfig, Partition, Partitions, load_chain, start_logging, wall_clock,
};
use tidewater_types::{Chain, MAX_VALIDATORS, SecretKey, Timestamp, ValidatorId, ValidatorSet};
use tidewater_workload::Behaviour;

use super::{Liar, Part, Role, api};

const CUE_INTERVAL: Duration = Duration::from_millis(50);
const CUES_FOR_A_TALLY: u64 = 10;

/// How one lying validator is run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The validator's config file.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Where to keep the count of lies, as JSON.
    #[arg(long, value_name = "FILE")]
    pub tally: PathBuf,
    /// Stay honest until this file exists. It then holds the options below, one to a line.
    #[arg(long, value_name = "FILE", conflicts_with = "behaviour")]
    pub script_file: Option<PathBuf>,
    #[command(flatten)]
    script: Script,
}

/// What one liar does, when, and with whom.
#[derive(Clone, Debug, clap::Parser)]
#[command(no_binary_name = true)]
struct Script {
    /// How to lie. Give several, each with its `--from-file`, and the latest to start wins.
    #[arg(long)]
    behaviour: Vec<Behaviour>,
    /// A file that holds, once it exists, when to start: milliseconds since the Unix epoch.
    #[arg(long, value_name = "FILE")]
    from_file: Vec<PathBuf>,
    /// For each behaviour in turn, the liars that share it, such as 1,4,7 [default: all of them].
    #[arg(long, value_name = "LIST", value_parser = crew)]
    crew: Vec<ValidatorSet>,
    /// For each behaviour in turn, whether it also sits on batches [default: false].
    #[arg(long, value_name = "BOOL")]
    sit_on_batches: Vec<bool>,
    /// The other liars.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u16).range(..MAX_VALIDATORS as i64))]
    accomplices: Vec<u16>,
    /// The key file of an accomplice, with which it may sign twins. Give one for each.
    #[arg(long, value_name = "FILE")]
    accomplice_key: Vec<PathBuf>,
    /// Send no vertex in a round that it would lead.
    #[arg(long)]
    never_lead: bool,
}

impl Script {
    /// Gives `role` all that it needs before its first cue.
    fn brief(&self, role: &Role, chain: &Chain) -> anyhow::Result<()> {
        ensure!(
            !self.behaviour.is_empty() && self.behaviour.len() == self.from_file.len(),
            "give a --behaviour, and one --from-file for each"
        );
        let keys = self.accomplice_key.iter().map(|file| key_and_owner(file, chain));
        role.lend_keys(keys.collect::<anyhow::Result<Vec<_>>>()?);
        role.conspire(self.accomplices());
        if self.never_lead {
            role.keep_from_leading();
        }
        Ok(())
    }

    fn accomplices(&self) -> ValidatorSet {
        self.accomplices.iter().copied().map(ValidatorId).collect()
    }

    fn part(&self, entry: usize) -> Part {
        Part {
            behaviour: self.behaviour[entry],
            crew: self.crew.get(entry).copied(),
            sits_on_batches: self.sit_on_batches.get(entry).copied().unwrap_or(false),
        }
    }
}

fn crew(list: &str) -> anyhow::Result<ValidatorSet> {
    let member = |number: &str| {
        let id = ValidatorId(number.parse()?);
        ensure!(id.index() < MAX_VALIDATORS, "there is no validator {id}");
        Ok(id)
    };
    list.split(',').map(member).collect()
}

/// Reads a key file, and finds whose it is.
fn key_and_owner(file: &Path, chain: &Chain) -> anyhow::Result<(ValidatorId, SecretKey)> {
    let key = KeyFile::load(file)?.key;
    let public = key.public();
    let owner = chain.committee().members().find(|id| chain.validator_key(*id) == Some(&public));
    Ok((owner.with_context(|| format!("{} is no validator's key", file.display()))?, key))
}

/// What a liar's `--tally` file holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// See [`Role::lies`].
    pub lies: u64,
}

impl Tally {
    /// Reads a tally. A liar that has not written one has told no lies.
    pub fn read(path: &Path) -> Self {
        fs::read(path).ok().and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }

    /// Two threads call this as the process ends, and there is one draft.
    fn write(role: &Role, path: &Path) -> io::Result<()> {
        static WRITING: Mutex<()> = Mutex::new(());
        let _writing = WRITING.lock().expect("no holder panics");
        let draft = path.with_added_extension("draft");
        fs::write(&draft, serde_json::to_vec(&Self { lies: role.lies() })?)?;
        fs::rename(draft, path)
    }
}

/// Runs the liar until it is signalled.
pub fn run(options: &Options) -> anyhow::Result<()> {
    start_logging();
    let is_understudy = options.script_file.is_some();
    let role = Arc::new(if is_understudy { Role::understudy() } else { Role::default() });
    // A liar that is restarted goes on counting.
    role.count(Tally::read(&options.tally).lies as usize);
    let mut config = NodeConfig::load(&options.config)?;
    let chain = load_chain(&config.genesis)?;
    if !is_understudy {
        options.script.brief(&role, &chain)?;
    }
    let links = Links::interposed(&mut config, options.tally.with_file_name("links.toml"));
    let (directed, orders) = (role.clone(), options.clone());
    let director = thread::Builder::new().name("role".into());
    director.spawn(move || direct(&directed, orders, &chain, links))?;

    serve(&config, &role, options.script.accomplices())?;
    Tally::write(&role, &options.tally).context("cannot write the tally")
}

/// Runs a node whose validator is a liar, until it is signalled.
fn serve(config: &NodeConfig, role: &Arc<Role>, accomplices: ValidatorSet) -> anyhow::Result<()> {
    // The API forges with the validator's key, which is known once the node has read it.
    let ((lend, borrow), api_role) = (mpsc::channel(), role.clone());
    let start = || {
        Node::start_wrapped(
            config,
            Some(tidewater_fast_signatures::quickest),
            |validator, config, store| {
                lend.send(config.clone()).expect("the API has yet to start");
                Liar::new(validator, config, store.clone(), accomplices, role.clone())
            },
            move |router, node| {
                let config = borrow.recv().expect("the validator is wrapped first");
                api::wrap(router, config, node.clone(), api_role)
            },
        )
    };
    Ok(Node::run_until_signalled(start)?)
}

/// A liar cuts its links as the lab cuts anyone's: by a timetable of partitions, which only it reads.
struct Links {
    /// The run's own timetable, which still applies.
    scenario: Option<PathBuf>,
    own: PathBuf,
    saved: Option<Partitions>,
}

impl Links {
    fn interposed(config: &mut NodeConfig, own: PathBuf) -> Self {
        Self { scenario: config.emulation.partitions.replace(own.clone()), own, saved: None }
    }

    fn cut(&mut self, unlinked: ValidatorSet) -> anyhow::Result<()> {
        let scenario = self.scenario.as_deref().map(Partitions::load).transpose()?;
        let mut timetable = scenario.unwrap_or_default();
        let validators = unlinked.iter().collect();
        timetable.partitions.push(Partition { from: Timestamp(0), until: None, validators });
        if self.saved.as_ref() != Some(&timetable) {
            timetable.save(&self.own)?;
            self.saved = Some(timetable);
        }
        Ok(())
    }
}

/// Follows the cues, cuts links and keeps the tally, for as long as the process lives.
fn direct(role: &Role, options: Options, chain: &Chain, mut links: Links) {
    let Options { mut script, mut script_file, tally, .. } = options;
    let mut starts: Vec<Option<Timestamp>> = Vec::new();
    for turn in 0u64.. {
        if let Some(text) = script_file.as_ref().and_then(|path| fs::read_to_string(path).ok()) {
            (script, script_file) = (clap::Parser::parse_from(text.lines()), None);
            if let Err(error) = script.brief(role, chain) {
                tracing::warn!(%error, "cannot follow its script");
            }
        }
        starts.resize(script.from_file.len(), None);
        for (start, path) in starts.iter_mut().zip(&script.from_file) {
            *start =
                start.or_else(|| fs::read_to_string(path).ok()?.trim().parse().ok().map(Timestamp));
        }
        let now = wall_clock();
        let cues = starts.iter().zip(0..).map(|(at, entry)| (at, script.part(entry)));
        let due = cues.filter(|(at, _)| at.is_some_and(|at| at <= now));
        if let Some((_, part)) = due.max_by_key(|(at, part)| (**at, part.behaviour)) {
            role.cast(part);
        }
        if let Err(error) = links.cut(role.unlinked()) {
            tracing::warn!(%error, "cannot choose its links");
        }
        if turn % CUES_FOR_A_TALLY == 0
            && let Err(error) = Tally::write(role, &tally)
        {
            tracing::warn!(%error, "cannot write the tally");
        }
        thread::sleep(CUE_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_threads_can_write_the_tally_at_once() {
        let (dir, role) = (tempfile::tempdir().unwrap(), Role::default());
        let path = dir.path().join("tally.json");
        let lie = || {
            for _ in 0..200 {
                role.count(1);
                Tally::write(&role, &path).unwrap();
            }
        };
        thread::scope(|scope| _ = [scope.spawn(lie), scope.spawn(lie)]);
        assert_eq!(Tally::read(&path).lies, 400);
    }

    #[test]
    fn its_node_is_cut_off_from_whom_it_chooses_and_by_the_scenario() {
        let (dir, [me, shunned, parted, kept]) = (tempfile::tempdir().unwrap(), [0, 1, 2, 3]);
        let (scenario, mut config) = (dir.path().join("partitions.toml"), NodeConfig::default());
        let validators = vec![ValidatorId(parted)];
        let partitions = vec![Partition { from: Timestamp(0), until: None, validators }];
        Partitions { partitions }.save(&scenario).unwrap();
        config.emulation.partitions = Some(scenario);

        let mut links = Links::interposed(&mut config, dir.path().join("links.toml"));
        links.cut([ValidatorId(shunned)].into_iter().collect()).unwrap();
        let read = Partitions::load(&config.emulation.partitions.unwrap()).unwrap();
        let is_cut = |peer| read.separate(ValidatorId(me), ValidatorId(peer), wall_clock());
        assert_eq!([shunned, parted, kept].map(is_cut), [true, true, false]);
    }
}
