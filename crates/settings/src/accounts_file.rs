//! The file of opening accounts that a genesis may name by its digest: CSV, with a line for each.
//!
//! Further lines give the nonces that venues have used on an earlier chain. They are in this file so
//! that nobody can carry over the balances and forget which ids have paid into them. What that
//! chain's numbers of assets and venues meant, and what its council decided, are here for the same
//! reason.
//!
//! A private chain's file ends with a salt, or its digest would confirm a guess at the balances.
//!
//! It is only ever streamed, and whether it is the right file is known only at its end. So nothing
//! that was read may be kept unless the reader has finished without an error.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use csv::StringRecord;
use tidewater_ledger::{Decision, Listing, State, Unfit};
use tidewater_types::state::{
    Capped, Metering, Pledge, Profile, Restriction, VenueSet, VenueState,
};
use tidewater_types::{
    AccountId, AccountsFile, AssetId, Chain, Digest, Nonce, Seed, Timestamp, VenueId,
};

use super::{FileError, FileKind};

pub(crate) const ACCOUNTS: FileKind = FileKind::new("accounts file", "bad_accounts_file");
/// A file has these columns in this order, and may leave out any from `funder` on.
pub(crate) const COLUMNS: [&str; 12] = [
    "account",
    "asset",
    "venue",
    "balance",
    "funder",
    "mandates",
    "restriction",
    "meter_on",
    "meter_for",
    "used",
    "open",
    "decided",
];
const REQUIRED_COLUMNS: usize = 4;
/// The rest are for the lines about venues and decisions.
const ACCOUNT_COLUMNS: usize = 9;
/// The last column is written only if some line needs it.
pub(crate) const UNDECIDED_COLUMNS: usize = 11;
/// Comes before the restriction of an account that its issuer has frozen.
const FROZEN_MARK: &str = "frozen";
/// Begins the line that has the salt.
const SALT_MARK: &str = "# salt ";

/// The state at height 0. `accounts_file` is read only if the genesis names one.
pub fn opening_state(chain: &Chain, accounts_file: &Path) -> Result<State, FileError> {
    let Some(expected) = chain.genesis().accounts_file else {
        return Ok(State::genesis(chain.genesis()));
    };
    let unfit = |unfit: Unfit| ACCOUNTS.error(accounts_file, unfit);
    let mut listing = Listing::new(chain.genesis());
    let mut accounts = Accounts::open(accounts_file, Some(expected))?;
    for account in &mut accounts {
        let (profile, balance) = account?;
        listing.push(&profile, balance).map_err(unfit)?;
    }
    for (venue, past) in accounts.venues {
        let refuse = |problem| ACCOUNTS.error(accounts_file, format!("venue {venue} {problem}"));
        listing.carry_over(venue, past).map_err(refuse)?;
    }
    for decision in accounts.decisions {
        listing.uphold(decision).map_err(|problem| ACCOUNTS.error(accounts_file, problem))?;
    }
    listing.start_seed_from(accounts.salt);
    listing.finish().map_err(unfit)
}

/// How a genesis would name this file, and the decisions in it.
pub fn survey_accounts(path: &Path) -> Result<(AccountsFile, Vec<Decision>), FileError> {
    let mut accounts = Accounts::open(path, None)?;
    accounts.try_for_each(|account| account.map(drop))?;
    Ok((accounts.found(), accounts.decisions))
}

/// Writes a file of accounts again, with a fresh salt at its end, and returns that. The two paths
/// may be the same.
pub fn salt_accounts(from: &Path, to: &Path) -> Result<Seed, FileError> {
    let mut plain = File::open(from).map_err(|error| ACCOUNTS.error(from, error))?;
    let salt = Digest(rand::random());
    save_with(to, |out| {
        io::copy(&mut plain, out).and_then(|_| writeln!(out, "\n{SALT_MARK}{salt}"))
    })?;
    Ok(Seed(salt))
}

