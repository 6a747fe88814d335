use serde_json::{Value, json};
use tidewater_types::{AssetId, Chain, LedgerFile, SecretKey, ValidatorEntry};

use super::translate::{Known, Pass};
use super::*;
use crate::venue::assets::Assets;

const FILE: &str = "account,id,asset,owner\n0,DE89,,Åsa\n1,M1,USD,\n2,M1,GB00B24FF097,\n";

/// Accounts 0 and 1 hold USD, 2 and 3 GILT, 4 and 5 EUR, and 6 and 7 BUND. No other is proved.
fn translate_with(file: &str, line: &str, is_confined: bool) -> Result<Value, Failure> {
    let ledger = "venues = 1\naccounts = []\nassets = [{ name = 'USD', decimals = 2 }, 'GILT', \
                  { name = 'EUR', decimals = 2 }, { name = 'BUND', kind = 'security' }]";
    let ledger: LedgerFile = toml::from_str(ledger).unwrap();
    let key = |seed| SecretKey::from_seed([seed; 32]).public();
    let (address, api) = ("alder:7400".into(), "https://alder:7401".into());
    let validators = vec![ValidatorEntry { key: key(9), address, api }];
    let chain = Chain::new(ledger.test_genesis("names", vec![key(0)], validators)).unwrap();
    let mut assets = Assets::new(&chain.into());
    (0..8).for_each(|number| assets.learn(AccountId(number), AssetId(number as u16 / 2)));
    let known = Known::new(Ok(Directory::parse(file.as_bytes()).unwrap().into()), assets.into());
    let text = Pass { known: &known, is_confined, wanted: None }.translate_lines(line, "it")?;
    Ok(serde_json::from_slice(&text).unwrap())
}

fn translate(line: &str) -> Result<Value, String> {
    translate_with(FILE, line, false).map_err(|why| why.message)
}

/// Which of `names` can be paid, by a directory with these rows.
fn payable(rows: &str, names: &str) -> String {
    let file = format!("account,id,asset\n{}", rows.replace(' ', "\n"));
    let pay = |name: &&str| {
        let line = json!({"issue": {"account": name, "amount": "1"}});
        translate_with(&file, &line.to_string(), false).is_ok()
    };
    Vec::from_iter(names.split(' ').filter(pay)).join(" ")
}

#[test]
fn a_name_is_refused_if_its_account_holds_another_asset_than_its_row_says() {
    assert_eq!(payable("0,A,USD 4,B,USD 1,C,USd 5,D,GBP", "A B B/USD C D"), "A");
    assert_eq!(payable("0,A,GB00B24FF097 2,B,EUR 3,C,BUND 6,D,BUND", "A B C D"), "D");
    for line in [
        json!({"net": [{"settle": [["B", "1"]]}]}),
        json!({"sweep": {"from": "B", "to": 5, "keep": "0"}}),
        json!({"sweep": {"from": 5, "to": "B", "keep": "0"}}),
        json!({"issue": {"account": "B", "amount": "1"}}),
        json!({"mandate": {"account": "B", "venue": 1, "allow": true}}),
        json!({"restrict": {"account": "B", "to": "all"}}),
        json!({"funder": {"account": 5, "from": "B"}}),
    ] {
        let refusal = translate_with("account,id,asset\n4,B,USD", &line.to_string(), false);
        let Failure { code, message, .. } = refusal.unwrap_err();
        assert!(code == "bad_directory" && message.contains("holds EUR"), "{line}: {message}");
    }
}

#[test]
fn an_isin_stands_for_one_security_and_a_security_has_one_isin() {
    let paid = |rows: &str| {
        payable(&rows.replace('G', "GB00B24FF097").replace('Z', "DE0001102580"), "a b c d")
    };
    assert_eq!(paid("2,a,G 3,b,G 6,c,Z 7,d,Z"), "a b c d");
    assert_eq!(paid("2,a,G 3,b,G 6,c,Z 7,d,G"), "c");
    assert_eq!(paid("2,a,G 3,b,Z 0,c,USD"), "c");
    assert_eq!(paid("2,a,G 3,b,G 0,c,G"), "a b");
}

#[test]
fn on_a_private_chain_anothers_name_is_held_against_the_own_account_beside_it() {
    let file = "account,id,asset\n0,Own,\n8,Theirs,USD\n9,Wrong,EUR";
    let translate = |line: Value| translate_with(file, &line.to_string(), true).ok();
    assert_eq!(
        translate(json!({"sweep": {"from": "Theirs", "to": "Own", "keep": "1"}})),
        Some(json!({"sweep": {"from": 8, "to": 0, "keep": 100}}))
    );
    assert!(translate(json!({"restrict": {"account": "Theirs", "to": "none"}})).is_some());
    assert_eq!(translate(json!({"sweep": {"from": "Own", "to": "Wrong", "keep": "0"}})), None);
    assert_eq!(translate(json!({"settle": [["Own", "-1"], ["Theirs", "1"]]})), None);
}

#[test]
fn a_bad_row_costs_only_its_own_names_and_makes_no_shared_id_unique() {
    let all = "A A/USD A/EUR B C";
    for (bad, left) in [
        ("0,A,USD", "A A/USD B C"),
        ("5,A,USD", "B C"),
        ("0,Z,USD", "B C"),
        ("1,A,EUR", "A/USD C"),
        ("x,A,EUR", "A/USD B C"),
        ("4,A,E\u{7}R", "A/USD B C"),
        ("4,A", "B C"),
        ("4,A,EUR,", "B C"),
        ("4;A;EUR", "B C"),
        ("4,A,\"EUR", "B C"),
        ("4,,EUR", "A A/USD B C"),
    ] {
        for rows in [format!("0,A,USD 1,B, {bad} 2,C,"), format!("{bad} 0,A,USD 1,B, 2,C,")] {
            assert_eq!(payable(&rows, all), left, "{rows}");
        }
    }
    let flaws =
        Directory::parse(b"account,id\r\n\r\n0,\"A\r\n1,B\r\n\r\n1,C\r\n2,\xc5").unwrap().flaws;
    assert_eq!(Vec::from_iter(flaws.iter().map(|it| &it[..6])), ["line 3", "line 6", "line 7"]);
}

