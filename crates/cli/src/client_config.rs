//! A client's config: one file that holds the flags which a venue would otherwise repeat.
//!
//! It is read only if `TIDEWATER_CLIENT` names it, so that no file which merely lies in the folder
//! can choose the chain or the key. Its values are the flags' defaults, and so a flag still wins.

use std::path::{Path, PathBuf};

use clap::Command;
use serde::Deserialize;
use tidewater_node::FileKind;

use crate::output::Failure;

const VARIABLE: &str = "TIDEWATER_CLIENT";
const CONFIG: FileKind = FileKind::new("client's config", "bad_config");
/// In these, the same flags name a validator's or a councillor's files.
const NOT_FOR_CLIENTS: [&str; 8] =
    ["council sign", "demo", "genesis", "keygen", "localnet", "migrate", "node", "setup"];

/// Each path is relative to the file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    genesis: Option<PathBuf>,
    key: Option<PathBuf>,
    journal: Option<PathBuf>,
    epochs: Option<PathBuf>,
    trust: Option<String>,
}

/// The program's commands, with the config's values as their defaults.
pub fn apply(program: Command) -> Result<Command, Failure> {
    let Some(path) = std::env::var_os(VARIABLE).filter(|it| !it.is_empty()) else {
        return Ok(program);
    };
    let path = Path::new(&path);
    let Config { genesis, key, journal, epochs, trust } = CONFIG.load(path, Ok)?;
    let files = [("genesis", genesis), ("key", key), ("journal", journal), ("epochs", epochs)];
    let files = files.map(|(flag, file)| Some((flag, path.with_file_name("").join(file?))));
    let values = files.into_iter().flatten().chain(trust.map(|digest| ("trust", digest.into())));
    // Clap keeps its defaults for as long as the program runs.
    let values = values.map(|(flag, value)| (flag, &*Box::leak(value.into_boxed_path())));
    Ok(with_defaults(program, "", &Vec::from_iter(values)))
}

fn with_defaults(command: Command, words: &str, values: &[(&str, &'static Path)]) -> Command {
    if NOT_FOR_CLIENTS.contains(&words.trim()) {
        return command;
    }
    // This one copies a secret out, and the config's key may be the one that pays.
    let applies = |flag| (words.trim(), flag) != ("client-certificate", "key");
    let command = command.mut_args(|arg| {
        match values.iter().find(|it| arg.get_long() == Some(it.0) && applies(it.0)) {
            Some((_, value)) => arg.required(false).default_value(value.as_os_str()),
            None => arg,
        }
    });
    command.mut_subcommands(|inner| {
        let words = format!("{words} {}", inner.get_name());
        with_defaults(inner, &words, values)
    })
}
