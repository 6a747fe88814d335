//! `tidewater-lab attack`: a genetic search for the Byzantine strategy that makes honest batches
//! wait longest.
//!
//! It draws [`Scheme`]s, plays each in the simulator, and breeds from the best. It knows no attack,
//! and sees nothing of a run but its waits. Everything follows from the seed, on any number of threads.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_adversary::{Means, Scheme};
use tidewater_types::{Committee, MAX_VALIDATORS};

use super::{Bounds, Figures, Plan, Traitor};

/// The liars begin once there are batches to replay. Only what follows is timed.
const ONSET: Duration = Duration::from_secs(3);
const END: Duration = Duration::from_secs(15);
/// A wait that lasts from the onset until this long after the end is taken for a halt.
const PATIENCE: Duration = Duration::from_secs(6);
/// Transactions a second, for each validator: enough for some batches to be nearly full.
const RATE: u64 = 100;
/// For each of the means: how many schemes a generation tries, and how many are kept to breed from.
const BROOD: usize = 8;
const KEPT: usize = 6;
/// A plainer scheme is preferred if it keeps this much of the harm, in a hundred.
const NEARLY: u64 = 90;

/// The command line of `attack`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The committee's size.
    #[arg(long, default_value_t = 10)]
    validators: usize,
    /// Decides the search, and who the liars are.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// What the liars may use. By default there is a search for each.
    #[arg(long, value_delimiter = ',')]
    means: Vec<Means>,
    /// How many random schemes the first generation has, for each of the means. Breeding finds only
    /// what has a slope towards it, and a halt may have none.
    #[arg(long, default_value_t = BROOD)]
    population: usize,
    /// How many times to breed.
    #[arg(long, default_value_t = 50)]
    generations: u32,
    /// Start no generation after this many seconds.
    #[arg(long)]
    stop_after_s: Option<u64>,
    /// How many schemes to play at once. By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// A folder for the worst attack with each of the means, cut down to what it needs.
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// Search for nothing, and play these attacks.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "out")]
    replay: Vec<PathBuf>,
}

/// A scheme, and the committee that it was found against.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    /// The committee's size. As many lie as are tolerated.
    pub validators: usize,
    /// Decides who they are, and all else that is left to chance.
    pub seed: u64,
    /// What they do.
    pub scheme: Arc<Scheme>,
}

impl Attack {
    /// Reads one that a search wrote.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || Ok::<Self, anyhow::Error>(toml::from_str(&fs::read_to_string(path)?)?);
        let attack =
            read().with_context(|| format!("cannot read the attack {}", path.display()))?;
        ensure!(
            (4..=MAX_VALIDATORS).contains(&attack.validators),
            "it needs 4 to {MAX_VALIDATORS}"
        );
        Ok(attack)
    }

    /// Plays it on `internet`, scaled to its committee.
    pub fn play(&self) -> Figures {
        self.play_with(|_| ())
    }

    /// The same, after a `change` to its plan.
    pub fn play_with(&self, change: impl FnOnce(&mut Plan)) -> Figures {
        let mut plan = self.plan();
        change(&mut plan);
        Figures::of(&plan, ONSET, PATIENCE)
    }

    /// What the targets allow it.
    pub fn bounds(&self) -> Bounds {
        Bounds::of(&self.plan())
    }

    fn plan(&self) -> Plan {
        let mut plan = Plan::internet(self.validators, self.seed);
        (plan.rate, plan.calm) = (RATE * plan.size as u64, END);
        plan.scheme = Some(self.scheme.clone());
        plan.scale_bytes();
        let liars = plan.faulty(Committee::of(plan.size).max_faulty());
        plan.traitors.extend(liars.iter().map(|id| (id, Traitor::Schemer(ONSET))));
        plan
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validators, seed, scheme } = self;
        write!(f, "validators = {validators}\nseed = {seed}\n\n[scheme]\n{scheme}")
    }
}

/// An attack, and what it did.
#[derive(Clone)]
struct Trial {
    attack: Attack,
    figures: Figures,
}

impl Trial {
    fn of(attack: Attack) -> Self {
        Self { figures: attack.play(), attack }
    }

    /// The longest wait is the aim. The median gives a slope to climb where the longest is luck.
    fn harm(&self) -> u64 {
        let Figures { cycle_ms, violation, .. } = &self.figures;
        if violation.is_some() { u32::MAX.into() } else { self.figures.longest_ms() + cycle_ms.p50 }
    }

    fn with(&self, scheme: Scheme) -> Attack {
        Attack { scheme: Arc::new(scheme), ..self.attack.clone() }
    }

    /// Takes away all that the attack can do without.
    fn cut_down(mut self) -> Self {
        let enough = self.harm() * NEARLY / 100;
        loop {
            let plainer = self.attack.scheme.plainer().into_par_iter().with_max_len(1);
            let trials = plainer.map(|scheme| Self::of(self.with(scheme)));
            match trials.find_first(|trial| trial.harm() >= enough) {
                Some(plainer) => self = plainer,
                None => return self,
            }
        }
    }
}

