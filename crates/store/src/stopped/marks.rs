//! The two small files that a hand-over keeps in a folder: the seal and the token.
//!
//! The **seal** is there from a validator's signature on a plan until its folder is converted. Its
//! name ends in this format's version, so the first release refuses the folder too.
//!
//! The **token** shows that no validator has started on the folder since it was drawn. It covers
//! its own file's time of birth, so a backup that is restored later has another.

use std::path::Path;
use std::{fs, io};

use tidewater_types::{DecodeError, Digest, Domain, Epoch, Height, Reader, Wire, wire_struct};

use crate::name::ending;
use crate::{Disk, File, side_file};

const TOKEN_FILE: &str = "token";
const TOKEN: Domain = Domain::new("tidewater/folder-token");

#[derive(Clone, Debug)]
pub(super) struct Seal {
    /// The epoch that the plan begins.
    pub epoch: Epoch,
    /// The plan that was signed last.
    pub plan: Digest,
    pub converting: Option<Converting>,
    /// Every plan that was signed, if a council picks among them. Otherwise this is empty, takes no
    /// bytes, and `plan` is the only one that may be signed.
    pub candidates: Vec<Digest>,
}

impl Wire for Seal {
    fn put(&self, out: &mut Vec<u8>) {
        (self.epoch, (self.plan, self.converting)).put(out);
        self.candidates.iter().for_each(|plan| plan.put(out));
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (epoch, (plan, converting)) = reader.take()?;
        let candidates = std::iter::from_fn(|| (!reader.is_empty()).then(|| reader.take()));
        Ok(Self { epoch, plan, converting, candidates: candidates.collect::<Result<_, _>>()? })
    }
}

/// What a conversion decides before it changes the files from which it decided.
#[derive(Clone, Copy, Debug)]
pub(super) struct Converting {
    /// The last of the folder's own heights that stays.
    pub keeps: Height,
    /// While the folder has this token, it is known never to have signed in the new epoch.
    pub unsigned_with: Option<Digest>,
}
wire_struct!(Converting { keeps, unsigned_with });

pub(crate) fn seal_name() -> String {
    format!("sealed{}", ending())
}

/// Whether the folder has a seal that leaves its validator no other plan to sign. One that only
/// awaits a council's pick may yet sign a plan that keeps more.
pub(crate) fn is_bound(disk: &dyn Disk, epoch: Epoch) -> io::Result<bool> {
    Ok(Seal::read(disk)?.is_some_and(|it| it.candidates.is_empty() || it.epoch != epoch + 1))
}

impl Seal {
    pub(super) fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let seal = side_file::read(disk, &seal_name())?;
        if seal.is_none() && disk.list()?.contains(&seal_name()) {
            return Err(io::Error::other(format!("`{}` is damaged", seal_name())));
        }
        Ok(seal)
    }

    pub(super) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        side_file::write(disk, &seal_name(), self)
    }
}

pub(super) fn new_token(disk: &dyn Disk, random: [u8; 32]) -> io::Result<Digest> {
    discard_token(disk)?;
    side_file::write(disk, TOKEN_FILE, &Digest(random))?;
    token(disk)?.ok_or_else(|| io::Error::other("the token could not be read back"))
}

pub(super) fn token(disk: &dyn Disk) -> io::Result<Option<Digest>> {
    let Some(random) = side_file::read::<Digest>(disk, TOKEN_FILE)? else { return Ok(None) };
    token_of(random, &*disk.open(TOKEN_FILE)?).map(Some)
}

/// The token of the data folder at `path`, if it has one that this user can read. It takes no lock.
pub fn token_in(path: &Path) -> Option<Digest> {
    // Opening a pipe would wait for a writer.
    let path = Some(path.join(TOKEN_FILE)).filter(|it| it.is_file())?;
    let (file, mut random) = (fs::File::open(path).ok()?, Digest::default());
    File::read_at(&file, 0, &mut random.0).ok()?;
    token_of(random, &file).ok()
}

fn token_of(random: Digest, file: &dyn File) -> io::Result<Digest> {
    Ok(TOKEN.hash_value(&(random, file.born()?)))
}

/// Empties the file before it removes the name, since a backup of hard links shares the file.
pub(crate) fn discard_token(disk: &dyn Disk) -> io::Result<()> {
    if !disk.list()?.iter().any(|name| name == TOKEN_FILE) {
        return Ok(());
    }
    let file = disk.open(TOKEN_FILE)?;
    file.truncate(0)?;
    file.sync()?;
    disk.remove(TOKEN_FILE)
}
