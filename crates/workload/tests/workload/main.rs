//! A workload's files are read as strictly as an operator's.

mod casting;

use std::fs;

use tidewater_workload::Workload;

const SCENARIO: &str = "validators = 4

[[liars]]
validators = [1]
behaviour = 'slow'

[[faults]]
action = 'kill'
validators = [2]
";
const LEDGER: &str = "venues = 1\nassets = ['USD']\n";
/// Out of order and with a gap, so that a line's place in the file is not its place in time.
const TRACE: &str = r#"{"at_ms": 900, "venue": 0, "txs": []}

{"at_ms": 100, "venue": 0, "via": [3], "txs": []}
"#;

fn refusal(file: &str, sound: &str, mistake: &str) -> Option<String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in
        [("scenario.toml", SCENARIO), ("ledger.toml", LEDGER), ("trace.jsonl", TRACE)]
    {
        let text = if name == file { text.replace(sound, mistake) } else { text.into() };
        fs::write(folder.path().join(name), text).unwrap();
    }
    let read = Workload::open(folder.path()).and_then(|workload| workload.trace());
    read.err().map(|error| format!("{error:#}"))
}

#[test]
fn unknown_keys_and_duplicates_are_refused_by_their_line() {
    assert_eq!(refusal("", "", ""), None);
    for (file, sound, mistake, line) in [
        ("scenario.toml", "[[faults]]", "[[fault]]", 7),
        ("scenario.toml", "action", "at = 30\naction", 8),
        ("scenario.toml", "behaviour", "at_ms = 30\nbehaviour", 5),
        ("scenario.toml", "[2]", "[2, 2]", 9),
        ("scenario.toml", "[2]", "[4]", 9),
        ("ledger.toml", "'USD'", "'USD', 'USD'", 2),
        ("trace.jsonl", "\"via\"", "\"vai\"", 3),
        ("trace.jsonl", "[3]", "[3], \"via\": [2]", 3),
        ("trace.jsonl", "[3]", "[3, 3]", 3),
        ("trace.jsonl", "[3]", "[4]", 3),
    ] {
        let said =
            refusal(file, sound, mistake).unwrap_or_else(|| panic!("{mistake} was accepted"));
        assert!(said.contains(&format!("{file}, line {line}:")), "{mistake}: {said}");
    }
}
