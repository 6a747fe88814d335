//! Every file that a venue's command writes is read back, at the size of a large venue's cycle.

use std::fs;

use serde_json::{Value, json};
use tidewater_types::VenueId;

use super::{Desk, SUBMIT};

const TRADES: usize = 25_000;

/// Account 0 pays 1 to account 2, which venue 1 keeps, in every hundredth trade.
fn trades(count: usize) -> Vec<Value> {
    let trade = |n: usize| {
        let (from, to) = if n.is_multiple_of(100) { (0, 2) } else { (n % 2, 1 - n % 2) };
        json!({"settle": [[from, "-1"], [to, "1"]], "ref": format!("{n:036} <&\",>")})
    };
    (0..count).map(trade).collect()
}

impl Desk {
    fn write_cycle(&self, trades: &[Value]) {
        self.write("cycle.jsonl", &String::from_iter(trades.iter().map(|one| format!("{one}\n"))));
    }

    /// What `verify` says was paid, by all the receipts in a folder.
    fn paid_by(&self, folder: &str) -> Vec<Value> {
        let names = fs::read_dir(self.path(folder)).unwrap().map(|it| it.unwrap().file_name());
        let verify = |name: std::ffi::OsString| {
            self.json(&format!("verify {folder}/{}", name.to_str().unwrap()))
        };
        let mut reports = Vec::from_iter(names.map(verify));
        reports.sort_by_key(|report| report["first_position"].as_u64());
        reports.iter().flat_map(|it| it["transactions"].as_array().unwrap().clone()).collect()
    }
}

#[tokio::test]
async fn the_journal_and_the_receipts_of_a_large_cycle() {
    let (desk, trades) = (Desk::open().await, trades(TRADES));
    desk.write_cycle(&trades);
    let first = desk.submit("1 --receipts submitted");
    assert_eq!(first["failures"], json!([]));
    assert_eq!(desk.submit("1 --timeout 0")["batches"], first["batches"]);
    desk.run("withdraw --key venues/venue-0.key --journal new --id 1 --receipts withdrawn");
    assert!(desk.paid_by("submitted") == trades && desk.paid_by("withdrawn") == trades);
}

#[tokio::test]
async fn a_payees_read_key_and_the_receipt_that_it_saves() {
    let (desk, trades) = (Desk::open().await, trades(TRADES));
    desk.network.testnet.save_venue_key(VenueId(1)).unwrap();
    desk.write_cycle(&trades);
    desk.submit("0");
    desk.json("delegate clerk.key --key venues/venue-1.key");
    desk.json("nonce 0 2100 --key clerk.key --save proof.json");
    assert_eq!(desk.json("verify proof.json")["transactions"][2100 - 2048], trades[2100]);
    assert!(desk.run("verify proof.json").1.contains("account 2: +1 USD"));
}

#[tokio::test]
async fn the_drafts_and_the_receipt_of_a_full_batch() {
    let (desk, trades) = (Desk::open().await, trades(1024));
    desk.network.testnet.save_venue_key(VenueId(1)).unwrap();
    desk.write_cycle(&trades);
    let [ours, theirs] =
        [0, 1].map(|n| format!("--key venues/venue-{n}.key --journal j{n} --id 7"));
    desk.json(&format!(
        "cosign draft cycle.jsonl --cosigner 1:7 --valid-for 600 --out offer {ours}"
    ));
    let digest = desk.json("cosign review offer --venue 1")["digest"].take();
    let agree = format!("--agree {} --max-valid-for 900", digest.as_str().unwrap());
    desk.json(&format!("cosign sign offer {agree} --out signed {theirs}"));
    desk.json(&format!("cosign settle signed --receipts settled {ours}"));
    desk.run(&format!("cosign withdraw --receipts withdrawn {theirs}"));
    assert!(desk.paid_by("settled") == trades && desk.paid_by("withdrawn") == trades);
}

#[tokio::test]
async fn the_cursor_the_books_and_the_statements_of_a_large_cycle() {
    let (desk, trades) = (Desk::open().await, trades(TRADES));
    desk.write_cycle(&trades);
    desk.json(&format!("{SUBMIT} --id 0"));
    for movements in [TRADES / 100, 0] {
        assert_eq!(
            desk.lines("statement 1 --cursor cursor").pop().unwrap()["movements"],
            movements
        );
    }

    desk.json("index --until now");
    let references = Vec::from_iter(trades.iter().map(|one| one["ref"].as_str().unwrap()));
    let statement = desk.json("books statement 0");
    let lines = statement["lines"].as_array().unwrap();
    assert!(lines.iter().map(|line| &line["reference"]).eq(&references));
    let (_, sheet) = desk.run("books statement 0 --csv");
    let rows = Vec::from_iter(csv::Reader::from_reader(sheet.as_bytes()).into_records().flatten());
    assert!(rows[1..=TRADES].iter().map(|row| &row[8]).eq(references.iter().copied()));
    assert_eq!(rows[TRADES + 1][7], *statement["closing"].as_str().unwrap());

    let (_, xml) = desk.run("books statement 0 --camt053");
    let texts = xml.split("<Ustrd>").skip(1).map(|rest| rest.split_once("</Ustrd>").unwrap().0);
    assert!(texts.map(|text| quick_xml::escape::unescape(text).unwrap()).eq(references));
}
