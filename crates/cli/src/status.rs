//! `tidewater status`: what each validator says of itself, and what the others say of it.
//!
//! Invariant: `f` liars cannot make an honest validator look ill. A charge needs a proof that this
//! machine has verified, or the word of more than `f` validators.

use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde::Serialize;
use tidewater_api::Peers;
use tidewater_client::{Client, Error, Fault, Remote};
use tidewater_node::Evidence;
use tidewater_types::{Chain, Committee, Digest, Height, MAX_VALIDATORS, ProofError, ValidatorId};
use tokio::time::timeout;

use crate::chain::{Caller, Genesis, block_on};
use crate::output::{Failure, Format};

/// A validator that proposes for less of the time than this is not healthy.
const LEAST_ATTENDANCE_PERCENT: u8 = 50;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    /// How long to wait for the slowest validator.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Status {
    chain_id: Digest,
    /// The highest that any validator proved.
    height: Option<Height>,
    healthy: usize,
    quorum: usize,
    /// Whether a quorum passed their own health checks, whatever their record in the last minute.
    committing: bool,
    /// Whether too few are healthy only by that record, as after a stall, while a new height has
    /// been seen to commit.
    recovering: bool,
    /// False if too few said what they know of the others, so that each is taken at its own word.
    peers_heard: bool,
    validators: Vec<Shown>,
}

#[derive(Default, Serialize)]
struct Shown {
    validator: ValidatorId,
    name: String,
    /// Its newest certified height, verified.
    height: Option<Height>,
    answer_ms: Option<u128>,
    /// The share of the last minute in which most others saw it propose.
    attendance_percent: Option<u8>,
    /// Verified proof that its key has signed twins.
    evidence: Option<Evidence>,
    /// Why it is not healthy.
    problem: Option<String>,
    /// Why its newest header does not count.
    #[serde(skip)]
    refuted: Option<ProofError>,
    #[serde(skip)]
    says: Option<Peers>,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish_unless(block_on(gather(options)), |status| {
        let Status { healthy, quorum, recovering, .. } = *status;
        let message = format!("{healthy} validators are healthy, and the chain needs {quorum}");
        (healthy < quorum && !recovering).then(|| Failure::new("too_few_healthy", message))
    })
}

async fn gather(options: &Options) -> Result<Status, Failure> {
    let chain = options.genesis.load()?;
    let identity = options.caller.identity(&chain)?;
    let settings = tidewater_client::Options { identity, ..Default::default() };
    let client = Client::unsurveyed(chain.clone(), settings)?;
    let patience = Duration::from_secs(options.timeout.into());
    let ask = |id| ask(id, client.validator(id), patience);
    // An answer from a later epoch shows who sits now.
    let mut validators = loop {
        let seated = chain.latest();
        let shown = join_all(client.validators().iter().map(ask)).await;
        if !client.is_reseated_since(&seated) {
            break shown;
        }
    };
    for shown in &validators {
        if let Some(ProofError::RivalHandOver(epoch)) = shown.refuted {
            return Err(Error::RivalHandOvers(epoch).into());
        }
    }
    let committee = client.committee();
    let heard = validators.iter().filter(|shown| shown.says.is_some()).count();
    let passing = validators.iter().filter(|shown| shown.problem.is_none()).count();
    add_proofs(&mut validators, &chain.latest());
    let count_healthy = |all: &[Shown]| all.iter().filter(|it| it.problem.is_none()).count();
    let healthy_now = count_healthy(&validators);
    add_attendance(&mut validators, committee);
    let healthy = count_healthy(&validators);
    let recovering = (healthy + 1..=healthy_now).contains(&committee.quorum())
        && timeout(patience, client.latest_header()).await.is_ok_and(|it| it.is_ok());
    Ok(Status {
        chain_id: chain.id(),
        height: validators.iter().filter_map(|shown| shown.height).max(),
        healthy,
        recovering,
        quorum: committee.quorum(),
        committing: passing >= committee.quorum(),
        peers_heard: heard >= committee.one_honest(),
        validators,
    })
}

/// Names each validator, and charges those against whose keys any has shown a true proof.
fn add_proofs(validators: &mut [Shown], chain: &Chain) {
    let offered = validators.iter().flat_map(|shown| &shown.says);
    let mut proved = Vec::new();
    for evidence in offered.flat_map(|peers| peers.evidence.iter().take(MAX_VALIDATORS)) {
        let sitting = chain.charter().validator(evidence.validator).map(|member| &member.key);
        if !proved.iter().any(|it: &Evidence| it.validator == evidence.validator)
            && evidence.verify(chain).is_ok_and(|signer| Some(&signer.key) == sitting)
        {
            proved.push(evidence.clone());
        }
    }
    for shown in validators {
        let member = chain.charter().validator(shown.validator);
        shown.name = member.map(|member| member.name.clone()).unwrap_or_default();
        shown.evidence = proved.iter().find(|it| it.validator == shown.validator).cloned();
        if let Some(Evidence { epoch, round, .. }) = shown.evidence {
            let also = shown.problem.take().map(|it| format!(", and {it}")).unwrap_or_default();
            let charge =
                format!("it is CONVICTED of signing twins in round {round} of epoch {epoch}");
            shown.problem = Some(charge + &also);
        }
    }
}

