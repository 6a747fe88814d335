//! The hand-overs, each in a small file of its own, which no pruning touches. Without them a validator
//! could check no height of a later epoch, and could not lead a client there from the genesis.

use std::io;
use std::sync::Arc;

use tidewater_types::{Chain, Epochs, HandOver};

use crate::Disk;
use crate::blocks::{BlockReader, BlockWriter};
use crate::name::Name;
use crate::recovery::discard;

/// Returns once the hand-over would survive a loss of power.
pub(crate) fn write(disk: &dyn Disk, hand_over: &HandOver) -> io::Result<()> {
    BlockWriter::create(disk, Name::HandOver(hand_over.header().epoch))?.finish(disk, hand_over)
}

/// Verifies them from the genesis on, up to the first that is missing or damaged. Peers supply the rest.
pub(crate) fn read(disk: &dyn Disk, first: Arc<Chain>) -> io::Result<Epochs> {
    let (mut epochs, names) = (Epochs::new(first), disk.list()?);
    while let name = Name::HandOver(epochs.epoch())
        && names.contains(&name.to_string())
    {
        let hand_over = BlockReader::open(disk, name)?.footer();
        if hand_over.is_none_or(|hand_over| epochs.push(hand_over) != Ok(true)) {
            discard(disk, name)?;
            break;
        }
    }
    Ok(epochs)
}
