//! The settings that an earlier release had, and this one has not.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use toml::{Table, Value};

use crate::config::CONFIG;
use crate::file::{create_draft, inherit_access, locate};
use crate::{FileError, NodeConfig, publish};

/// Their dotted keys. `tidewater migrate apply` comments them out.
const RETIRED: &[&str] = &[
    "trust_forgotten_peers",
    "wait_for_height",
    "given_up_before_ms",
    "timers.clock_slack_ms",
    "timers.clock_trial_ms",
];

/// A config file that may be an earlier release's.
pub struct OldConfig {
    /// What it says, but for any retired settings.
    pub config: NodeConfig,
    /// The retired settings that it has.
    pub retired: Vec<&'static str>,
    path: PathBuf,
    /// Its text with those commented out.
    text: String,
}

impl OldConfig {
    /// Reads it as [`NodeConfig::load`] would, but for the retired settings.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::load_without(path, RETIRED)
    }

    fn load_without(path: &Path, keys: &[&'static str]) -> Result<Self, FileError> {
        let (mut text, mut retired) = (CONFIG.read(path)?, Vec::new());
        if text.trim_start_matches('\u{feff}').trim().is_empty() {
            let problem = "it is empty, as when a template has failed, and the defaults would prune \
                           an archive. If you do want them all, write `archive = false`";
            return Err(CONFIG.error(path, problem));
        }
        for &key in keys {
            let Some((rest, offset)) = without(&text, key).zip(locate(&text, key)) else {
                continue;
            };
            let first_line = if text.starts_with('\u{feff}') { '\u{feff}'.len_utf8() } else { 0 };
            let line = text[..offset].rfind('\n').map_or(first_line, |end| end + 1);
            text.insert_str(line, "# No longer a setting: ");
            if text.parse().ok() != Some(rest) {
                return Err(
                    CONFIG.error(path, format!("`{key}` is no longer a setting; remove it"))
                );
            }
            retired.push(key);
        }
        Ok(Self { config: NodeConfig::parse(path, &text)?, retired, path: path.into(), text })
    }

    /// Where it was read from.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Replaces the file in one step, if it has retired settings. Every other byte stays.
    pub fn comment_out(&self) -> Result<(), FileError> {
        self.replace_with(&self.text)
    }

    /// Fails if that would. It replaces the file by a copy, since nothing else shows that it can.
    pub fn try_commenting_out(&self) -> Result<(), FileError> {
        self.replace_with(&CONFIG.read(&self.path)?)
    }

    fn replace_with(&self, text: &str) -> Result<(), FileError> {
        let write = || {
            let path = self.path.canonicalize()?;
            let draft = path.with_added_extension("draft");
            let mut file = create_draft(&draft, 0o600)?;
            inherit_access(&file, &path)?;
            file.write_all(text.as_bytes())?;
            publish(&draft, &path).inspect_err(|_| _ = fs::remove_file(&draft))
        };
        if self.retired.is_empty() {
            return Ok(());
        }
        write().map_err(|error| {
            let keys = self.retired.join("`, `");
            CONFIG.error(&self.path, format!("{error}; remove `{keys}` from it, and try again"))
        })
    }
}

/// All that `text` says but for `key`, if it has that.
fn without(text: &str, key: &str) -> Option<Table> {
    let mut root: Table = text.parse().ok()?;
    match key.split_once('.') {
        Some((table, key)) => root.get_mut(table).and_then(Value::as_table_mut)?.remove(key)?,
        None => root.remove(key)?,
    };
    Some(root)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn upgraded(text: &str) -> Result<String, FileError> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("config.toml");
        std::fs::write(&path, text).unwrap();
        OldConfig::load_without(&path, &["old", "timers.old_ms"])?.comment_out()?;
        NodeConfig::load(&path)?;
        Ok(std::fs::read_to_string(path).unwrap())
    }

    #[test]
    fn retired_settings_are_commented_out_and_every_other_byte_stays() {
        let text = "\u{feff}old = true # why\r\narchive = true\r\n[timers]\r\n  old_ms = 5\r\n";
        let after = upgraded(text).unwrap();
        assert_eq!(after.matches("# No longer a setting: ").count(), 2);
        assert_eq!(after.replace("# No longer a setting: ", ""), text);
    }

    #[test]
    fn a_setting_that_shares_its_line_with_a_retired_one_is_not_lost() {
        let refusal = upgraded("timers = { old_ms = 5, redial_ms = 700 }").unwrap_err();
        assert!(refusal.to_string().contains("`timers.old_ms` is no longer"), "{refusal}");
    }
}
