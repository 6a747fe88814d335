//! A data folder as a fuzzer's input: one part for each block, less its padding and its checksum.
//!
//! Checksums are filled in here, or no changed byte would ever reach the decoders behind them.

use bytes::Bytes;
use tidewater_store::{Disk, SimulatedDisk};
use tidewater_types::Versions;

use crate::world::WORLD;

const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 12;
/// Set in a part's tag to leave its checksum wrong. The low bits choose its file.
const DAMAGED: u8 = 0x80;

/// The name of a file in a data folder.
pub fn name(stem: &str) -> String {
    let (data_folder, protocol) = (Versions::OURS.data_folder, Versions::PROTOCOL_IN_NAMES);
    format!("{stem}.f{data_folder}.p{protocol}")
}

fn names() -> [String; 6] {
    [
        "log-000000000001".into(),
        "index-000000000001".into(),
        "log-000000000002".into(),
        "index-000000000002".into(),
        "log-000000000003".into(),
        format!("checkpoint-{:012}", WORLD.last().height().0),
    ]
    .map(|stem: String| name(&stem))
}

/// The folder that an input stands for.
pub fn from_input(input: &[u8]) -> SimulatedDisk {
    const MAX_BLOCKS: usize = 24;
    let (disk, names) = (SimulatedDisk::default(), names());
    for (tag, block) in crate::parts(input).into_iter().take(MAX_BLOCKS) {
        let name = &names[usize::from(tag & !DAMAGED) % names.len()];
        let file = disk.open(name).or_else(|_| disk.create(name)).unwrap();
        let size = file.size().unwrap();
        let mut page = [&[0; CHECKSUM_BYTES], &block[..]].concat();
        page.resize(PAGE_BYTES, 0);
        if tag & DAMAGED == 0 {
            // A checksum covers the name that the first release gave the file.
            let name = format!("{}.f4.p9", name.split('.').next().unwrap());
            let initial = crc32fast::hash(name.as_bytes()) ^ (size / PAGE_BYTES as u64) as u32;
            let mut checksum = crc32fast::Hasher::new_with_initial(initial);
            checksum.update(&page[CHECKSUM_BYTES..]);
            page[..CHECKSUM_BYTES].copy_from_slice(&checksum.finalize().to_le_bytes());
        }
        file.write_at(size, &page).unwrap();
    }
    disk
}

/// The input that stands for a folder.
pub fn to_input(disk: &SimulatedDisk) -> Bytes {
    let mut parts = Vec::new();
    for (tag, name) in (0..).zip(names()) {
        let Ok(file) = disk.open(&name) else { continue };
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        for page in bytes.chunks(PAGE_BYTES) {
            let used = usize::from(u16::from_le_bytes([page[8], page[9]]));
            parts.push((tag, Bytes::copy_from_slice(&page[CHECKSUM_BYTES..HEADER_BYTES + used])));
        }
    }
    crate::join(parts)
}

/// How validator 0 opens its folder.
pub fn options() -> tidewater_store::Options {
    tidewater_store::Options {
        chain: WORLD.chain.clone(),
        validator: Default::default(),
        key: crate::world::key(0).public(),
        retention: tidewater_store::Retention::Bytes(100 << 10),
        ripe_after: 0,
        threads: 1,
    }
}
