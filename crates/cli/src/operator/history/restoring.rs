//! Adding exported history to a stopped validator's folder.
//!
//! Invariant: nothing is added unless all of it is shown to be of the chain's history.

use std::fmt;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use tidewater_store::{Disk, Import};
use tidewater_types::{Chain, Header, Height, PublicKey, ValidatorId};

use super::peers::Peers;
use crate::history_folder::{EPOCHS, Reader};
use crate::output::Failure;
use crate::progress;

/// The validator that takes the heights.
pub struct Target<'a> {
    pub config: &'a Path,
    pub chain: Arc<Chain>,
    pub disk: Arc<dyn Disk>,
    pub id: ValidatorId,
    pub key: PublicKey,
    /// Whom to ask which history the chain runs. For a restart they are all stopped.
    pub peers: Option<Peers>,
}

/// Which heights it takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Span {
    /// All, if they join those that it holds.
    Whole,
    /// All, even if they do not.
    AcrossGap,
    /// Those that lead on from its newest state, for a restart. The operator vouches for those up
    /// to the height, if nothing else shows them to be the chain's.
    Onward(Option<Height>),
}

#[derive(Serialize)]
pub struct Restored {
    /// The last height in the files.
    height: Height,
    added: u64,
    /// How many other validators showed the files' last header.
    confirmed_by: usize,
}