/// Gives each validator the median of what the others say, or more if `f` could have set that.
fn add_attendance(validators: &mut [Shown], committee: Committee) {
    let mut said = BTreeMap::<_, Vec<u8>>::new();
    for Shown { validator: witness, says, .. } in &*validators {
        let words = says.iter().flat_map(|peers| &peers.attendance);
        // A map keeps one word on each, however often a liar repeats it.
        let words = BTreeMap::from_iter(words.map(|it| (it.validator, it.percent.min(100))));
        for (peer, percent) in words.into_iter().filter(|(peer, _)| peer != witness) {
            said.entry(peer).or_default().push(percent);
        }
    }
    for shown in validators {
        let mut words = said.remove(&shown.validator).unwrap_or_default();
        words.sort_unstable();
        shown.attendance_percent = words.get(committee.max_faulty().max(words.len() / 2)).copied();
        if let Some(percent @ ..LEAST_ATTENDANCE_PERCENT) = shown.attendance_percent {
            let charge =
                || format!("it took part in only {percent}% of the last minute, its peers say");
            shown.problem.get_or_insert_with(charge);
        }
    }
}

async fn ask(validator: ValidatorId, remote: Remote, patience: Duration) -> Shown {
    let problem = Some(Fault::TimedOut.to_string());
    let mut shown = Shown { validator, problem, ..Shown::default() };
    let asking = async {
        // A stranger is refused this, and may still ask for health.
        let mut latest = remote.latest_header().await;
        if latest.as_ref().is_err_and(|fault| !matches!(fault, Fault::False(_))) {
            // One that has been unseated refuses it too, but knows who has followed it.
            if let Err(fault @ Fault::False(_)) = remote.follow_epochs().await {
                latest = Err(fault);
            }
        }
        match latest {
            Ok(latest) => shown.height = Some(latest.header.height),
            Err(Fault::False(why)) => shown.refuted = Some(why),
            Err(_) => {}
        }
        let asked_at = Instant::now();
        let health = remote.health().await;
        shown.answer_ms = health.is_ok().then(|| asked_at.elapsed().as_millis());
        shown.problem =
            health.err().or(shown.refuted.map(Fault::False)).map(|fault| fault.to_string());
        let says = remote.unverified("/v1/peers", None).await;
        shown.says = says.ok().and_then(|json| serde_json::from_slice(&json).ok());
    };
    _ = timeout(patience, asking).await;
    shown
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { chain_id, healthy, quorum, validators, .. } = self;
        let wide = validators.iter().map(|shown| shown.name.len()).fold("Name".len(), usize::max);
        writeln!(f, "Chain {chain_id}\nValidator  {:wide$}      Height  Present  Health", "Name")?;
        for Shown { validator, name, height, answer_ms, attendance_percent, problem, .. } in
            validators
        {
            let height = height.map_or("-".into(), |height| height.to_string());
            let present = attendance_percent.map_or("-".into(), |percent| format!("{percent}%"));
            let well = answer_ms.map(|ms| format!("ok, in {ms} ms"));
            let health = problem.as_deref().or(well.as_deref()).unwrap_or_default();
            writeln!(f, "{:>9}  {name:wide$}  {height:>10}  {present:>7}  {health}", validator.0)?;
        }
        let count = validators.len();
        if self.recovering {
            return write!(
                f,
                "The chain IS COMMITTING (verified), and a quorum is well now. Only {healthy} of \
                 {count} took part in most of the last minute."
            );
        }
        if self.committing && healthy < quorum {
            writeln!(
                f,
                "A quorum says that the chain IS COMMITTING now, but not all of it can be relied on."
            )?;
        }
        match self.peers_heard {
            true => write!(f, "{healthy} of {count} are healthy, and the chain needs {quorum}."),
            false => write!(
                f,
                "{healthy} of {count} call themselves healthy, and the chain needs {quorum}. Too few \
                 said what they know of the others, which on a real chain takes --key."
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_api::Attended;

    use super::*;

    /// Which of seven are ill, if each that answers says this of each other, three times over.
    fn ill(answering: u16, says: impl Fn(u16, u16) -> u8) -> Vec<u16> {
        let shown = |witness| {
            let word =
                |peer| Attended { validator: ValidatorId(peer), percent: says(witness, peer) };
            let attendance = (0..7).cycle().take(21).map(word).collect();
            let says = (witness < answering).then_some(Peers {
                attendance,
                evidence: Vec::new(),
                newest_protocol: None,
            });
            Shown { validator: ValidatorId(witness), says, ..Shown::default() }
        };
        let mut all = Vec::from_iter((0..7).map(shown));
        add_attendance(&mut all, Committee::of(7));
        all.iter().filter(|it| it.problem.is_some()).map(|it| it.validator.0).collect()
    }

    #[test]
    fn two_liars_of_seven_neither_smear_an_honest_validator_nor_shield_an_absent_one() {
        for answering in 0..=7 {
            assert!(ill(answering, |witness, _| if witness < 2 { 0 } else { 100 }).is_empty());
        }
        assert_eq!(ill(7, |witness, peer| if witness < 2 || peer < 6 { 100 } else { 25 }), [6]);
    }

    #[test]
    fn a_false_proof_convicts_nobody() {
        let ledger: tidewater_types::LedgerFile =
            toml::from_str("venues = 1\nassets = ['USD']").unwrap();
        let key = |seed| tidewater_types::SecretKey::from_seed([seed; 32]).public();
        let entry =
            tidewater_types::ValidatorEntry { key: key(1), address: "".into(), api: "".into() };
        let chain = Chain::new(ledger.test_genesis("ours", vec![key(0)], vec![entry])).unwrap();
        let (validator, epoch, round) = Default::default();
        let evidence = vec![Evidence { validator, epoch, round, proof: "00".repeat(194) }];
        let says = Some(Peers { attendance: Vec::new(), evidence, newest_protocol: None });
        let mut all = [Shown { says, ..Shown::default() }];
        add_proofs(&mut all, &chain);
        assert_eq!(all[0].problem, None);
    }
}
