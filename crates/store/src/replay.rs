//! Rebuilding the ledger at start: the newest good checkpoint, and then the log.
//!
//! Damage is never fatal here. It only makes the result older, and peers supply the rest.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use tidewater_ledger::{Restore, State};
use tidewater_types::state::CouncilState;
use tidewater_types::{
    Chain, Halt, Height, HeightRecord, Round, UnpackedAllowance, UsedNonces, VenueId,
};

use crate::blocks::BlockReader;
use crate::checkpoint::Checkpoint;
use crate::helpers::{NewThreads, read_ahead};
use crate::index::{Index, Key};
use crate::name::Name;
use crate::reader::read_height;
use crate::recovery::discard;
use crate::{Options, StoreError, StoreReader};

/// Reading a height takes up to twice as long as redoing it.
const MOST_READERS: usize = 3;
/// Enough for the heights that those read ahead, at 400,000 transactions a second.
const DECODED_AHEAD_BYTES: usize = 32 << 20;

/// Whatever executes the logged heights at a start.
pub trait Replay {
    /// A running validator logs at most so many heights beyond those whose results it has checked.
    const MOST_UNCHECKED: u64;

    /// Starts from `state`, which is of the checkpoint at `record`, or of the genesis if there is none.
    fn start(options: &Options, state: State, record: Option<&HeightRecord>) -> Self;

    /// Executes the next height, and checks its results.
    fn replay(&mut self, record: &HeightRecord) -> Result<(), Halt>;

    /// Executes the next height, whose results this validator has checked before.
    fn redo(&mut self, record: &HeightRecord) -> Result<(), Halt>;

    /// Checks the state against the last header.
    fn settle(&mut self) -> Result<(), Halt>;

    /// Every venue's used nonces, as the state stands.
    fn used_nonces(&self) -> BTreeMap<VenueId, UsedNonces>;

    /// What the council has decided, as the state stands.
    fn council(&self) -> Option<Arc<CouncilState>> {
        None
    }
}

/// A height that the state stands at, and its collection round. `None` is the genesis.
pub(crate) type Reached = Option<(Arc<HeightRecord>, Round)>;

/// Executes logged heights for as long as they follow one another, but not past `last`. Those up
/// to `checked` are only [redone](Replay::redo).
pub(crate) fn replay<X: Replay>(
    reader: &StoreReader,
    (state, mut reached): (State, Reached),
    (checked, last): (Height, Height),
    options: &Options,
) -> Result<(X, Reached), StoreError> {
    let header = reached.as_ref().map(|(record, _)| *record.header());
    let mut execution = X::start(options, state, reached.as_ref().map(|(record, _)| &**record));
    let first = header.map_or(Height(1), |header| header.height + 1);
    let (allowance, mut rebuilt) = (UnpackedAllowance::new(DECODED_AHEAD_BYTES), None);
    let read = |height| reader.logged_keeping(Height(height), Some(&allowance));
    // Says whether the log has the height.
    let mut execute = |height, read: Option<_>| -> Result<bool, StoreError> {
        let found = if read.is_some() { read } else { search(reader, height, &mut rebuilt)? };
        let Some((record, collected)) = found else { return Ok(false) };
        if height <= checked { execution.redo(&record) } else { execution.replay(&record) }?;
        reached = Some((Arc::new(record), collected));
        Ok(true)
    };
    // This thread often waits for them, so on two cores it pays to have two.
    let helpers = (2 * reader.0.disk.helpers()).min(MOST_READERS);
    let ended = read_ahead(helpers, first.0..=last.0, read, |height, read| {
        match execute(Height(height), read) {
            Ok(true) => ControlFlow::Continue(()),
            end => ControlFlow::Break(end),
        }
    });
    ended.break_value().transpose()?;
    execution.settle()?;
    Ok((execution, reached))
}

/// The last height from `first` on whose results this validator has certainly checked.
///
/// It may have logged a peer's height that its own execution then contradicted, and must halt for
/// that at every start. So the last heights do not count. Nor do those that an operator has
/// restored: only a running validator's segments have rounds.
pub(crate) fn last_checked<X: Replay>(reader: &StoreReader, first: Height) -> Height {
    let catalogue = reader.0.catalogue.lock();
    let run = catalogue.held_runs().into_iter().find(|run| run.contains(first.0));
    let own = catalogue.sealed.iter().filter(|segment| segment.highest_round > Round(0));
    let ends = own.map(|segment| segment.highest_height());
    let last = ends.filter(|end| run.is_some_and(|run| run.contains(end.0))).max();
    Height(last.unwrap_or_default().0.saturating_sub(X::MOST_UNCHECKED))
}

/// A height that could not be read by its index. That is not the end of the log: perhaps no peer
/// holds what follows. `rebuilt` keeps the index of the last segment that was searched.
fn search(
    reader: &StoreReader,
    height: Height,
    rebuilt: &mut Option<(u64, Index)>,
) -> io::Result<Option<(HeightRecord, Round)>> {
    let mut found = None;
    let mut segments = reader.candidates(Key::Height(height)).into_iter();
    while found.is_none()
        && let Some(number) = segments.next().map(|segment| segment.number)
    {
        let segment = BlockReader::open(&*reader.0.disk, Name::Segment(number))?;
        rebuilt.take_if(|(of, _)| *of != number);
        let (_, index) = rebuilt.get_or_insert_with(|| (number, Index::rebuild(&segment)));
        found = index.span(height).and_then(|span| read_height(&segment, span));
        segment.confirm_damage()?;
    }
    Ok(found)
}

pub(crate) fn restore_newest(
    reader: &StoreReader,
    chain: &Chain,
) -> io::Result<Option<(State, Reached)>> {
    for checkpoint in reader.checkpoints().iter().rev() {
        if let Some((state, record)) = restore(reader, checkpoint, chain) {
            return Ok(Some((state, Some((record, checkpoint.collected())))));
        }
        checkpoint.file.confirm_damage()?;
        // It must not stay, or the log that it seems to replace could be pruned.
        reader.0.catalogue.lock().checkpoints.pop();
        discard(&*reader.0.disk, Name::Checkpoint(checkpoint.height))?;
    }
    Ok(None)
}

pub(crate) fn restore(
    reader: &StoreReader,
    checkpoint: &Checkpoint,
    chain: &Chain,
) -> Option<(State, Arc<HeightRecord>)> {
    let (record, manifest) = checkpoint.head()?;
    record.verify_unanchored(chain).ok()?;
    let restore = Restore::of_checkpoint(chain, record.header(), &manifest).ok()?;
    let (width, piece) = (1 + reader.0.disk.helpers(), |index| checkpoint.piece(index));
    Some((restore.read_all(&mut NewThreads, width, piece).ok()?, record))
}
