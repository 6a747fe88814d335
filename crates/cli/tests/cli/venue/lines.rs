//! Every interface says the same of every line of random cycles, and that is what the log has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tidewater_cli::testnet::Founding;

use super::Desk;
use super::council::signer;
use super::gateway::Gateway;
use super::privacy::{AUDITOR, key};

const SHORT: &str = "insufficient_funds";
/// A cosigner's id for a trade is this much above the drafter's.
const COSIGNERS: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Plain,
    /// Sent with `--net`.
    Netted,
    /// Each line is a `net`.
    Nets,
    NetFirst,
    NetLast,
    Withdrawn,
    Late,
    Cosigned,
}

struct Payment {
    reference: String,
    fails: bool,
}

struct Cycle {
    id: u64,
    kind: Kind,
    /// Whether each line is a `net`, and its payments.
    lines: Vec<(bool, Vec<Payment>)>,
}

impl Cycle {
    fn random(id: u64, kind: Kind, rng: &mut StdRng) -> Self {
        let count = rng.random_range(2..5);
        let line = |at| {
            let is_net = match kind {
                Kind::Nets => true,
                Kind::NetFirst => at == 0 || at > 1 && rng.random(),
                Kind::NetLast => at + 1 == count,
                _ => false,
            };
            let trades = 0..if is_net { rng.random_range(2..4) } else { 1 };
            let payment =
                |n| Payment { reference: format!("{id}.{at}.{n}"), fails: rng.random_ratio(1, 3) };
            (is_net, trades.map(payment).collect())
        };
        Self { id, kind, lines: (0..count).map(line).collect() }
    }

    fn file(&self) -> String {
        // Another venue's leg comes first, so that a view counts the others otherwise than the log.
        let settle = |it: &Payment| {
            let amount = if it.fails { 5000 } else { 1 };
            json!({"settle": [[2, amount], [0, -amount - 1], [1, 1]], "ref": it.reference})
        };
        let line = |(is_net, payments): &(bool, Vec<Payment>)| match is_net {
            true => format!("{}\n", json!({"net": Vec::from_iter(payments.iter().map(settle))})),
            false => format!("{}\n", settle(&payments[0])),
        };
        self.lines.iter().map(line).collect()
    }

    fn is_ended(&self) -> bool {
        matches!(self.kind, Kind::Withdrawn | Kind::Late)
    }

    fn payments(&self) -> impl Iterator<Item = &Payment> {
        self.lines.iter().flat_map(|line| &line.1)
    }

    /// The payments that each number names, from 1.
    fn numbered(&self) -> Vec<Vec<&Payment>> {
        match self.kind {
            Kind::Nets => self.payments().map(|it| vec![it]).collect(),
            _ => self.lines.iter().map(|line| line.1.iter().collect()).collect(),
        }
    }

    /// What a lookup must say of a number in the end.
    fn fate(&self, number: usize) -> &'static str {
        match self.numbered().get(number - 1) {
            _ if self.is_ended() => "withdrawn",
            None => "spare",
            Some(named) if named.iter().all(|it| it.fails) => SHORT,
            Some(named) if named.iter().any(|it| it.fails) => "partly_failed",
            Some(_) => "ok",
        }
    }

    /// Fails unless an answer's `cycle_line`, if it has one, names just the payment with its `ref`.
    fn check_number(&self, answer: &Value) {
        let Some(number) = answer["cycle_line"].as_u64() else {
            assert!(self.lines.iter().any(|line| line.0), "a plain line has a number: {answer}");
            return;
        };
        let named = self.numbered().remove(number as usize - 1);
        assert!(matches!(named[..], [only] if answer["ref"] == only.reference), "{answer}");
    }

    fn send(&self, desk: &Desk) -> Value {
        let (id, ours) = (self.id, signer(0, self.id));
        desk.write("cycle.jsonl", &self.file());
        let submit = |flags: &str| desk.json(&format!("submit cycle.jsonl {ours}{flags}"));
        match self.kind {
            Kind::Netted => submit(" --net"),
            Kind::Withdrawn => desk.json(&format!("withdraw {ours}")),
            Kind::Late => submit(" --not-after 2026-01-05T18:45:00Z"),
            Kind::Cosigned => {
                let (terms, theirs) = ("--valid-for 600 --out draft", id + COSIGNERS);
                let draft =
                    format!("cosign draft cycle.jsonl --cosigner 1:{theirs} {terms} {ours}");
                let (digest, theirs) = (desk.json(&draft)["digest"].take(), signer(1, theirs));
                let agree = format!("--max-valid-for 900 --agree {}", digest.as_str().unwrap());
                desk.json(&format!("cosign sign draft {agree} --out signed {theirs}"));
                desk.json(&format!("cosign settle {theirs}"))
            }
            _ => submit(""),
        }
    }
}