/// Every name has the account that its own line gives it, or is refused for a reason.
#[test]
fn stray_quotes_never_drop_a_row_in_silence_or_join_two() {
    let notes = ["", "\"", " \"", "\"a", "12\"", "\"a\"", "\"a, b\"", "\", a"];
    let rows = [("1", "A", "USD"), ("2", "B", "USD"), ("3", "A", "EUR")];
    for order in ["account id asset note", "note account id asset", "id note asset account"] {
        for (delimiter, end) in [(",", "\n"), (", ", "\r\n"), (";", "\r")] {
            for choice in 0..notes.len().pow(3) {
                let mut lines = vec![order.replace(' ', delimiter)];
                for (nth, (account, id, asset)) in (0..).zip(rows) {
                    let note = notes[choice / notes.len().pow(nth) % notes.len()];
                    let cells = order.split(' ').map(|column| match column {
                        "account" => account,
                        "id" => id,
                        "asset" => asset,
                        _ => note,
                    });
                    // A quote opens a cell only just after its delimiter.
                    lines.push(Vec::from_iter(cells).join(delimiter).replace(", \"", ",\""));
                }
                let directory = Directory::parse(lines.join(end).as_bytes()).unwrap();
                assert!(directory.find("A").is_err(), "{lines:?}");
                for (account, id, asset) in rows {
                    match directory.find(&format!("{id}/{asset}")) {
                        Ok(found) => assert_eq!(found.to_string(), account, "{lines:?}"),
                        Err(refusal) => assert_eq!(refusal.code, "bad_directory", "{lines:?}"),
                    }
                }
            }
        }
    }
}

#[test]
fn a_note_may_have_several_lines() {
    for file in [
        "account,id,note\n1,A,\"Quay 1,\n2, Dock Road, \"\"Leith\"\", Scotland\"\n2,B,",
        "account,id,note\n1,A,\"A SA\n12, rue Neuve, Paris\"\n2,B,",
        "address,id,account\n\"Dock Road\nLeith\",A,1\n,B,2",
        "account,address,id\n1,\"Dock Road\nLeith\",A\n2,,B",
    ] {
        let directory = Directory::parse(file.as_bytes()).unwrap();
        assert_eq!(["A", "B"].map(|id| directory.find(id).unwrap().0), [1, 2], "{file}");
    }
    assert!(Directory::parse(b"account,id,\"note\n0,A,\n1,B,\"b\"\n2,C,").is_err());
}

#[test]
fn names_become_numbers_and_only_their_amounts_are_in_whole_units() {
    for (named, numbered) in [
        (
            json!({"settle": [["DE89", "-98.5"], ["M1/USD", "98"], [7, "50"], ["M1/GB00B24FF097", "3"]], "ref": "a:b"}),
            json!({"settle": [[0, -9850], [1, 9800], [7, "50"], [2, 3]], "ref": "a:b"}),
        ),
        (
            json!({"sweep": {"from": "DE89", "to": 7, "keep": "0.05"}}),
            json!({"sweep": {"from": 0, "to": 7, "keep": 5}}),
        ),
        (
            json!({"restrict": {"account": "DE89", "to": "all"}}),
            json!({"restrict": {"account": 0, "to": "all"}}),
        ),
    ] {
        assert_eq!(translate(&named.to_string()), Ok(numbered));
    }
}

#[test]
fn an_amount_or_a_name_that_could_be_misread_is_refused() {
    let texts = [
        "1.005",
        "1.000",
        "1,50",
        "1e3",
        "+1",
        "",
        "-",
        ".5",
        "5.",
        "1.-5",
        "92233720368547758.08",
    ];
    for amount in texts.map(Value::from).into_iter().chain([json!(98), json!(98.5)]) {
        let refusal = translate(&json!({"settle": [["DE89", amount]]}).to_string());
        assert!(refusal.unwrap_err().contains("at most 2 decimals"), "{amount}");
    }
    for (line, why) in [
        (r#"{"settle": [["M1", "1"]]}"#, "several accounts"),
        (r#"{"settle": [["M2", "1"]]}"#, "not in the directory"),
        (r#"{"settle": [[5, 1]], "settle": [["DE89", "1"]]}"#, "given twice"),
        (r#"{"sweep": {"from": 7, "keep": "500", "to": "DE89"}}"#, "smallest or in whole"),
    ] {
        assert!(translate(line).unwrap_err().contains(why), "{line}");
    }
}

#[test]
fn a_directory_reads_alike_however_it_was_saved_or_says_what_is_wrong() {
    let (clean, marked) = (Directory::parse(FILE.as_bytes()).unwrap(), format!("\u{feff}{FILE}"));
    let saved: [Vec<u8>; 4] = [
        marked.replace('\n', "\r\n").replace(',', ";").into(),
        marked.replace(',', "\t").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        FILE.replace("account,id", "Account, ID ").into(),
        format!("{FILE},,,\n  \n\n").into(),
    ];
    for bytes in saved {
        assert_eq!(Directory::parse(&bytes).unwrap().rows, clean.rows);
    }
}
