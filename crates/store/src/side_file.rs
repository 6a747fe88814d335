//! Values that are kept beside the log, which drops what is of old rounds.
//!
//! Each file holds one value and is replaced whole. Its signatures, or a second copy, show any
//! damage.

use std::io;

use bytes::Bytes;
use tidewater_types::Wire;

use crate::Disk;
use crate::name::UNFINISHED;

/// The highest header that the validator was shown before it had that height, or proof of a fork.
pub(crate) const WITNESS: &str = "witness";
/// The lowest height at which reads are served, since a hand-over dropped empty heights up to it.
pub(crate) const READS_FROM: &str = "reads-from";
/// The last [`crate::Absentees`].
pub(crate) const ABSENTEES: &str = "absentees";
/// More than any two certificates take.
const MAX_BYTES: u64 = 1 << 20;

pub(crate) fn write(disk: &dyn Disk, name: &str, value: &impl Wire) -> io::Result<()> {
    let unfinished = format!("{name}{UNFINISHED}");
    disk.create(&unfinished)?;
    let file = disk.open(&unfinished)?;
    file.write_at(0, &value.encode())?;
    file.sync()?;
    disk.rename(&unfinished, name)?;
    disk.sync()
}

pub(crate) fn read<T: Wire>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let mut bytes = vec![0; file.size()?.min(MAX_BYTES) as usize];
    file.read_at(0, &mut bytes).map_err(|error| {
        let advice = "if only that sector is bad, remove the file";
        io::Error::other(format!("`{name}` cannot be read: {error}; {advice}"))
    })?;
    Ok(T::decode(&Bytes::from(bytes)).ok())
}

/// Writes a value that has no signatures. It is there twice, to show any damage.
pub(crate) fn write_twice(disk: &dyn Disk, name: &str, value: impl Wire + Copy) -> io::Result<()> {
    write(disk, name, &(value, value))
}

/// Reads what [`write_twice`] wrote, or the default if the copies differ.
pub(crate) fn read_twice<T: Wire + Default + Eq>(disk: &dyn Disk, name: &str) -> io::Result<T> {
    let copies = read::<(T, T)>(disk, name)?;
    Ok(copies.filter(|(one, other)| one == other).unwrap_or_default().0)
}
