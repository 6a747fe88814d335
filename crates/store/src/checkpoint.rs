//! Checkpoints: the state at one certified height, as a file of pieces.
//!
//! A checkpoint takes its name only when it is whole and synced, so a crash leaves all or nothing.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::wire::TRUSTED;
use tidewater_types::{Height, HeightRecord, Round, Wire, wire_struct};

use crate::CheckpointWrite;
use crate::blocks::{BlockReader, BlockWriter, Span};
use crate::catalogue::Shared;
use crate::name::Name;
use crate::{Disk, Retention};

/// The older one stays so that a peer who is downloading it is not cut off. More stay only if
/// they come so close together that neither of the two is ripe.
pub(crate) const KEPT: usize = 2;
const WRITE_BYTES: usize = 256 << 10;
/// The log's syncs may have to wait for whatever else is unsynced, so that is kept small.
const SYNC_BYTES: u64 = 4 << 20;

struct Footer {
    collected: Round,
    /// The height's record and the manifest.
    head: Span,
    /// In order of index.
    pieces: Vec<(u32, Span)>,
}
wire_struct!(Footer { collected, head, pieces[TRUSTED] });

/// A finished checkpoint.
pub(crate) struct Checkpoint {
    pub height: Height,
    pub file: BlockReader,
    footer: Footer,
}

impl Checkpoint {
    /// Opens a checkpoint, unless its footer is damaged.
    pub(crate) fn open(disk: &dyn Disk, height: Height) -> io::Result<Option<Self>> {
        let file = BlockReader::open(disk, Name::Checkpoint(height))?;
        let Some(footer) = file.footer() else { return file.confirm_damage().map(|()| None) };
        Ok(Some(Self { height, file, footer }))
    }

    /// Vertices at or below this round are not needed to go on from it.
    pub(crate) fn collected(&self) -> Round {
        self.footer.collected
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        self.file.file_bytes()
    }

    /// Its height's record, and its manifest.
    pub(crate) fn head(&self) -> Option<(Arc<HeightRecord>, Bytes)> {
        self.file.decode(self.footer.head)
    }

    pub(crate) fn piece(&self, index: u32) -> Option<Bytes> {
        let at = self.footer.pieces.binary_search_by_key(&index, |piece| piece.0).ok()?;
        self.file.read(self.footer.pieces[at].1)
    }
}

/// Writes checkpoints. It shares no file with the log, and belongs on a thread of its own.
pub struct CheckpointWriter {
    shared: Arc<Shared>,
    retention: Retention,
    draft: Option<PartialCheckpoint>,
}

struct PartialCheckpoint {
    height: Height,
    file: BlockWriter,
    footer: Footer,
}

impl CheckpointWriter {
    pub(crate) fn new(shared: Arc<Shared>, retention: Retention) -> Self {
        Self { shared, retention, draft: None }
    }

    /// Takes one step, blocking while the disk does. An error must stop the validator.
    pub fn write(&mut self, step: CheckpointWrite) -> io::Result<()> {
        match step {
            CheckpointWrite::Begin { record, collected, manifest } => {
                let collected = self.shared.tag_collected(&record, collected);
                self.begin(record, collected, manifest)
            }
            CheckpointWrite::Piece { index, bytes } => {
                self.draft.as_mut().map_or(Ok(()), |draft| draft.add(index, &bytes))
            }
            CheckpointWrite::Finish(height) => {
                let draft = self.draft.take_if(|draft| draft.height == height);
                draft.map_or(Ok(()), |draft| self.finish(draft))
            }
        }
    }

    fn begin(
        &mut self,
        record: Arc<HeightRecord>,
        collected: Round,
        manifest: Bytes,
    ) -> io::Result<()> {
        let disk = &*self.shared.disk;
        if let Some(abandoned) = self.draft.take() {
            disk.remove(&Name::Checkpoint(abandoned.height).unfinished())?;
        }
        // A folder that is over its size has no room for a third copy of the state.
        if self.shared.catalogue.lock().exceeds(self.retention.room()) {
            self.retire_all_but(KEPT - 1)?;
        }
        let height = record.height();
        let mut file = BlockWriter::create(disk, Name::Checkpoint(height))?;
        let head = file.push(|out| (record, manifest).put(out));
        let footer = Footer { collected, head, pieces: Vec::new() };
        self.draft = Some(PartialCheckpoint { height, file, footer });
        Ok(())
    }

    fn finish(
        &self,
        PartialCheckpoint { height, mut file, mut footer }: PartialCheckpoint,
    ) -> io::Result<()> {
        let disk = &*self.shared.disk;
        footer.pieces.sort_by_key(|piece| piece.0);
        file.finish(disk, &footer)?;
        let file = BlockReader::open(disk, Name::Checkpoint(height))?;

        {
            let checkpoints = &mut self.shared.catalogue.lock().checkpoints;
            checkpoints.retain(|checkpoint| checkpoint.height != height);
            checkpoints.push(Arc::new(Checkpoint { height, file, footer }));
            checkpoints.sort_by_key(|checkpoint| checkpoint.height);
        }
        self.retire_all_but(KEPT)
    }

    /// Removes the oldest checkpoints, as long as a ripe one stays.
    fn retire_all_but(&self, kept: usize) -> io::Result<()> {
        let superseded: Vec<_> = {
            let mut catalogue = self.shared.catalogue.lock();
            let retire = || {
                let is_spare = catalogue.checkpoints.len() > kept && catalogue.stays_ripe(1);
                is_spare.then(|| catalogue.retire_oldest_checkpoint())
            };
            std::iter::from_fn(retire).collect()
        };
        self.shared.remove(&superseded)
    }
}

impl PartialCheckpoint {
    fn add(&mut self, index: u32, bytes: &[u8]) -> io::Result<()> {
        let span = self.file.push(|out| out.extend_from_slice(bytes));
        self.footer.pieces.push((index, span));
        if self.file.pending.len() >= WRITE_BYTES {
            self.file.write()?;
        }
        if self.file.unsynced_bytes() >= SYNC_BYTES {
            self.file.sync()?;
        }
        Ok(())
    }
}
