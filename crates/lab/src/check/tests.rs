//! An honest record passes, and each way of doctoring it is caught as the right promise.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger::{Block, State, reference};
use tidewater_types::*;
use tidewater_workload::{Action, Fault, Scenario};

use super::*;
use crate::record::{LineKind, LineRecord};

const PAYER: AccountId = AccountId(0);

/// Three heights of one payment each, with a receipt and a read at each.
struct Story {
    chain: Arc<Chain>,
    key: SecretKey,
    log: Vec<HeightRecord>,
    evidence: Evidence,
}

impl Story {
    fn honest() -> Self {
        let key = SecretKey::from_seed([7; 32]);
        let ledger = "venues = 1\nassets = ['USD']\naccounts = [{ count = 2, asset = 0, venue = 0, balance = 100 }]";
        let validator =
            ValidatorEntry { key: key.public(), address: String::new(), api: String::new() };
        let ledger: LedgerFile = toml::from_str(ledger).unwrap();
        let genesis = ledger.test_genesis("story", vec![key.public()], vec![validator]);
        let mut state = State::genesis(&genesis);
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let evidence = Evidence::default();
        let mut story = Self { chain, key, log: Vec::new(), evidence };
        (0..3).for_each(|nonce| story.commit_payment(&mut state, Nonce(nonce)));
        story
    }

