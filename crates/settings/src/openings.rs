//! Openings: each venue's own lines of the file of accounts, on a private chain.
//!
//! The genesis names each by its digest. An opening ends with a salt, which follows from everyone's
//! accounts and their file's salt. So a validator can make every opening again, and a venue cannot
//! test a guess at one.
//!
//! Before the salt comes what an earlier chain's council had decided, even if that is nothing. It is
//! a comment, which an earlier release passes over. An opening that such a release made has none.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use tidewater_ledger::{Decision, State};
use tidewater_types::state::{Meter, Profile, VenueState};
use tidewater_types::{AccountId, Digest, Domain, Genesis, Seed, VenueId};

use super::FileError;
use super::accounts_file::{
    ACCOUNTS, Accounts, COLUMNS, UNDECIDED_COLUMNS, save_with, write_account, write_nonces,
};

const SECRET: Domain = Domain::new("tidewater/openings");
const SALT: Domain = Domain::new("tidewater/opening-salt");
const DECIDED_MARK: &str = "# decided ";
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

    /// The decisions that the opening at `path` shows to be in force, unless it does not say.
    pub fn load_decisions(path: &Path) -> Result<Option<Vec<Decision>>, FileError> {
        let unreadable = |error| ACCOUNTS.error(path, error);
        for line in BufReader::new(File::open(path).map_err(unreadable)?).lines() {
            if let Some(json) = line.map_err(unreadable)?.strip_prefix(DECIDED_MARK) {
                return serde_json::from_str(json)
                    .map(Some)
                    .map_err(|why| ACCOUNTS.error(path, why));
            }
        }
        Ok(None)
    }
}

/// Every venue's opening, as the state at height 0 gives it.
pub struct Openings<'a> {
    state: &'a State,
    kept: Vec<Vec<AccountId>>,
    secret: Digest,
    /// `None` for the openings of an earlier release.
    decisions: Option<Vec<Decision>>,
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
        let mut decisions = state.council().map_or_else(Vec::new, |it| Decision::in_force(&[], it));
        // The genesis has those.
        decisions.retain(|it| !matches!(it, Decision::Asset(..)));
        Self { state, kept, secret, decisions: Some(decisions) }
    }

    /// The same as an earlier release made them, and whether they then hide any decision.
    pub fn without_decisions(self) -> (Self, bool) {
        let hides = self.decisions.iter().flatten().any(|it| !Self::is_usual_hold(it));
        (Self { decisions: None, ..self }, hides)
    }

    /// Every venue of a successor begins with such a one, and knows so.
    fn is_usual_hold(decision: &Decision) -> bool {
        matches!(decision, Decision::Held(hold) if hold.since.is_none())
    }

    /// All of them, but for the holds of venues that have no say over this one's accounts. A
    /// successor holds every venue, and there may be thousands.
    fn decisions_for(&self, venue: usize) -> Option<Vec<&Decision>> {
        let all = self.decisions.as_ref()?;
        let mut concerned = BTreeSet::from([VenueId(venue as u16)]);
        if let Some(council) = self.state.council().filter(|it| !it.holds.is_empty()) {
            for profile in self.kept[venue].iter().filter_map(|id| self.state.profiles().get(*id)) {
                concerned.extend(profile.restriction.pledge().map(|it| it.venue));
                concerned
                    .extend(council.assets.get(profile.asset.index()).and_then(|it| it.issuer));
            }
        }
        let concerns = |it: &&Decision| match it {
            Decision::Held(hold) => concerned.contains(&hold.venue),
            _ => true,
        };
        Some(all.iter().filter(concerns).collect())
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
        if let Some(decisions) = self.decisions_for(venue) {
            writeln!(out, "{DECIDED_MARK}{}", serde_json::to_string(&decisions)?)?;
        }
        writeln!(out, "# salt {}", SALT.hash_value(&(self.secret, venue)))
    }
}

fn digest_of_file(path: &Path) -> Result<Digest, FileError> {
    let mut hasher = blake3::Hasher::new();
    (File::open(path).and_then(|file| hasher.update_reader(file).map(drop)))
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
