//! A hand-over's orders, which may only found a council, name auditors and set parameters.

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
    Auditors { auditors: u8, files: Vec<PathBuf> },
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
        Ok(Line::Auditors { auditors, files }) => {
            if files.len() != usize::from(auditors) {
                return Err(format!("names {auditors} auditors, and {} files", files.len()));
            }
            let files = Vec::from_iter(files.iter().map(|file| folder.join(file)));
            charter.auditors.clear();
            charter.auditors = new_members(&files, &Role::Auditor, ending, charter)?;
            Ok(())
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
    if !charter.councillors.is_empty() {
        return Err("founds a council, and the chain has one".into());
    } else if files.len() != size {
        return Err(format!("founds a council of {size}, and names {} files", files.len()));
    } else if !(size / 2 + 1..=size).contains(&threshold.into()) {
        return Err(format!("has a threshold of {threshold}, which is no majority of {size}"));
    }
    charter.councillors = new_members(files, &Role::Councillor, ending, charter)?;
    charter.threshold = threshold;
    charter.parameters.0.entry(NOTICE_S.into()).or_insert(Council::default_notice_s());
    Ok(())
}

/// The members whose contributions are in `files`, if each has `role` and a key of its own.
fn new_members(
    files: &[PathBuf],
    role: &Role,
    ending: &Chain,
    charter: &Charter,
) -> Result<Vec<Member>, String> {
    let (is_test, mut all) = (ending.genesis().test, Vec::new());
    let other_role =
        format!("is not {} {}'s", if *role == Role::Auditor { "an" } else { "a" }, role.name());
    let members = charter.validators.iter().map(|(_, member)| member).chain(&charter.venues);
    let members = members.chain(&charter.councillors).chain(&charter.auditors);
    let mut keys: HashSet<_> = members.map(|member| member.key.to_bytes()).collect();
    for path in files {
        let new = contribution::load(path).map_err(|why| format!("names {}", why.message))?;
        let problem = match &new {
            new if new.role != *role => other_role.as_str(),
            new if new.usage == KeyUse::Test && !is_test => "has a test key",
            new if !keys.insert(new.key.to_bytes()) => "has the key of another member",
            new => {
                all.push(Member::from(new));
                continue;
            }
        };
        return Err(format!("names {}, which {problem}", path.display()));
    }
    Ok(all)
}