impl Target<'_> {
    pub fn restore(self, folder: &Path, span: Span) -> Result<Restored, Failure> {
        let Self { config, chain, disk, id, key, peers } = self;
        if chain.is_protocol_9() {
            let message = "this validator knows only protocol 9, and nothing was added. If the \
                           chain has been migrated, run `tidewater migrate apply` first. If not, \
                           restore with the earlier program";
            return Err(Failure::new("migration_needed", message));
        }
        // It is opened first, so that it has no file which a running export adds after the check.
        let mut reader = Reader::open(folder, chain.clone(), None)?;
        let mut ahead = Reader::open(folder, chain.clone(), None)?;
        if chain.latest().epoch() != chain.epoch() {
            let message = format!(
                "the history has a hand-over that this validator has not applied, and nothing was \
                 added; run `tidewater migrate apply {} --config {}` first",
                folder.join(EPOCHS).display(),
                config.display(),
            );
            return Err(Failure::new("epoch_ended", message));
        }
        let mut import = Import::open(disk, chain.clone(), id, &key)?;
        let (is_onward, vouched) = match span {
            Span::Onward(vouched) => (true, vouched),
            Span::Whole | Span::AcrossGap => (false, None),
        };
        // A folder that begins with views is of no use, and says so here.
        let may_end_in_views = is_onward
            && !matches!(
                Reader::open(folder, chain.clone(), None)?.next(),
                Err(Failure { code: "not_permitted", .. })
            );
        if let Some(state) = import.checkpoint().filter(|_| is_onward) {
            if reader.last() <= state {
                return Ok(Restored { height: reader.last(), added: 0, confirmed_by: 0 });
            }
            reader.skip_to(state);
            ahead.skip_to(state);
        }
        let check = |ahead| {
            progress::during("Checking the history", || refuse_another_history(ahead, &import))
        };
        let (mut checked, mut damage) = check(ahead)?;
        // A restart needs of the files only what the folder lacks.
        if is_onward && matches!(damage, Some(Failure { code: "bad_history" | "not_held", .. })) {
            let mut lacked = reader.next_height();
            while import.holds(lacked) {
                lacked = lacked + 1;
            }
            let flawed = checked.map_or(reader.next_height(), |it| it.height + 1);
            if flawed < lacked {
                if reader.last() < lacked {
                    return Ok(Restored { height: reader.last(), added: 0, confirmed_by: 0 });
                }
                reader.skip_to(lacked);
                (checked, damage) = check(Reader::open(folder, chain.clone(), Some(lacked))?)?;
            }
        }
        let first = reader.next_height();
        let mut last = checked.map_or(first - 1, |it| it.height);
        if damage.take_if(|it| may_end_in_views && it.code == "not_permitted").is_some() {
            _ = writeln!(
                io::stderr(),
                "warning: above height {last} the history has only one venue's views, from which a \
                 restart can keep nothing"
            );
        }
        let Some(checked) = checked else {
            return damage.map_or(Ok(Restored { height: last, added: 0, confirmed_by: 0 }), Err);
        };
        match (import.base_needed_after(&checked), vouched) {
            (None, _) => {}
            (Some(_), Some(vouched)) => last = last.min(vouched),
            (Some(base), None) => {
                let mut message = format!(
                    "heights {first} to {last} may be of a history that a hand-over gave up, or \
                     that retired keys have forged, and nothing was added; restore them with all \
                     those up to their epoch's end, height {base}"
                );
                if is_onward {
                    message += &format!(
                        ". If you know this export to be the chain's, vouch for it with `--height \
                         {last}`, here and to `draft`"
                    );
                }
                return Err(damage.unwrap_or(Failure::new("history_gap", message)));
            }
        }
        if is_onward && import.is_empty() && first > Height(1) {
            let message = format!(
                "the history begins at height {first}, and this folder has no state to lead there; \
                 give it to the report of one that has height {}",
                first - 1
            );
            return Err(Failure::new("history_gap", message));
        }
        if span != Span::AcrossGap && !import.is_joined_by(first..=last) {
            let message = format!(
                "heights {first} to {last} do not join those in the data folder, so they may be of \
                 another history, and nothing was added; restore the heights between with them, or \
                 give `history restore` --across-gap if the chain has only ever had one history"
            );
            return Err(damage.unwrap_or(Failure::new("history_gap", message)));
        }
        // Headers that lead to one which the folder holds, or to a base, need nobody's word.
        let needs_a_peer = peers.as_ref().is_some_and(|it| !it.is_vouched_for)
            && chain.committee().size() > 1
            && !(import.holds(last) || import.holds(last + 1))
            && chain.end_of(checked.epoch()) != Some(checked);
        let confirm = |peers: Peers| peers.confirm(folder, &chain, first..=last);
        let confirmed_by = peers.map_or(Ok(0), confirm)?;
        if needs_a_peer && confirmed_by == 0 {
            let message = format!(
                "no other validator showed height {last}, so the files may be of a fork's other \
                 side, and nothing was added; repeat this once this validator has a seat and \
                 another that holds that height is running this release, or with --unconfirmed if \
                 you know that they are of the chain's history"
            );
            return Err(damage.unwrap_or(Failure::new("history_gap", message)));
        }
        let (mut added, progress) = (0, progress::heights(first, Some(last)));
        while reader.next_height() <= last
            && let Some(record) = reader.next()?
        {
            added += u64::from(import.add(record)?);
            progress.inc(1);
        }
        import.finish()?;
        damage.map_or(Ok(Restored { height: last, added, confirmed_by }), Err)
    }
}

/// Comes before anything is added, since the height that shows it may be the last. Returns the last
/// header that it checked, and the damage that ended it there, if any.
fn refuse_another_history(
    mut reader: Reader,
    import: &Import,
) -> Result<(Option<Header>, Option<Failure>), Failure> {
    let mut previous = None;
    loop {
        let header = match reader.next() {
            Ok(Some(record)) => *record.header(),
            end => return Ok((previous, end.err())),
        };
        let follows = previous.replace(header).is_none_or(|it| it.digest() == header.previous);
        if !follows || import.contradicts(&header) {
            let other = if follows { "the data folder" } else { "the file before it" };
            let problem = "the chain has two histories, and nothing was added";
            let message = format!("height {} does not fit {other}; {problem}", header.height);
            return Err(Failure::new("forked", message));
        }
    }
}

impl fmt::Display for Restored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Added the {} heights that it lacked, up to height {}.",
            self.added, self.height
        )?;
        if self.confirmed_by == 0 {
            f.write_str("\nNo other validator could show that the chain runs this history.")?;
        }
        Ok(())
    }
}
