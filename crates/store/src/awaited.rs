//! The certificate of a height that the operators' override waits for.
//!
//! It is apart from the log, which drops what is of old rounds. The file is replaced whole, and its signatures show any damage.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::{CertifiedHeader, Wire};

use crate::Disk;
use crate::name::UNFINISHED;

const AWAITED: &str = "awaited";
/// More than any certificate takes.
const MAX_BYTES: u64 = 1 << 20;

pub(crate) fn write(disk: &dyn Disk, certified: &CertifiedHeader) -> io::Result<()> {
    let unfinished = format!("{AWAITED}{UNFINISHED}");
    disk.create(&unfinished)?;
    let file = disk.open(&unfinished)?;
    file.write_at(0, &certified.encode())?;
    file.sync()?;
    disk.rename(&unfinished, AWAITED)?;
    disk.sync()
}

pub(crate) fn read(disk: &dyn Disk) -> io::Result<Option<Arc<CertifiedHeader>>> {
    let file = match disk.open(AWAITED) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let mut bytes = vec![0; file.size()?.min(MAX_BYTES) as usize];
    file.read_at(0, &mut bytes).map_err(|error| {
        let advice = "if only that sector is bad, remove the file";
        io::Error::other(format!("`{AWAITED}` cannot be read: {error}; {advice}"))
    })?;
    Ok(CertifiedHeader::decode(&Bytes::from(bytes)).ok().map(Arc::new))
}
