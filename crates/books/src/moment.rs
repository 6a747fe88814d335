//! Naming a point in the log, by height or by time.

use std::fmt;
use std::str::FromStr;

use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use serde::{Serialize, Serializer};
use tidewater_types::{Chain, Epoch, Height, Position, Timestamp};

/// No chain is older, so no earlier year is taken for part of a date.
const FIRST_YEAR: i16 = 2020;

/// A point in the log, as a person gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// Just after this height. Height 0 is the genesis.
    Height(Height),
    /// The same as it was in this epoch, whatever a later one has made with that number.
    HeightIn(Height, Epoch),
    /// After every height whose time is earlier than this. So one day ends where the next begins.
    Time(Time),
}

/// A timestamp that is read and written as in RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub Timestamp);

/// Whose days a statement counts in: a time zone or a fixed offset. The default is UTC.
#[derive(Clone, Debug, Default)]
pub struct Zone(Option<TimeZone>);

/// A [`Moment`] that the books have passed: what comes before it will never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Cut {
    /// The last height before it.
    pub height: Height,
    /// The epoch that made that height.
    #[serde(skip_serializing_if = "is_first")]
    pub epoch: Epoch,
    /// The time that was asked for, or else that height's.
    pub time: Time,
    /// The first position after it.
    #[serde(skip)]
    pub position: Position,
    /// That height's period.
    #[serde(skip)]
    pub(crate) period: u64,
}

fn is_first(epoch: &Epoch) -> bool {
    *epoch == Epoch(0)
}

impl Moment {
    /// Where it is in the newest history of `chain`, unless it is of an epoch that has not begun.
    pub fn on(self, chain: &Chain) -> Option<Self> {
        let Self::HeightIn(height, epoch) = self else { return Some(self) };
        let last = chain.end_of(epoch).map_or(height, |base| base.height.min(height));
        chain.in_epoch(epoch).map(|_| Self::Height(last))
    }

    /// Whether nothing after this height can come before the moment. Time never falls.
    pub fn is_passed_by(self, height: Height, timestamp: Timestamp) -> bool {
        match self {
            Self::Height(last) | Self::HeightIn(last, _) => height >= last,
            Self::Time(time) => timestamp >= time.0,
        }
    }
}

impl Time {
    /// By this machine's clock.
    pub fn now() -> Self {
        Self(Timestamp(jiff::Timestamp::now().as_millisecond().max(0) as u64))
    }

    fn instant(self) -> jiff::Timestamp {
        let time = i64::try_from(self.0.0).ok().map(jiff::Timestamp::from_millisecond);
        time.and_then(Result::ok).unwrap_or(jiff::Timestamp::MAX)
    }
}

impl Zone {
    /// The zone or the offset that a moment's text names, if it names one.
    pub fn of(moment: &str) -> Option<Self> {
        let pieces = Pieces::parse(moment).ok()?;
        let offset = || pieces.to_numeric_offset().map(TimeZone::fixed);
        pieces.to_time_zone().ok()?.or_else(offset).map(|zone| Self(Some(zone)))
    }

    /// A time as clocks there show it, with their offset.
    pub fn show(&self, time: Time) -> String {
        let instant = time.instant();
        match self.0.as_ref().map(|zone| zone.to_offset(instant)) {
            Some(offset) if !offset.is_zero() => {
                format!("{:.3}", instant.display_with_offset(offset))
            }
            _ => time.to_string(),
        }
    }
}

/// Reads `17` or `height:17`. A chain passes height 20,270,104 within weeks, so a bare number that is
/// also a date of these years is refused.
pub fn parse_height(text: &str) -> Result<Height, &'static str> {
    let years = FIRST_YEAR..=TimeZone::UTC.to_datetime(Time::now().instant()).year() + 1;
    let date = text.parse::<jiff::civil::Date>().ok().filter(|_| text.len() == "20270104".len());
    if date.is_some_and(|date| years.contains(&date.year())) {
        return Err(
            "it could be a date or a height; write a date with dashes, or put `height:` before it",
        );
    }
    let height = text.strip_prefix("height:").unwrap_or(text).parse::<i64>().map(u64::try_from);
    height.or(Err("a height is a whole number"))?.map(Height).or(Err("it is negative"))
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some((height, epoch)) = text.split_once('@') {
            let epoch = epoch.parse().or(Err("an epoch is a whole number, as in height:4711@1"))?;
            return Ok(Self::HeightIn(parse_height(height)?, Epoch(epoch)));
        }
        if text.starts_with("height:") || text.parse::<i64>().is_ok() {
            return parse_height(text).map(Self::Height);
        }
        let time = if text.ends_with(']') {
            let zoned = text.parse::<jiff::ZonedDateTime>().map(|zoned| zoned.timestamp());
            zoned.or(Err("give a date or a time in a zone that this machine knows, such as 2027-01-04[Asia/Tokyo]"))?
        } else {
            let time =
                text.parse().or_else(|_| format!("{text}T00:00Z").parse::<jiff::Timestamp>());
            time.or(Err(
                "give a height, `now`, a date such as 2027-01-04, or a time such as 2027-01-04T17:00+01:00",
            ))?
        };
        // Timestamps are whole milliseconds, so one that is earlier is also earlier than this.
        let milliseconds = (time.as_nanosecond().max(0) as u128).div_ceil(1_000_000);
        Ok(Self::Time(Time(Timestamp(milliseconds as u64))))
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Height(height) => write!(f, "height {height}"),
            Self::HeightIn(height, epoch) => write!(f, "height:{height}@{epoch}"),
            Self::Time(time) => time.fmt(f),
        }
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3}", self.instant())
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_a_height_a_date_or_a_time_with_its_offset() {
        let read = |text: &str| text.parse::<Moment>().map(|moment| moment.to_string()).ok();
        assert_eq!(read("17").unwrap(), "height 17");
        assert_eq!(read("2027-01-04").unwrap(), "2027-01-04T00:00:00.000Z");
        assert_eq!(read("2027-01-04T17:00+01:00").unwrap(), "2027-01-04T16:00:00.000Z");
        assert_eq!(read("2027-01-04T17:00:00.0001Z").unwrap(), "2027-01-04T17:00:00.001Z");
        assert_eq!([read("2027-01-04T17:00"), read("-1"), read("monday")], [None, None, None]);
        assert_eq!(read("2027-07-04[Europe/London]").unwrap(), "2027-07-03T23:00:00.000Z");
        assert_eq!(read("2027-07-04T00:00Z[Europe/Londn]"), None);
    }

    #[test]
    fn a_date_without_dashes_is_never_taken_for_a_height() {
        let today = Time::now().to_string()[..10].replace('-', "");
        assert!(today.parse::<Moment>().unwrap_err().contains("a date or a height"));
        let height = Moment::Height(Height(today.parse().unwrap()));
        assert_eq!(format!("height:{today}").parse(), Ok(height));
        assert_eq!(parse_height("20271301"), Ok(Height(20_271_301)));
    }

    #[test]
    fn a_zone_shows_each_time_with_the_offset_of_its_season() {
        let london = Zone::of("2027-01-04[Europe/London]").unwrap();
        let show = |text: &str| match text.parse() {
            Ok(Moment::Time(time)) => london.show(time),
            other => panic!("{other:?}"),
        };
        assert_eq!(show("2027-01-04T23:30Z"), "2027-01-04T23:30:00.000Z");
        assert_eq!(show("2027-07-04T23:30Z"), "2027-07-05T00:30:00.000+01:00");
    }
}
