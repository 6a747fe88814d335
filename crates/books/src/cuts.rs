//! Finding a moment among the books' heights.
//!
//! Invariant: a moment that these books have answered for means the same transactions for ever, or
//! is refused. That takes care, since a hand-over may drop empty heights and use their numbers again.

use std::sync::Arc;

use tidewater_client::MOST_DROPPED;
use tidewater_types::{Epoch, HandOver, Height, Position, Timestamp};

use crate::database::{Database, row};
use crate::notes::Dropped;
use crate::summary::Summary;
use crate::{Cut, Error, Moment, Time, crossed};

impl Summary {
    pub fn cut(&self, database: &mut dyn Database, moment: Moment) -> Result<Cut, Error> {
        const BEFORE: &str = "SELECT height FROM heights WHERE timestamp < $1
            ORDER BY timestamp DESC, height DESC LIMIT 1";
        let end = self.after(database, self.height)?;
        let behind = Error::Behind { height: end.height, time: end.time, asked: moment };
        let cut = match moment {
            Moment::HeightIn(height, epoch) => {
                let left = self.left_of(database, height, epoch)?;
                return self
                    .after(database, left.filter(|&left| left <= end.height).ok_or(behind)?);
            }
            _ if !moment.is_passed_by(end.height, end.time.0) => return Err(behind),
            Moment::Height(height) => self.after(database, height)?,
            Moment::Time(time) => {
                let before = database.one(BEFORE, &row![time.0.0])?;
                let height = Height(before.map_or(0, |row| row[0].unsigned()));
                Cut { time, ..self.after(database, height)? }
            }
        };
        let meant_less = |old: &&Dropped| {
            moment.is_passed_by(old.height, old.time) && old.position < cut.position
        };
        match self.notes.dropped.iter().find(meant_less) {
            None => Ok(cut),
            Some(old) => Err(Error::Ambiguous {
                asked: moment,
                before: Moment::HeightIn(cut.height.min(old.height), old.epoch),
                now: Moment::HeightIn(cut.height, cut.epoch),
            }),
        }
    }

    /// The `cut` of `moment`, with the height, epoch and time that it had before a hand-over dropped
    /// that height, as far as these books saw them.
    pub fn as_first_cut(&self, moment: Moment, cut: Cut) -> Cut {
        for old in self.notes.dropped.iter().filter(|old| old.position == cut.position) {
            let mut heights = (0..).map(|back| old.height - back).zip(old.times.iter().copied());
            let found = match moment {
                Moment::HeightIn(asked, epoch) if epoch == old.epoch => {
                    heights.find(|it| it.0 == asked)
                }
                Moment::Time(Time(asked)) if asked <= old.time => {
                    heights.find(|it| it.1 < asked).map(|it| (it.0, asked))
                }
                _ => None,
            };
            if let Some((height, time)) = found {
                return Cut { height, epoch: old.epoch, time: Time(time), ..cut };
            }
        }
        if let Moment::HeightIn(height, _) = moment { Cut { height, ..cut } } else { cut }
    }

    /// The cut after the last height that has a transaction before `cut`, or after the genesis.
    pub fn last_busy(&self, database: &mut dyn Database, mut cut: Cut) -> Result<Cut, Error> {
        let mut lowest = Height(0);
        while lowest < cut.height {
            let middle = self.after(database, lowest + cut.height.since(lowest) / 2)?;
            if middle.position == cut.position { cut = middle } else { lowest = middle.height + 1 }
        }
        Ok(cut)
    }

    /// The protocol of an epoch that the books have. The first release's books kept no header.
    pub fn protocol_in(&self, database: &mut dyn Database, epoch: Epoch) -> Result<u32, Error> {
        let recorded = crossed::recorded(database)?;
        let last = self.notes.certified.as_ref().map(|last| last.header);
        let of_first =
            recorded.first().map(|it| it.plan.base).or(last).map_or(9, |it| it.version());
        let beginning = recorded.iter().find(|it| it.plan.epoch() == epoch);
        Ok(beginning.map_or(of_first, |it| it.plan.charter.version))
    }

    /// Refuses to go on from a bare height that other books may have answered for before a hand-over,
    /// as those that these were restored from. Books that dropped heights there know better.
    pub fn check_start(&self, database: &mut dyn Database, from: Cut) -> Result<(), Error> {
        for HandOver { plan, .. } in crossed::recorded(database)?.iter().map(Arc::as_ref) {
            let (ended, above) = (plan.epoch() - 1, from.height.since(plan.base.height));
            let may_have_dropped = plan.gives_up || plan.online.is_none() && above <= MOST_DROPPED;
            if may_have_dropped
                && from.epoch > ended
                && from.position > plan.base.next_position()
                && self.notes.dropped.iter().all(|old| old.epoch != ended)
            {
                return Err(Error::Ambiguous {
                    asked: Moment::Height(from.height),
                    before: Moment::HeightIn(from.height, ended),
                    now: Moment::HeightIn(from.height, from.epoch),
                });
            }
        }
        Ok(())
    }

    /// The last height that is left of those up to `height` in `epoch`, if the books have that epoch.
    fn left_of(
        &self,
        database: &mut dyn Database,
        mut height: Height,
        epoch: Epoch,
    ) -> Result<Option<Height>, Error> {
        let recorded = crossed::recorded(database)?;
        let Some(later) = recorded.get(epoch.0 as usize..) else { return Ok(None) };
        for plan in later.iter().map(|hand_over| &hand_over.plan) {
            let was_empty = |old: &Dropped| old.epoch + 1 == plan.epoch() && height <= old.height;
            if plan.gives_up
                && plan.base.height < height
                && !self.notes.dropped.iter().any(was_empty)
            {
                return Err(Error::HeightGivenUp { height, base: plan.base.height });
            }
            height = height.min(plan.base.height);
        }
        Ok(Some(height))
    }

    /// The cut after a height that the books have.
    pub fn after(&self, database: &mut dyn Database, height: Height) -> Result<Cut, Error> {
        let sql = "SELECT timestamp, next_position, period FROM heights WHERE height = $1";
        let row = database.one(sql, &row![height.0])?;
        let row = row.ok_or_else(|| Error::Damaged(format!("height {height} is missing")))?;
        let (time, position) = (Time(Timestamp(row[0].unsigned())), Position(row[1].unsigned()));
        Ok(Cut { height, epoch: self.epoch_at(height), time, position, period: row[2].unsigned() })
    }

    pub fn epoch_at(&self, height: Height) -> Epoch {
        Epoch(self.bases.iter().rposition(|&base| base < height).map_or(0, |at| at as u64 + 1))
    }
}
