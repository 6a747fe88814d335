//! Openings: each venue's own lines of the file of accounts, on a private chain.
//!
//! The genesis names each by its digest. An opening ends with a salt, which follows from everyone's
//! accounts and their file's salt. So a validator can make every opening again, and a venue cannot
//! test a guess at one.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use tidewater_ledger::State;
use tidewater_types::state::{Meter, Profile, VenueState};
use tidewater_types::{AccountId, Digest, Domain, Genesis, Seed, VenueId};

use super::FileError;
use super::accounts_file::{
    ACCOUNTS, Accounts, COLUMNS, UNDECIDED_COLUMNS, save_with, write_account, write_nonces,
};

const SECRET: Domain = Domain::new("tidewater/openings");
const SALT: Domain = Domain::new("tidewater/opening-salt");
const MOST_THREADS: usize = 8;

/// What one venue starts with.
pub struct Opening {
    /// Whose it is.
    pub venue: VenueId,
    /// The profile and the balance of each account that it keeps, meters included.
    pub accounts: BTreeMap<AccountId, (Profile, u64)>,
    /// The ids that it has used on an earlier chain.
    pub ids: VenueState,
}

impl Opening {
    /// Reads the file, unless it is none of the openings that `genesis` names.
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Option<Self>, FileError> {
        if genesis.openings.is_empty() {
            return Ok(None);
        }
        let digest = digest_of_file(path)?;
        let Some(venue) = genesis.openings.iter().position(|&named| named == digest) else {
            return Ok(None);
        };

        let (mut lines, mut accounts) = (Accounts::open_with_gaps(path)?, BTreeMap::new());
        while let Some((profile, balance)) = lines.next().transpose()? {
            let id = lines.last_account();
            if let Some(capped) = profile.meter_of() {
                let meter = Meter { venue: capped.venue, meter: id };
                let add = |(of, _): &mut (Profile, u64)| *of = of.with_meter(meter);
                accounts.entry(capped.account).and_modify(add);
            }
            accounts.insert(id, (profile, balance));
        }
        let venue = VenueId(venue as u16);
        Ok(Some(Self { venue, accounts, ids: lines.venues.remove(&venue).unwrap_or_default() }))
    }
}

/// Every venue's opening, as the state at height 0 gives it.
pub struct Openings<'a> {
    state: &'a State,
    kept: Vec<Vec<AccountId>>,
    secret: Digest,
}

impl<'a> Openings<'a> {
    /// Sorts the accounts by keeper. `salt` is their file's, which is zeros if that has none.
    pub fn of(state: &'a State, salt: Seed) -> Self {
        let mut kept = vec![Vec::new(); state.venues().len()];
        let secret = digest_of(blake3::Hasher::new_keyed(SECRET.key()), |out| {
            if salt != Seed::default() {
                out.write_all(&salt.0.0)?;
            }
            (0..state.account_count()).map(AccountId).try_for_each(|id| {
                kept[state.profiles().get(id).expect("numbers are dense").venue.index()].push(id);
                write_account(state, id, out).and_then(|()| out.write_all(b"\n"))
            })
        });
        Self { state, kept, secret }
    }

    /// Plain BLAKE3 of each venue's file, as `b3sum` prints it.
    pub fn digests(&self) -> Vec<Digest> {
        self.for_each_venue(|venue| digest_of(blake3::Hasher::new(), |out| self.write(venue, out)))
    }

    /// Writes `venue-N.csv` for each venue in a folder that exists, and gives [`Self::digests`].
    pub fn save(&self, folder: &Path) -> Result<Vec<Digest>, FileError> {
        let save = |venue| {
            let path = folder.join(format!("venue-{venue}.csv"));
            save_with(&path, |out| self.write(venue, out)).and_then(|()| digest_of_file(&path))
        };
        self.for_each_venue(save).into_iter().collect()
    }

    /// Works on all cores, since each account of a venue may be a trip to memory.
    fn for_each_venue<T: Send>(&self, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
        let (threads, work) = (crate::cores().min(MOST_THREADS), &work);
        let share = |first| Vec::from_iter((first..self.kept.len()).step_by(threads).map(work));
        let mut shares = std::thread::scope(|scope| {
            let started = Vec::from_iter((0..threads).map(|nth| scope.spawn(move || share(nth))));
            Vec::from_iter(started.into_iter().map(|it| it.join().expect("no panic").into_iter()))
        });
        (0..self.kept.len()).filter_map(|venue| shares[venue % threads].next()).collect()
    }

    fn write(&self, venue: usize, out: &mut impl Write) -> io::Result<()> {
        writeln!(out, "{}", COLUMNS[..UNDECIDED_COLUMNS].join(","))?;
        for &id in &self.kept[venue] {
            write_account(self.state, id, out)?;
            out.write_all(b",,\n")?;
        }
        write_nonces(venue, &self.state.venues()[venue], "", out)?;
        writeln!(out, "# salt {}", SALT.hash_value(&(self.secret, venue)))
    }
}

fn digest_of_file(path: &Path) -> Result<Digest, FileError> {
    let mut hasher = blake3::Hasher::new();
    (std::fs::File::open(path).and_then(|file| hasher.update_reader(file).map(drop)))
        .map_err(|error| ACCOUNTS.error(path, error))?;
    Ok(Digest(hasher.finalize().into()))
}

fn digest_of(
    hasher: blake3::Hasher,
    write: impl FnOnce(&mut BufWriter<blake3::Hasher>) -> io::Result<()>,
) -> Digest {
    let mut out = BufWriter::with_capacity(64 << 10, hasher);
    write(&mut out).and_then(|()| out.flush()).expect("hashing cannot fail");
    Digest(out.get_ref().finalize().into())
}
