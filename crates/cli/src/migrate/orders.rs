//! A hand-over's orders, which may found a council and set parameters, and nothing else.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidewater_types::protocol::council::MAX_NOTICE_S;
use tidewater_types::{Chain, Charter, Council, KeyUse, Member, NOTICE_S, Parameters, Role};

use crate::council::read_orders;
use crate::operator::contribution;
use crate::output::Failure;

const EXAMPLES: &str = r#"{"set": {"checkpoint_heights": 512}} or {"council": {"threshold": 2, "size": 3}, "files": ["a.toml", "b.toml", "c.toml"]}"#;

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Line {
    Set { set: Parameters },
    Council { council: Size, files: Vec<PathBuf> },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Size {
    threshold: u8,
    size: usize,
}

/// Changes the `charter` of the epoch after `ending` as the file at `path` says.
pub fn carry_out(path: &Path, ending: &Chain, charter: &mut Charter) -> Result<(), Failure> {
    let folder = path.parent().unwrap_or(Path::new(""));
    let carry_out_line = |line: &str| match serde_json::from_str(line) {
        Ok(Line::Set { set }) => {
            charter.parameters.0.extend(set.0);
            if charter.notice_s() > MAX_NOTICE_S {
                return Err(format!("sets `{NOTICE_S}` above {MAX_NOTICE_S}"));
            }
            let protocol = ending.protocol().with(&charter.parameters);
            protocol.map(drop).map_err(|flaw| format!("cannot be carried out: {flaw}"))
        }
        Ok(Line::Council { council, files }) => {
            let files = Vec::from_iter(files.iter().map(|file| folder.join(file)));
            found_council(council, &files, ending, charter)
        }
        Err(_) => Err(format!("is not an order that a hand-over takes. Write {EXAMPLES}")),
    };
    read_orders(path, carry_out_line).map(drop)
}

fn found_council(
    Size { threshold, size }: Size,
    files: &[PathBuf],
    ending: &Chain,
    charter: &mut Charter,
) -> Result<(), String> {
    let is_test = ending.genesis().test;
    if !charter.councillors.is_empty() {
        return Err("founds a council, and the chain has one".into());
    } else if files.len() != size {
        return Err(format!("founds a council of {size}, and names {} files", files.len()));
    } else if !(size / 2 + 1..=size).contains(&threshold.into()) {
        return Err(format!("has a threshold of {threshold}, which is no majority of {size}"));
    }
    let members = charter.validators.iter().map(|(_, member)| member).chain(&charter.venues);
    let mut keys: HashSet<_> = members.map(|member| member.key.to_bytes()).collect();
    for path in files {
        let new = contribution::load(path).map_err(|why| format!("names {}", why.message))?;
        let problem = match &new {
            new if new.role != Role::Councillor => "is not a councillor's",
            new if new.usage == KeyUse::Test && !is_test => "has a test key",
            new if !keys.insert(new.key.to_bytes()) => "has the key of another member",
            new => {
                charter.councillors.push(Member::from(new));
                continue;
            }
        };
        return Err(format!("names {}, which {problem}", path.display()));
    }
    charter.threshold = threshold;
    charter.parameters.0.entry(NOTICE_S.into()).or_insert(Council::default_notice_s());
    Ok(())
}
