//! Taking the books across hand-overs.
//!
//! Invariant: the books hold no height above the base of a hand-over that they have recorded, but
//! for later epochs'. Empty heights are dropped to keep that so. A transaction is never dropped,
//! since other systems have acted on it: books that hold a given-up one are closed as they are.

use tidewater_client::MOST_DROPPED;
use tidewater_types::{Chain, Digest, Epoch, Fate, HandOver, Header, Height, Timestamp};

use crate::crossed::recorded;
use crate::database::{Database, row};
use crate::notes::{Dropped, Notes};
use crate::summary::Summary;
use crate::{Cut, Error, wholeness};

/// How many of the last headers' digests are kept. That is two hours of an idle chain.
const RECENT_HEADERS: u64 = 1 << 16;

/// Has `chain` follow the hand-overs in the books, and the books cross those that they lack.
pub(crate) fn cross_all(database: &mut dyn Database, chain: &Chain) -> Result<Chain, Error> {
    database.begin()?;
    let (recorded, summary) = (recorded(database)?, Summary::read(database)?);
    database.run("COMMIT")?;
    chain.follow_all(&recorded).map_err(Error::OtherHistory)?;

    if let Some((epoch, base)) = summary.notes.lost_side {
        return Err(match chain.end_of(epoch) {
            Some(_) => refuse(database, chain, epoch),
            None => Error::LostSide(base),
        });
    }

    let known = chain.hand_overs();
    for hand_over in known.iter().skip(recorded.len()) {
        cross(database, hand_over, chain)?;
    }
    // Books that end below a base may have crossed its hand-over before anything refuted them.
    if chain.hand_overs().len() == recorded.len()
        && let Some(last) = summary.notes.certified.filter(|last| chain.has_lost(&last.header))
    {
        return Err(refuse(database, chain, last.header.epoch()));
    }
    let crossed = known.last().map(|newest| newest.plan.epoch()).unwrap_or_default();
    Ok(chain.in_epoch(crossed).expect("its hand-over has been followed"))
}

fn cross(database: &mut dyn Database, hand_over: &HandOver, chain: &Chain) -> Result<(), Error> {
    database.begin()?;
    let (mut summary, plan) = (Summary::read(database)?, &hand_over.plan);
    if !can_go_on(database, &summary, hand_over, chain)? {
        database.run("ROLLBACK")?;
        return Err(refuse(database, chain, plan.epoch() - 1));
    }
    if summary.height > plan.base.height {
        let Cut { height, time, position, .. } = summary.after(database, summary.height)?;
        let sql = "SELECT timestamp FROM heights WHERE height > $1 ORDER BY height DESC LIMIT $2";
        let times = database.all(sql, &row![plan.base.height.0, MOST_DROPPED])?;
        let times = times.iter().map(|row| Timestamp(row[0].unsigned())).collect();
        drop_empty_heights(database, &summary, &plan.base)?;
        let notes = &mut summary.notes;
        notes.dropped.push(Dropped {
            epoch: plan.epoch() - 1,
            height,
            time: time.0,
            position,
            times,
        });
        notes.certified = None;
    }
    database.all("UPDATE books SET venues = $1", &row![plan.charter.venues.len() as u64])?;
    let json = serde_json::to_string(hand_over).expect("it holds only text, numbers and lists");
    database.insert("hand_overs", &[row![plan.epoch().0, plan.base.height.0, json]])?;
    summary.notes.write(database)?;
    wholeness::note_last_rows(database)?;
    database.run("COMMIT")
}

/// Whether the books have no transaction that the hand-over is seen to give up. Books that end
/// below the base may find out only from the next height.
fn can_go_on(
    database: &mut dyn Database,
    summary: &Summary,
    HandOver { plan, .. }: &HandOver,
    chain: &Chain,
) -> Result<bool, Error> {
    let (base, digest) = (plan.base, plan.base.digest().to_string());
    if summary.height < base.height {
        let fate = summary.notes.certified.as_ref().map(|last| chain.fate((&last.header).into()));
        // A later hand-over may go back below the books' end, and is then judged in its turn.
        let is_last_word = chain.end_of(plan.epoch() - 1) == Some(base);
        let is_lost = is_last_word && matches!(fate, Some(Fate::GivenUp | Fate::Forked));
        return Ok(!is_lost);
    } else if summary.height == base.height {
        return Ok(summary.header == digest);
    }
    let end = summary.after(database, summary.height)?;
    let sql = "SELECT header FROM recent_headers WHERE height = $1";
    let has_base = match database.one(sql, &row![base.height.0])? {
        Some(row) => row[0].text() == digest,
        // Only an epoch that gave heights up may have forked below its base.
        None => !plan.gives_up,
    };
    Ok(has_base && end.position == base.next_position())
}

/// Leaves the books as they were at `base`. Each height above it has one row, in `heights`.
fn drop_empty_heights(
    database: &mut dyn Database,
    summary: &Summary,
    base: &Header,
) -> Result<(), Error> {
    let period = summary.after(database, base.height + 1)?.period;
    let sql = "SELECT COUNT(*) FROM heights WHERE height > $1 AND period = $2";
    let dropped = database.one(sql, &row![base.height.0, period])?.ok_or(Error::Missing)?;
    let filled = if period == summary.period { summary.filled_rows } else { summary.period_rows };
    let filled = filled.saturating_sub(dropped[0].unsigned());

    database.all("DELETE FROM heights WHERE height > $1", &row![base.height.0])?;
    database.all("DELETE FROM recent_headers WHERE height > $1", &row![base.height.0])?;
    database.all("DELETE FROM periods WHERE period > $1", &row![period])?;
    database.all("DELETE FROM brought_forward WHERE period > $1", &row![period])?;
    let sql = "UPDATE books SET height = $1, header = $2, period = $3, filled_rows = $4";
    database.all(sql, &row![base.height.0, base.digest().to_string(), period, filled]).map(drop)
}

/// Marks books that hold lost heights of `epoch`, which has ended, so that they answer no more.
/// It gives the error that says why.
pub(crate) fn refuse(database: &mut dyn Database, chain: &Chain, epoch: Epoch) -> Error {
    let base = chain.end_of(epoch).expect("only an ended epoch loses heights");
    if chain.fate_of_lost(epoch) == Fate::GivenUp {
        return close(database, &base);
    }
    let mut mark = || {
        database.begin()?;
        let mut notes = Notes::read(database)?;
        notes.lost_side = Some((epoch, base.height));
        notes.write(database)?;
        database.run("COMMIT")
    };
    mark().err().unwrap_or(Error::LostSide(base.height))
}

fn close(database: &mut dyn Database, base: &Header) -> Error {
    let mut mark = || {
        database.begin()?;
        database.insert("given_up", &[row![base.height.0]])?;
        wholeness::note_last_rows(database)?;
        database.run("COMMIT")
    };
    mark().err().unwrap_or(Error::GivenUp(base.height))
}

/// Adds the digests of consecutive headers that end at `last`, within the caller's transaction.
pub(crate) fn note_headers(
    database: &mut dyn Database,
    last: Height,
    digests: &[Digest],
) -> Result<(), Error> {
    let heights = last.0 + 1 - digests.len() as u64..;
    let rows = heights.zip(digests).map(|(height, digest)| row![height, digest.to_string()]);
    database.insert("recent_headers", &Vec::from_iter(rows))?;
    let oldest = row![last.0.saturating_sub(RECENT_HEADERS)];
    database.all("DELETE FROM recent_headers WHERE height <= $1", &oldest).map(drop)
}