/// What `nonce` says of a line, in the words of [`Cycle::fate`].
fn by_command(desk: &Desk, venue: u16, id: u64, number: usize) -> String {
    let answer = desk.json(&format!("nonce {venue} {id}:{number} {}", key(venue)));
    let said = answer["outcome"].as_str().or(answer["answer"].as_str());
    said.unwrap_or_else(|| panic!("{answer}")).into()
}

/// Whether `/proof` has the line's fate yet. It fails if that is not the true one.
fn is_proved(gateway: &Gateway, cycle: &Cycle, number: usize) -> bool {
    let answer = gateway.get(&format!("/proof?id={}&cycle_line={number}", cycle.id));
    let message = answer["error"]["message"].as_str().unwrap_or_default();
    if message.contains("may yet") || answer["error"]["code"] == "ambiguous_line" {
        return false;
    }
    let is_true = match cycle.fate(number) {
        "withdrawn" => message.contains("was withdrawn") && !message.contains("shorter"),
        "spare" => message.contains("shorter"),
        _ => answer["batch"].to_string().contains(&cycle.numbered()[number - 1][0].reference),
    };
    assert!(is_true, "{:?} {}:{number}: {answer}", cycle.kind, cycle.id);
    true
}

/// Sends a cycle while its last line is asked about, by turns with each of the others. Then it asks
/// about every line.
fn send_and_ask(desk: &Desk, gateway: &Gateway, cycle: &Cycle) {
    let (id, last, is_sent) = (cycle.id, cycle.numbered().len(), AtomicBool::new(false));
    let report = thread::scope(|scope| {
        let turns = move || (1..=last).rev().cycle().flat_map(move |number| [last, number]);
        let is_sent = &is_sent;
        let meanwhile = move || turns().take_while(move |_| !is_sent.load(Relaxed));
        scope.spawn(move || meanwhile().for_each(|number| _ = is_proved(gateway, cycle, number)));
        scope.spawn(move || {
            for number in meanwhile() {
                let (said, fate) = (by_command(desk, 0, id, number), cycle.fate(number));
                assert!(["unused", "unknown", fate].contains(&&*said), "{id}:{number}: {said}");
            }
        });
        let report = scope.spawn(|| cycle.send(desk)).join();
        is_sent.store(true, Relaxed);
        report.unwrap()
    });
    let paid = desk.json(&format!("paid {}", signer(0, id)));
    let failures = [&report, &paid].into_iter().filter_map(|it| it["failures"].as_array());
    failures.flatten().for_each(|failure| cycle.check_number(failure));
    let settled = cycle.payments().filter(|it| !it.fails && !cycle.is_ended());
    assert_eq!(paid["settled"], json!(Vec::from_iter(settled.map(|it| &it.reference))));
    for number in 1..=last + 1 {
        let (fate, kind) = (cycle.fate(number), cycle.kind);
        assert_eq!(by_command(desk, 0, id, number), fate, "{kind:?} {id}:{number}");
        assert!(is_proved(gateway, cycle, number));
        if kind == Kind::Cosigned {
            assert_eq!(by_command(desk, 1, id + COSIGNERS, number), fate);
        }
    }
}

/// Each movement's id, with what it names.
type Named = BTreeMap<String, (u64, String, String)>;

fn name(all: &mut Named, line: &Value, account: u64, [reference, amount]: [&str; 2]) {
    let text = |key: &str| line[key].as_str().unwrap_or_else(|| panic!("{line}")).to_owned();
    let earlier = all.insert(text("movement_id"), (account, text(reference), text(amount)));
    assert_eq!(earlier, None, "one id names two movements: {line}");
}