    fn payment(&self, first_nonce: Nonce, key: &SecretKey) -> Batch {
        let (chain, valid_until) = (self.chain.id(), Timestamp(1000));
        let terms = BatchTerms {
            chain,
            venue: VenueId(0),
            first_nonce,
            deadline: Some(valid_until.into()),
            after: None,
        };
        let payment: Transaction =
            serde_json::from_str(r#"{"settle": [[0, -10], [1, 10]]}"#).unwrap();
        Batch::sign(&self.chain, key, terms, &[payment]).unwrap()
    }

    fn commit_payment(&mut self, state: &mut State, nonce: Nonce) {
        let (batches, first_position) = (vec![self.payment(nonce, &self.key)], Position(nonce.0));
        let block = Block { time: Timestamp(1).into(), first_position, batches: &batches };
        let results = reference::execute(state, block).results;
        let last = self.log.last().map(|last| last.header());
        let header = Header {
            height: Height(nonce.0 + 1),
            previous: self.log.last().map_or(self.chain.id(), |last| last.header().digest()),
            timestamp: Timestamp(1),
            first_position,
            transactions: 1,
            order: Digest::default(),
            results: Digest::default(),
            state: state.root(),
            resume: Header::resume_digest(&[]),
            extension: self.chain.extension_after(last, state.leave_header(last)),
        };
        let record = self.certify(header, batches, results);
        let held = HeldReceipt::of(record.header(), &record.results[0]);
        self.evidence.receipts.push(held);
        self.evidence.lookups.push(Lookup { validator: ValidatorId(0), held, found: Some(held) });
        self.evidence.reads.push(Read {
            validator: ValidatorId(0),
            at_ms: nonce.0,
            height: held.height,
            header: held.header,
            id: PAYER,
            account: state.account(PAYER),
        });
        self.log.push(record);
    }

    fn certify(
        &self,
        mut header: Header,
        batches: Vec<Batch>,
        results: Vec<BatchResult>,
    ) -> HeightRecord {
        header.order = Batch::order_digest(&batches);
        header.results = HeightRecord::results_tree(&results).root();
        let signature = self.key.sign(Kind::Header, &self.chain, header.digest());
        let certificate =
            Certificate { descendants: vec![], signatures: vec![(ValidatorId(0), signature)] };
        let certified = Arc::new(CertifiedHeader { header, certificate });
        HeightRecord { certified, resume: Bytes::new(), batches, results }
    }

    /// Has the validators certify a doctored last height that no client saw.
    fn corrupt_last(
        &mut self,
        doctor: impl FnOnce(&mut Header, &mut Vec<Batch>, &mut Vec<BatchResult>),
    ) {
        let HeightRecord { certified, mut batches, mut results, .. } = self.log.pop().unwrap();
        let mut header = certified.header;
        doctor(&mut header, &mut batches, &mut results);
        self.log.push(self.certify(header, batches, results));
        self.evidence = Evidence::default();
    }
}

fn broken_by(doctor: impl FnOnce(&mut Story)) -> Vec<Promise> {
    let mut story = Story::honest();
    doctor(&mut story);
    let mut replay = Replay::new(story.chain.clone(), &[PAYER], Vec::new());
    story.log.iter().for_each(|record| replay.add(record));
    promises(check(&story.evidence, &replay))
}

fn promises(violations: Violations) -> Vec<Promise> {
    let mut broken: Vec<_> = violations.into_vec().iter().map(|v| v.promise).collect();
    broken.dedup();
    broken
}

#[test]
fn an_honest_record_breaks_nothing() {
    assert_eq!(broken_by(|_| {}), []);
}

#[test]
fn a_validator_with_another_header_is_a_fork() {
    assert_eq!(
        broken_by(|story| story.evidence.reads[1].header = Digest([1; 32])),
        [Promise::OneLog]
    );
}

#[test]
fn a_log_that_does_not_chain_is_a_fork() {
    let unchained =
        |story: &mut Story| story.corrupt_last(|header, _, _| header.previous = Digest([1; 32]));
    assert_eq!(broken_by(unchained), [Promise::OneLog]);
}

#[test]
fn a_header_with_too_few_signatures_is_not_the_log() {
    let unsigned = |story: &mut Story| {
        Arc::make_mut(&mut story.log[1].certified).certificate.signatures.clear()
    };
    assert_eq!(broken_by(unsigned), [Promise::OneLog]);
}

#[test]
fn a_wrong_root_or_outcome_is_not_the_serial_state() {
    let root =
        |story: &mut Story| story.corrupt_last(|header, _, _| header.state = Digest([1; 32]));
    let outcome = |story: &mut Story| {
        story.corrupt_last(|_, _, results| {
            let rest = results[0].outcomes.iter().skip(1);
            results[0].outcomes =
                [Outcome::Failed(Failure::Unbalanced)].into_iter().chain(rest).collect();
        });
    };
    assert_eq!(broken_by(root), [Promise::SerialState]);
    assert_eq!(broken_by(outcome), [Promise::SerialState]);
}

#[test]
fn a_committed_forgery_is_not_the_serial_state() {
    let forged = |story: &mut Story| {
        let forgery = story.payment(Nonce(2), &SecretKey::from_seed([8; 32]));
        story.corrupt_last(|_, batches, _| batches[0] = forgery);
    };
    assert_eq!(broken_by(forged), [Promise::SerialState]);
}

#[test]
fn a_batch_that_commits_twice_reuses_its_nonce() {
    let replayed = |story: &mut Story| {
        let first = story.log[0].clone();
        story.corrupt_last(|header, batches, results| {
            (*batches, *results) = (first.batches, first.results);
            results[0].first_position = header.first_position;
        });
    };
    assert_eq!(broken_by(replayed), [Promise::SerialState, Promise::NonceOnce]);
}

#[test]
fn a_receipt_that_moved_or_was_lost_does_not_hold() {
    let moved = |story: &mut Story| story.evidence.receipts[0].first_position = Position(2);
    let lost = |story: &mut Story| {
        let held = story.evidence.receipts[2];
        story.corrupt_last(|header, batches, results| {
            (header.transactions, *batches, *results) = (0, Vec::new(), Vec::new());
        });
        story.evidence.receipts.push(held);
    };
    let forgotten = |story: &mut Story| story.evidence.lookups[0].found = None;
    assert_eq!(broken_by(moved), [Promise::AnswersHold]);
    assert!(broken_by(lost).contains(&Promise::AnswersHold));
    assert_eq!(broken_by(forgotten), [Promise::AnswersHold]);
}

#[test]
fn what_lies_beyond_the_log_that_could_be_fetched_is_unchecked_and_not_broken() {
    let story = Story::honest();
    let mut replay = Replay::new(story.chain.clone(), &[PAYER], Vec::new());
    replay.add(&story.log[0]);
    assert_eq!(promises(check(&story.evidence, &replay)), []);
    let said = unchecked(&story.evidence, &replay).unwrap();
    assert!(said.contains("from height 2 to 3, on which 2 receipts and 2 reads"), "{said}");

    story.log[1..].iter().for_each(|record| replay.add(record));
    assert_eq!(unchecked(&story.evidence, &replay), None);
}

#[test]
fn a_batch_proved_dead_must_stay_out_of_the_log() {
    let denied = |story: &mut Story| {
        story.evidence.denials.push(story.log[1].batches[0].digest());
    };
    assert_eq!(broken_by(denied), [Promise::AnswersHold]);
}

#[test]
fn a_read_may_not_go_back_or_be_stale() {
    let stale = |story: &mut Story| {
        story.evidence.reads[2].account = story.evidence.reads[1].account.clone()
    };
    assert_eq!(broken_by(|story| story.evidence.reads.swap(1, 2)), [Promise::Reads]);
    assert_eq!(broken_by(stale), [Promise::Reads]);
}

#[test]
fn one_validator_may_be_behind_another() {
    let behind = |story: &mut Story| {
        story.evidence.reads.swap(1, 2);
        story.evidence.reads[2].validator = ValidatorId(1);
    };
    assert_eq!(broken_by(behind), []);
}

#[test]
fn a_line_sent_without_a_quorum_may_commit_only_after_the_heal() {
    let validators = vec![ValidatorId(0), ValidatorId(1)];
    let cut = Fault { at_s: 1.0, action: Action::Partition, validators, with_leader: false };
    let heal = Fault { at_s: 5.0, action: Action::Heal, validators: vec![], with_leader: false };
    let scenario = Scenario { faults: vec![cut, heal], ..Scenario::calm(4, "none", 0.0) };
    let broken_by = |due_ms, commit_ms| {
        let (venue, kind, first_commit_ms) = (VenueId(0), LineKind::Ordinary, Some(commit_ms));
        let line = LineRecord {
            venue,
            due_ms,
            txs: 1,
            kind,
            first_commit_ms,
            cycle_ms: None,
            last_batch: None,
        };
        let mut violations = Violations::default();
        check_blackouts(&scenario, &BTreeMap::new(), &[line], &mut violations);
        promises(violations)
    };
    assert_eq!(broken_by(2000, 4000), [Promise::NoCommitWithoutQuorum]);
    assert_eq!(broken_by(2000, 5200), []);
    assert_eq!(broken_by(900, 1200), []);
}