/// Writes every account of `state`, meters included, every venue's used nonces and open cycles, and
/// the `decisions`. The file appears only when it is whole, and only its owner may read it.
pub fn save_accounts(path: &Path, state: &State, decisions: &[Decision]) -> Result<(), FileError> {
    let (columns, end) = match decisions {
        [] => (&COLUMNS[..UNDECIDED_COLUMNS], ""),
        _ => (&COLUMNS[..], ","),
    };
    save(path, columns, |out| {
        for id in (0..state.account_count()).map(AccountId) {
            write_account(state, id, out)?;
            writeln!(out, ",,{end}")?;
        }
        for (at, venue) in state.venues().iter().enumerate() {
            write_nonces(at, venue, end, out)?;
        }
        let mut out = csv::Writer::from_writer(out);
        for decision in decisions {
            let json = serde_json::to_string(decision)?;
            out.write_record([""; UNDECIDED_COLUMNS].into_iter().chain([&*json]))?;
        }
        out.flush()
    })
}

pub(crate) fn write_nonces(
    venue: usize,
    state: &VenueState,
    end: &str,
    out: &mut impl Write,
) -> io::Result<()> {
    for run in state.used.runs() {
        writeln!(out, ",,{venue},,,,,,,{}-{},{end}", run.start(), run.end())?;
    }
    for (number, digest) in &state.open {
        writeln!(out, ",,{venue},,,,,,,,{number} {digest}{end}")?;
    }
    Ok(())
}

/// The same for only the accounts that one venue keeps, and their meters.
pub fn save_accounts_of(path: &Path, state: &State, keeper: VenueId) -> Result<(), FileError> {
    let retired = Profile::retired();
    let is_kept = |&id: &AccountId| {
        state.profiles().get(id).is_some_and(|one| one.venue == keeper && *one != retired)
    };
    save(path, &COLUMNS[..ACCOUNT_COLUMNS], |out| {
        let mut ids = (0..state.account_count()).map(AccountId).filter(is_kept);
        ids.try_for_each(|id| write_account(state, id, out).and_then(|()| writeln!(out)))
    })
}

fn save(
    path: &Path,
    columns: &[&str],
    write_lines: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), FileError> {
    save_with(path, |out| writeln!(out, "{}", columns.join(",")).and_then(|()| write_lines(out)))
}

pub(crate) fn save_with(
    path: &Path,
    write_lines: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), FileError> {
    let draft = path.with_added_extension("draft");
    let write = || -> io::Result<()> {
        let mut out = BufWriter::new(crate::create_private(&draft)?);
        write_lines(&mut out)?;
        out.flush()?;
        crate::publish(&draft, path)
    };
    write().map_err(|error| ACCOUNTS.error(path, error))
}

pub(crate) fn write_account(state: &State, id: AccountId, out: &mut impl Write) -> io::Result<()> {
    let profile = state.profiles().get(id).expect("numbers are dense");
    if profile.is_plain() {
        let numbers =
            [id.0.into(), profile.asset.0.into(), profile.venue.0.into(), state.balance(id)];
        for number in numbers {
            out.write_all(itoa::Buffer::new().format::<u64>(number).as_bytes())?;
            out.write_all(b",")?;
        }
        return out.write_all(b",,,,");
    }
    let account = profile.with_balance(state.balance(id));
    let funder = account.funder.map(|funder| funder.to_string()).unwrap_or_default();
    let mandates: Vec<_> = account.mandates.iter().map(VenueId::to_string).collect();
    let (asset, venue, mandates) = (account.asset, account.venue, mandates.join(" "));
    write!(out, "{id},{asset},{venue},{},{funder},{mandates},", account.balance)?;
    if account.frozen {
        write!(out, "{FROZEN_MARK} ")?;
    }
    match account.restriction {
        Restriction::None if !account.frozen => {}
        Restriction::Pledged(Pledge { venue, until, disputed }) => {
            write!(out, "{} {venue} {}", if disputed { "disputed" } else { "pledged" }, until.0)?
        }
        other => write!(out, "{}", other.code())?,
    }
    match account.meter_of {
        Some(Capped { account, venue }) => write!(out, ",{account},{venue}"),
        None => write!(out, ",,"),
    }
}

/// Each account's profile and balance, in order. Only [`opening_state`] judges what they say.
pub struct Accounts {
    path: PathBuf,
    expected: Option<AccountsFile>,
    reader: csv::Reader<Hashed>,
    /// Where each of [`COLUMNS`] is, if it is there.
    places: [Option<usize>; COLUMNS.len()],
    /// How many cells each line has. Any after the named ones must be empty.
    width: usize,
    line: StringRecord,
    /// One more than the number of the last account.
    count: u32,
    /// Whether this is one venue's [opening](crate::Opening).
    has_gaps: bool,
    /// What the lines about venues have said so far.
    pub(crate) venues: BTreeMap<VenueId, VenueState>,
    decisions: Vec<Decision>,
    /// The last in the file, or zeros.
    salt: Seed,
}