/// Holds events, lookups and the venue's books against the auditor's books of the whole log.
fn check_records(desk: &Desk, gateway: &Gateway, cycles: &[Cycle]) {
    let of = |answer: &Value| cycles.iter().find(|it| answer["id"] == *it.id.to_string()).unwrap();
    let end = desk.json(&format!("index --venue 0 --until now {}", key(0)))["height"].take();
    let auditor = if desk.network.testnet.chain().is_private() { AUDITOR.into() } else { key(2) };
    desk.json(&format!("index --books all.db --until height:{end} {auditor}"));
    let (mut logged, mut listed, mut told) = (Named::new(), Named::new(), Named::new());
    for account in 0..2 {
        let all = desk.json(&format!("books statement {account} --books all.db --to height:{end}"));
        for line in all["lines"].as_array().unwrap() {
            name(&mut logged, line, account, ["reference", "amount"]);
        }
        // Pages of two begin in the midst of a net.
        let (path, mut after) = (format!("/statement?account={account}&to=height:{end}"), None);
        loop {
            let page = gateway.get(&format!("{path}&limit=2{}", after.unwrap_or_default()));
            for line in page["lines"].as_array().unwrap() {
                of(line).check_number(line);
                name(&mut listed, line, account, ["ref", "amount"]);
            }
            let Some(next) = page["next"].as_str() else { break };
            after = Some(format!("&after={next}"));
        }
    }
    let camt = (0..2).map(|account| desk.run(&format!("books statement {account} --camt053")).1);
    let camt = String::from_iter(camt);
    assert!(logged.keys().all(|id| camt.contains(&format!("<AcctSvcrRef>{id}<"))));

    let csv = (0..2).map(|account| desk.run(&format!("books statement {account} --csv")).1);
    let csv = String::from_iter(csv);
    assert!(logged.keys().all(|id| csv.contains(&format!(",{id}\n"))));

    let mut failed = BTreeSet::new();
    for event in &gateway.events() {
        of(event).check_number(event);
        match event["account"].as_u64() {
            Some(account) => name(&mut told, event, account, ["ref", "delta"]),
            None => assert!(failed.insert(event["ref"].as_str().unwrap().to_owned())),
        }
    }
    assert_eq!((&told, &listed), (&logged, &logged));
    for cycle in cycles {
        for Payment { reference, fails } in cycle.payments() {
            let legs = logged.values().filter(|it| it.1 == *reference).count();
            let found = gateway.get(&format!("/payments?ref={reference}&to=height:{end}"));
            let found = found["payments"].as_array().unwrap();
            found.iter().for_each(|it| cycle.check_number(it));
            let results = Vec::from_iter(found.iter().map(|it| it["result"].as_str().unwrap()));
            let truth = match fails {
                _ if cycle.is_ended() => (0, false, vec![]),
                true => (0, true, vec![SHORT]),
                false => (2, false, vec!["ok"]),
            };
            assert_eq!((legs, failed.contains(reference), results), truth, "{reference}");
        }
    }
}

/// Suspends and resumes venue 2, which is meanwhile shown all its accounts or is refused.
fn change_rights(desk: &Desk, orders: &str, id: u64) {
    let is_passed = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_passed.load(Relaxed) {
                let read = desk.json(&format!("account 4 {}", key(2)));
                assert!(read["account"].is_object() || read["error"].is_object(), "{read}");
            }
        });
        let passed = scope.spawn(|| desk.pass(orders, id)).join();
        is_passed.store(true, Relaxed);
        passed.unwrap();
    });
}

fn random_cycles(seed: u64) -> Vec<Cycle> {
    use Kind::*;
    let mut rng = StdRng::seed_from_u64(seed);
    let kinds =
        [Plain, Netted, Nets, NetFirst, NetLast, Withdrawn, Late, Cosigned, Netted, NetFirst];
    (1..).zip(kinds).map(|(id, kind)| Cycle::random(id, kind, &mut rng)).collect()
}

async fn every_interface_tells_the_truth_of_every_line(private: bool, seed: u64) {
    let desk = Desk::of_three_venues(private).await;
    let (gateway, cycles) = (Gateway::start(&desk), random_cycles(seed));
    for cycle in &cycles {
        send_and_ask(&desk, &gateway, cycle);
        match cycle.id {
            3 => change_rights(&desk, r#"{"suspend": {"venue": 2, "pledgees": "keep"}}"#, 100),
            6 => change_rights(&desk, r#"{"resume": 2}"#, 101),
            _ => {}
        }
    }
    check_records(&desk, &gateway, &cycles);
}

#[tokio::test]
async fn every_interface_tells_the_truth_of_every_line_on_a_private_chain() {
    every_interface_tells_the_truth_of_every_line(true, 1).await;
}

#[tokio::test]
async fn every_interface_tells_the_truth_of_every_line_on_an_open_chain() {
    every_interface_tells_the_truth_of_every_line(false, 2).await;
}

/// Venue 2 is suspended, given to venue 0 and resumed, over and over, while the cycles commit.
/// `SEED` draws other cycles.
#[tokio::test]
async fn every_interface_tells_the_truth_of_every_line_after_a_past_and_while_rights_change() {
    let desk = Desk::of_three_venues_by(Founding::default().with_a_past()).await;
    let seed = std::env::var("SEED").map_or(3, |seed| seed.parse().unwrap());
    let (gateway, cycles) = (Gateway::start(&desk), random_cycles(seed));
    let orders = [
        r#"{"suspend": {"venue": 2, "pledgees": "keep"}}"#,
        r#"{"administer": {"venue": 2, "by": 0}}"#,
        r#"{"resume": 2}"#,
    ];
    for (cycle, orders) in cycles.iter().zip(orders.iter().cycle()) {
        thread::scope(|scope| {
            scope.spawn(|| change_rights(&desk, orders, 100 + cycle.id));
            send_and_ask(&desk, &gateway, cycle);
        });
    }
    check_records(&desk, &gateway, &cycles);
}