/// The worst attacks so far with each of the means, worst first.
struct Search {
    validators: usize,
    seed: u64,
    kept: BTreeMap<Means, Vec<Trial>>,
    trials: usize,
}

impl Search {
    fn conceive(&self, means: Means, rng: &mut impl Rng) -> Attack {
        // What works with other means may work better with these.
        let everyone = Vec::from_iter(self.kept.values().flatten());
        let (own, any) =
            (&self.kept[&means], everyone.choose(rng).map(|trial| &trial.attack.scheme));
        let rank = rng.random_range(0..KEPT).min(rng.random_range(0..KEPT));
        let parent = own.get(rank).map(|trial| &trial.attack.scheme);
        let scheme = match (parent, any, rng.random_range(0..8)) {
            (Some(parent), Some(other), 0..6) => parent.bred(other, means, rng),
            (Some(other), Some(parent), 6) => parent.bred(other, means, rng),
            _ => Scheme::draw(means, rng),
        };
        Attack { validators: self.validators, seed: self.seed, scheme: Arc::new(scheme) }
    }

    fn breed(&mut self, brood: usize, rng: &mut impl Rng) {
        let means = self.kept.keys().flat_map(|&means| std::iter::repeat_n(means, brood));
        let brood: Vec<_> = means.map(|means| self.conceive(means, rng)).collect();
        self.trials += brood.len();
        let trials: Vec<_> = brood.into_par_iter().with_max_len(1).map(Trial::of).collect();
        for trial in trials {
            let Some(kept) = self.kept.get_mut(&trial.attack.scheme.means()) else { continue };
            // Equal harm means an equal run, so only the plainer of the two is worth a place.
            kept.push(trial);
            kept.sort_by_key(|it| (std::cmp::Reverse(it.harm()), it.attack.scheme.rules.len()));
            kept.dedup_by_key(|it| it.harm());
            kept.truncate(KEPT);
        }
    }

    fn worst(&self) -> impl Iterator<Item = &Trial> {
        self.kept.values().filter_map(|kept| kept.first())
    }
}

#[derive(Serialize)]
struct Finding {
    means: Means,
    within_bounds: bool,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Serialize)]
struct Summary {
    trials: usize,
    findings: Vec<Finding>,
}

/// Searches or replays, prints what it found, and says whether all of that is within the bounds.
pub fn run(options: &Options) -> anyhow::Result<bool> {
    ensure!((4..=MAX_VALIDATORS).contains(&options.validators), "it needs 4 to {MAX_VALIDATORS}");
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads.unwrap_or(0)).build()?;
    let kept =
        options.replay.iter().map(|path| Attack::load(path)).collect::<Result<Vec<_>, _>>()?;
    let (trials, worst): (_, Vec<_>) = pool.install(|| match kept.len() {
        0 => search(options),
        count => (count, kept.into_par_iter().map(Trial::of).collect()),
    });

    let mut findings = Vec::new();
    for Trial { attack, figures } in worst {
        let (means, longest) = (attack.scheme.means(), figures.longest_ms());
        let text = format!(
            "# The longest wait was {longest} ms, and the median {}.\n{attack}",
            figures.cycle_ms.p50
        );
        eprintln!("\n{}\n{figures}\n{text}", Figures::HEADING);
        if let Some(folder) = &options.out {
            let name =
                format!("{means:?}-{}-{}.toml", attack.validators, attack.seed).to_lowercase();
            let written =
                fs::create_dir_all(folder).and_then(|()| fs::write(folder.join(name), text));
            written.with_context(|| format!("cannot write to {}", folder.display()))?;
        }
        findings.push(Finding {
            means,
            within_bounds: figures.are_within(attack.bounds()),
            figures,
        });
    }
    let held = findings.iter().all(|finding| finding.within_bounds);
    println!("{}", serde_json::to_string(&Summary { trials, findings })?);
    Ok(held)
}

fn search(options: &Options) -> (usize, Vec<Trial>) {
    let Options { validators, seed, generations, .. } = *options;
    let (began, rng) = (Instant::now(), &mut ChaCha8Rng::seed_from_u64(seed));
    let means = if options.means.is_empty() { Means::value_variants() } else { &options.means };
    let kept = means.iter().map(|&means| (means, Vec::new())).collect();
    let mut search = Search { validators, seed, kept, trials: 0 };
    let in_time =
        |_: &u32| options.stop_after_s.is_none_or(|limit| began.elapsed().as_secs() < limit);
    for generation in (1..=generations).take_while(in_time) {
        search.breed(if generation == 1 { options.population } else { BROOD }, rng);
        let describe =
            |it: &Trial| format!("{:?} {}", it.attack.scheme.means(), it.figures.longest_ms());
        let longest = Vec::from_iter(search.worst().map(describe)).join(", ");
        eprintln!("generation {generation}, longest waits in ms: {longest}");
    }
    (search.trials, search.worst().cloned().map(Trial::cut_down).collect())
}
