//! Round trips between regions, for imitating a wide-area network on one machine.

use std::path::Path;
use std::time::Duration;

use super::{FileError, FileKind};

/// Eight cloud regions. The figures are from the Starfish testbed (iotaledger/starfish, 15a484c).
const WORLD: &str = include_str!("../../profiles/world.csv");
const MAX_ROUND_TRIP_MS: f64 = 10_000.0;

/// A table of round trips. Validator `i` is in region `i % regions`, and so is venue `i`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DelayProfile {
    round_trips: Vec<Vec<Duration>>,
}

impl DelayProfile {
    /// One region, with no delay.
    pub fn none() -> Self {
        Self { round_trips: vec![vec![Duration::ZERO]] }
    }

    /// The built-in table of eight cloud regions.
    pub fn world() -> Self {
        Self::parse(WORLD).expect("the built-in profile is well-formed")
    }

    /// `"none"`, `"world"`, or the path of a table like `profiles/world.csv`.
    pub fn named(name: &str) -> Result<Self, FileError> {
        let path = Path::new(name);
        match name {
            "none" => Ok(Self::none()),
            "world" => Ok(Self::world()),
            _ => Self::parse(&FileKind::Profile.read(path)?)
                .map_err(|problem| FileKind::Profile.error(path, problem)),
        }
    }

    /// Whether `name` is a built-in profile, and not a path.
    pub fn is_built_in(name: &str) -> bool {
        matches!(name, "none" | "world")
    }

    /// How many regions there are.
    pub fn regions(&self) -> usize {
        self.round_trips.len()
    }

    /// Half the round trip between two validators or venues, given by their numbers.
    pub fn one_way(&self, from: usize, to: usize) -> Duration {
        self.round_trips[from % self.regions()][to % self.regions()] / 2
    }

    fn parse(table: &str) -> Result<Self, String> {
        let round_trip = |cell: &str| match cell.trim().parse::<f64>() {
            Ok(ms) if (0.0..=MAX_ROUND_TRIP_MS).contains(&ms) => {
                Ok(Duration::from_micros((ms * 1000.0).round() as u64))
            }
            _ => Err(format!("{cell:?} is not a round trip of 0 to {MAX_ROUND_TRIP_MS} ms")),
        };
        let round_trips = (table.lines().filter(|line| !line.trim().is_empty()).skip(1))
            .map(|row| row.split(',').skip(1).map(round_trip).collect())
            .collect::<Result<Vec<Vec<_>>, _>>()?;
        if round_trips.is_empty() || round_trips.iter().any(|row| row.len() != round_trips.len()) {
            return Err("it needs a heading, and then a row and a column for each region".into());
        }
        Ok(Self { round_trips })
    }
}