struct Hashed(BufReader<File>, blake3::Hasher);

impl Read for Hashed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1.update(&buffer[..count]);
        Ok(count)
    }
}

impl Accounts {
    /// If the file is not the one that is `expected`, the last item is an error.
    pub fn open(path: &Path, expected: Option<AccountsFile>) -> Result<Self, FileError> {
        Self::start(path, expected, false)
    }

    pub(crate) fn open_with_gaps(path: &Path) -> Result<Self, FileError> {
        Self::start(path, None, true)
    }

    /// The number of the account that was given last.
    pub(crate) fn last_account(&self) -> AccountId {
        AccountId(self.count - 1)
    }

    fn start(
        path: &Path,
        expected: Option<AccountsFile>,
        has_gaps: bool,
    ) -> Result<Self, FileError> {
        let file = File::open(path).map_err(|error| ACCOUNTS.error(path, error))?;
        let mut file = BufReader::new(file);
        let start = file.fill_buf().map_err(|error| ACCOUNTS.error(path, error))?;
        if start.contains(&0) {
            return Err(ACCOUNTS.error(path, "it is not UTF-8 text; save it as CSV in UTF-8"));
        }
        // An opening is the program's own, and begins with a comment.
        let delimiter = start.iter().find(|byte| !has_gaps && b",;\t".contains(byte));
        let mut reader = csv::ReaderBuilder::new()
            .buffer_capacity(1 << 20)
            .comment(has_gaps.then_some(b'#'))
            .delimiter(delimiter.copied().unwrap_or(b','))
            .flexible(true)
            .from_reader(Hashed(file, blake3::Hasher::new()));
        let heading = reader.headers().map_err(|error| ACCOUNTS.error(path, error))?;
        let places = find_columns(heading).map_err(|why| {
            let (required, optional) = COLUMNS.split_at(REQUIRED_COLUMNS);
            let (required, optional) = (required.join(","), optional.join(","));
            let rule = format!("the heading must be `{required}`, and then any of `{optional}`");
            ACCOUNTS.error(path, format!("{why}; {rule}")).at_line(1)
        })?;
        let width = heading.len();
        let (line, venues) = Default::default();
        Ok(Self {
            path: path.into(),
            expected,
            reader,
            places,
            width,
            line,
            count: 0,
            has_gaps,
            venues,
            decisions: Vec::new(),
            salt: Seed::default(),
        })
    }

    fn found(&self) -> AccountsFile {
        AccountsFile {
            digest: Digest(self.reader.get_ref().1.finalize().into()),
            count: self.count,
        }
    }

    fn read(&mut self) -> Result<Option<(Profile, u64)>, FileError> {
        loop {
            let more = self.reader.read_record(&mut self.line);
            if !more.map_err(|error| ACCOUNTS.error(&self.path, error))? {
                return self.check_digest().map(|()| None);
            }
            let line = self.line.position().map_or(0, |position| position.line() as usize);
            let account = self.take_line();
            let refuse = |problem| ACCOUNTS.error(&self.path, problem).at_line(line);
            if let Some(account) = account.map_err(refuse)? {
                return Ok(Some(account));
            }
        }
    }

    /// The account on this line, unless the line is blank, a salt, or about a venue or a decision.
    fn take_line(&mut self) -> Result<Option<(Profile, u64)>, String> {
        let (found, named) = (self.line.len(), self.places.iter().flatten().count());
        let is_blank_after = |count| self.line.iter().skip(count).all(|it| it.trim().is_empty());
        if is_blank_after(0) {
            return Ok(None);
        } else if let Some(salt) = self.line[0].strip_prefix(SALT_MARK)
            && is_blank_after(1)
        {
            let salt = blake3::Hash::from_hex(salt).or(Err("a salt is 64 hexadecimal digits"))?;
            self.salt = Seed(Digest(salt.into()));
            return Ok(None);
        } else if found != self.width || !is_blank_after(named) {
            return Err(format!("it has {found} cells, and the heading names {named}"));
        }
        let cells = cells(&self.line, &self.places);
        let [_, _, venue, .., used, open, decided] = cells;
        if !decided.1.is_empty() {
            if cells[..UNDECIDED_COLUMNS].iter().any(|cell| !cell.1.is_empty()) {
                return Err("a line with `decided` has nothing else".into());
            }
            let decision = serde_json::from_str(decided.1);
            self.decisions.push(decision.map_err(|why| format!("`decided` is damaged: {why}"))?);
            return Ok(None);
        }
        if used.1.is_empty() && open.1.is_empty() {
            if self.has_gaps {
                self.count = self.count.max(cells[0].number()?);
            }
            let account = parse(cells, self.count)?;
            self.count = self.count.checked_add(1).ok_or("too many accounts")?;
            return Ok(Some(account));
        }
        if cells.iter().filter(|cell| !cell.1.is_empty()).count() != 2 {
            return Err("a line with `used` or `open` has that and its `venue`, and no more".into());
        }
        let venue = VenueId(venue.number()?);
        if open.1.is_empty() {
            let run = used.run()?;
            let problem = "a venue's `used` must be in at most 4,096 runs, which do not overlap";
            self.venues.entry(venue).or_default().used.insert(run).or(Err(problem))?;
        } else {
            let cycle = open.cycle()?;
            self.venues.entry(venue).or_default().open.push(cycle);
        }
        Ok(None)
    }

