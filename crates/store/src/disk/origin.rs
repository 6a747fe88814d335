//! Asks Linux whether a file was made where it now is.
//!
//! A copy has a new time of birth, but a snapshot keeps the old one. Btrfs says which files came
//! with a snapshot, and other file systems give a clone an identity of its own.
//!
//! Invariant: no answer depends on a device's number or on a mount, which a reboot may change.
//!
//! It needs `unsafe` for three read-only `ioctl`s, which no dependency wraps and any user may call.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;

use rustix::fs::{fstatfs, fstatvfs};
use rustix::ioctl::{Getter, Opcode, Updater, ioctl, opcode};

const BTRFS: u32 = 0x9123_683e;
const EXT4: u32 = 0xef53;
const XFS: u32 = 0x5846_5342;
const ZFS: u32 = 0x2fc1_2fc1;

/// `btrfs_ioctl_get_subvol_info_args` of `linux/btrfs.h`.
#[repr(C)]
struct Subvolume {
    _id_name_and_place: [u64; 35],
    /// The transaction that last changed it.
    generation: u64,
    _flags_and_uuid: [u64; 3],
    /// Zero, unless it is a snapshot.
    parent_uuid: [u8; 16],
    _received_uuid_and_ctransid: [u64; 3],
    /// The transaction that made it.
    otransid: u64,
    _transids_and_ctime: [u64; 4],
    otime_s: u64,
    otime_ns: u32,
    _rest: [u64; 12],
}

const _: () = assert!(size_of::<Subvolume>() == 504);

fn kind(file: &File) -> io::Result<u32> {
    Ok(fstatfs(file)?.f_type as u32)
}

pub(super) fn is_on_btrfs(file: &File) -> io::Result<bool> {
    Ok(kind(file)? == BTRFS)
}

/// When the Btrfs snapshot was taken with which `file` came, in nanoseconds, if it came with one.
///
/// It compares transactions, so it needs no clock, and nothing that an earlier start has noted.
pub(super) fn snapshot_time(file: &File) -> io::Result<Option<u64>> {
    if !is_on_btrfs(file)? {
        return Ok(None);
    }
    // A sandbox may refuse the call, and that must not make every validator forget at once.
    let Some(snapshot) = subvolume(file).filter(|it| it.parent_uuid != [0; 16]) else {
        return Ok(None);
    };
    let came_with_it = |low_bits| widen(low_bits, snapshot.generation) <= snapshot.otransid;
    let taken = snapshot.otime_s.saturating_mul(1_000_000_000);
    Ok(generation(file)
        .is_some_and(came_with_it)
        .then(|| taken.saturating_add(snapshot.otime_ns.into())))
}

/// The latest transaction with these low 32 bits. The one that is running is just past `committed`.
fn widen(low_bits: u32, committed: u64) -> u64 {
    let bound = committed.saturating_add(1 << 30);
    bound.saturating_sub((bound as u32).wrapping_sub(low_bits).into())
}

/// What tells the file system of `file` from a clone that was given its own identity.
pub(super) fn file_system(file: &File) -> io::Result<Option<u64>> {
    Ok(match kind(file)? {
        // The `fsid` of XFS is its device's number.
        EXT4 | XFS => uuid(file).map(|uuid| (uuid >> 64) as u64 ^ uuid as u64),
        ZFS => Some(fstatvfs(file)?.f_fsid),
        // Btrfs draws a new UUID at each mount of a cloned disk beside its twin.
        _ => None,
    })
}

fn subvolume(file: &File) -> Option<Subvolume> {
    const GET_SUBVOL_INFO: Opcode = opcode::read::<Subvolume>(0x94, 60);
    // SAFETY: the opcode has the structure's size, Btrfs fills all of it, and any bytes are valid.
    unsafe { ioctl(file, Getter::<GET_SUBVOL_INFO, Subvolume>::new()) }.ok()
}

/// The low bits of the Btrfs transaction that made `file`.
fn generation(file: &File) -> Option<u32> {
    const GETVERSION: Opcode = opcode::read::<std::ffi::c_long>(b'v', 1);
    let mut written = [0; 2];
    // SAFETY: the opcode names a `long`, for which there is room. Linux writes only an `int`.
    unsafe { ioctl(file, Updater::<GETVERSION, [u32; 2]>::new(&mut written)) }.ok()?;
    Some(written[0])
}

/// Linux gives it from version 6.9.
fn uuid(file: &File) -> Option<u128> {
    const GETFSUUID: Opcode = opcode::read::<[u8; 17]>(0x15, 0);
    // SAFETY: Linux fills all of `fsuuid2`, which is a length and 16 bytes.
    let [_, uuid @ ..] = unsafe { ioctl(file, Getter::<GETFSUUID, [u8; 17]>::new()) }.ok()?;
    Some(u128::from_le_bytes(uuid))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_files_transaction_is_found_after_the_count_has_passed_32_bits() {
        for committed in [7, (1 << 32) - 1, (5 << 32) + 3] {
            for made in [committed - 6, committed, committed + 2] {
                assert_eq!(widen(made as u32, committed), made);
            }
        }
    }
}