    fn check_digest(&self) -> Result<(), FileError> {
        let found = self.found();
        let Some(expected) = self.expected.filter(|&expected| expected != found) else {
            return Ok(());
        };
        let problem = format!("it has {found}, but the genesis names a file with {expected}");
        Err(ACCOUNTS.error(&self.path, problem))
    }
}

#[inline]
fn cells<'a>(
    line: &'a StringRecord,
    places: &[Option<usize>; COLUMNS.len()],
) -> [Cell<'a>; COLUMNS.len()] {
    std::array::from_fn(|at| Cell(COLUMNS[at], places[at].map_or("", |at| line[at].trim_ascii())))
}

/// The account on a line, which must have this `number`.
fn parse(cells: [Cell<'_>; COLUMNS.len()], number: u32) -> Result<(Profile, u64), String> {
    let [id, asset, venue, balance, funder, mandates, restriction, meter_on, meter_for, ..] = cells;
    if id.number::<u32>()? != number {
        return Err(format!("account {number} must come next: numbers have no gaps"));
    }
    let metering = match (meter_on.optional()?, meter_for.optional()?) {
        (None, None) => None,
        (Some(account), Some(venue)) => {
            let capped = Capped { account: AccountId(account), venue: VenueId(venue) };
            Some(Arc::new(Metering::MeterOf(capped)))
        }
        _ => return Err("a meter needs both `meter_on` and `meter_for`".into()),
    };
    let unmarked = restriction.1.strip_prefix(FROZEN_MARK).map(str::trim_ascii_start);
    let restriction = Cell(restriction.0, unmarked.unwrap_or(restriction.1));
    let profile = Profile {
        asset: AssetId(asset.number()?),
        venue: VenueId(venue.number()?),
        funder: funder.optional()?.map(AccountId),
        mandates: mandates.venues()?,
        restriction: restriction.restriction()?,
        metering,
        frozen: unmarked.is_some(),
    };
    Ok((profile, balance.number()?))
}

/// Where each of [`COLUMNS`] is. An unknown one is refused: it may be a misspelt `restriction`.
fn find_columns(heading: &StringRecord) -> Result<[Option<usize>; COLUMNS.len()], String> {
    let mut names = Vec::from_iter(heading.iter().map(|name| name.trim().to_lowercase()));
    while names.pop_if(|name| name.is_empty()).is_some() {}
    let places = COLUMNS.map(|column| names.iter().position(|name| name == column));
    if let Some(missing) = places[..REQUIRED_COLUMNS].iter().position(Option::is_none) {
        Err(format!("there is no column `{}`", COLUMNS[missing]))
    } else if let Some(unknown) = names.iter().find(|name| !COLUMNS.contains(&name.as_str())) {
        Err(format!("the column {unknown:?} is unknown"))
    } else if !places.into_iter().flatten().eq(0..names.len()) {
        Err("a column is out of order, or comes twice".into())
    } else {
        Ok(places)
    }
}

impl Iterator for Accounts {
    type Item = Result<(Profile, u64), FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

/// A column's name, and its text on one line.
#[derive(Clone, Copy)]
struct Cell<'a>(&'static str, &'a str);

impl Cell<'_> {
    fn number<T: FromStr>(self) -> Result<T, String> {
        self.1.parse().map_err(|_| format!("`{}` must be a whole number within its range", self.0))
    }

    fn optional<T: FromStr>(self) -> Result<Option<T>, String> {
        (!self.1.is_empty()).then(|| self.number()).transpose()
    }

    fn venues(self) -> Result<VenueSet, String> {
        if self.1.is_empty() {
            return Ok(VenueSet::default());
        }
        self.1.split(' ').map(|venue| Cell(self.0, venue).number().map(VenueId)).collect()
    }

    fn run(self) -> Result<RangeInclusive<Nonce>, String> {
        let nonce = |text: &str| text.parse().ok().map(Nonce);
        let run =
            self.1.split_once('-').and_then(|(first, last)| Some(nonce(first)?..=nonce(last)?));
        let problem =
            || format!("`{}` must be a first and a last nonce, such as 0-1048575", self.0);
        run.filter(|run| !run.is_empty()).ok_or_else(problem)
    }

    fn cycle(self) -> Result<(u64, Digest), String> {
        let digest_of = |text| blake3::Hash::from_hex(text).ok().map(|hash| Digest(hash.into()));
        let parts = self.1.split_once(' ');
        let cycle = parts.and_then(|(id, digest)| id.parse().ok().zip(digest_of(digest)));
        cycle
            .ok_or_else(|| format!("`{}` must be an id and a digest, with a space between", self.0))
    }

    fn restriction(self) -> Result<Restriction, String> {
        let all = [Restriction::None, Restriction::Debits, Restriction::All];
        let found = all.into_iter().find(|one| self.1.is_empty() || one.code() == self.1);
        found.or_else(|| self.pledge().map(Restriction::Pledged)).ok_or_else(|| {
            format!("`{}` must be none, debits or all, or `pledged VENUE MILLISECONDS`", self.0)
        })
    }

    fn pledge(self) -> Option<Pledge> {
        let (word, terms) = self.1.split_once(' ')?;
        let (venue, until) = terms.split_once(' ')?;
        let (venue, until) = (VenueId(venue.parse().ok()?), Timestamp(until.parse().ok()?));
        let disputed = word == "disputed";
        (disputed || word == "pledged").then_some(Pledge { venue, until, disputed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = "account,asset,venue,balance\n0,1,2,1500\n1,0,3,7\n";

    fn read(bytes: impl AsRef<[u8]>) -> Result<Vec<(AssetId, VenueId, u64)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let brief = |(profile, balance): (Profile, _)| (profile.asset, profile.venue, balance);
        (Accounts::open(file.path(), None).and_then(|all| all.map(|one| one.map(brief)).collect()))
            .map_err(|why| why.to_string())
    }

    #[test]
    fn accounts_read_alike_however_a_spreadsheet_saved_them() {
        for saved in [
            format!("\u{feff}{FILE},,,\n").replace(',', ";").replace('\n', "\r\n"),
            FILE.replace(',', "\t"),
            FILE.to_uppercase().replace(',', ", "),
            FILE.replace('\n', ",\n"),
            FILE.replace('\n', "\n  \n"),
            format!("{}\n{SALT_MARK}{}\n", FILE.replace(',', ";"), Digest([7; 32])),
        ] {
            let accounts = vec![(AssetId(1), VenueId(2), 1500), (AssetId(0), VenueId(3), 7)];
            assert_eq!(read(&saved), Ok(accounts), "{saved:?}");
        }
    }

    #[test]
    fn what_could_be_misread_is_refused_with_its_cause() {
        for (wrong, cause) in [
            (FILE.replace("1500", "1,500"), "line 2: it has 5 cells"),
            (FILE.replace('\n', ",\n").replace("1500,", "1,500"), "line 2: it has 5 cells"),
            (FILE.replace("balance", "balance,funder").replace("1500", "1,500,"), "has 6 cells"),
            (FILE.replace("balance", "balance,restricton"), "\"restricton\" is unknown"),
            (FILE.replace("balance", "amount"), "no column `balance`"),
            (FILE.replace("asset,venue", "venue,asset"), "out of order"),
            (format!("{FILE}{SALT_MARK}7\n"), "line 4: a salt is"),
        ] {
            assert!(read(&wrong).unwrap_err().contains(cause), "{wrong:?}");
        }
        let wide = Vec::from_iter(FILE.encode_utf16().flat_map(u16::to_le_bytes));
        assert!(read(wide).unwrap_err().contains("UTF-8"));
    }
}
