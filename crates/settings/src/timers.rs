//! The `[timers]` table of the config file: the timeouts that an operator may set.
//!
//! Most operators set at most `round_trip_ms`, from which every timer that waits on the network
//! follows. A timer's own key overrides that.
//!
//! Each `Duration` in [`Tuning`] or [`NodeTimers`], however deeply nested, has a key: the field's
//! name followed by `_ms`. So a new field can be set at once, and a test then asks for its entry in
//! `deploy/config.toml`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_types::Flaw;
use toml::{Table, Value};

use crate::Tuning;

/// The key of the longest round trip between two validators.
const ROUND_TRIP: &str = "round_trip_ms";
/// The round trip that the defaults suit.
const USUAL_ROUND_TRIP_MS: u32 = 300;
const LONGEST_ROUND_TRIP_MS: u64 = 3000;

/// The timers that grow in proportion to a longer round trip. They do not shrink for a shorter one,
/// since they also cover a peer's disk and CPU, which are no quicker for being near.
///
/// A standby's two timers are not among them. Its clock already slows with the rounds, and a longer
/// `standby_round` would undo that: see `journal/decisions/531-one-round-trip.md`.
const WAIT_ON_THE_NETWORK: &[&str] = &[
    "round_ms",
    "grace_ms",
    "slow_round_ms",
    "stall_ms",
    "hear_all_within_ms",
    "widen_after_ms",
    "parcel_within_ms",
    "answer_within_ms",
    "uplink_burst_ms",
    "backlogged_after_ms",
    "late_copy_ms",
    "accuse_after_ms",
    "handshake_ms",
    "link_silence_ms",
    "piggyback_ms",
    "api_read_ms",
    "warn_after_ms",
    "unhealthy_after_ms",
];

/// The timers of a node outside its validator, whose own are in [`Tuning`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeTimers {
    /// The longest that messages wait to be handled together. With 0, each is handled as it comes.
    pub max_bulk: Duration,
    /// How long a small message that is not urgent waits to share the packets of the next vertex.
    pub piggyback: Duration,
    /// How long a peer has to finish the handshake of a link. A far one gets longer.
    pub handshake: Duration,
    /// A peer that says nothing, or acknowledges nothing, for this long is dead, paused or cut off.
    pub link_silence: Duration,
    /// A link that has sent nothing for this long sends an empty packet.
    pub keep_alive: Duration,
    /// The longest pause between two dials of a peer. It is short, since it is how long a restarted
    /// validator waits for its links, and a refused dial is cheap.
    pub redial: Duration,
    /// How often a peer's name is looked up while it has no link.
    pub name_lookup: Duration,
    /// How long a request's body may take to arrive at the API, and the last replies to leave.
    pub api_transfer: Duration,
    /// How long a read at the API waits for its height to be certified.
    pub api_read: Duration,
    /// A lost link, or a wait for the next height, is logged once it has lasted this long.
    pub warn_after: Duration,
    /// `/health` fails once nothing has been certified for this long.
    pub unhealthy_after: Duration,
}

impl Default for NodeTimers {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            max_bulk: ms(8),
            piggyback: ms(250),
            handshake: ms(4000),
            link_silence: ms(4000),
            keep_alive: ms(700),
            redial: ms(600),
            name_lookup: ms(10_000),
            api_transfer: ms(10_000),
            api_read: ms(3000),
            warn_after: ms(3000),
            unhealthy_after: ms(5000),
        }
    }
}

/// The timers that an operator has set, in milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Timers(BTreeMap<String, u64>);

impl<const N: usize> From<[(&str, u64); N]> for Timers {
    fn from(timers: [(&str, u64); N]) -> Self {
        Self(timers.map(|(key, ms)| (key.to_owned(), ms)).into())
    }
}

impl Timers {
    /// Whether every timer is left at its default.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `usual`, with the validator's timers as they follow from here.
    pub fn tuning(&self, usual: Tuning) -> Tuning {
        self.applied_to(usual)
    }

    /// The other timers.
    pub fn node(&self) -> NodeTimers {
        self.applied_to(NodeTimers::default())
    }

    fn applied_to<T: Serialize + DeserializeOwned>(&self, timers: T) -> T {
        let round_trip_ms = self.0.get(ROUND_TRIP).map_or(0, |&ms| ms.min(LONGEST_ROUND_TRIP_MS));
        let round_trip_ms = USUAL_ROUND_TRIP_MS.max(round_trip_ms as u32);
        let mut fields = fields(timers);
        for_each_timer(&mut fields, &mut |key, time| {
            if let Some(&ms) = self.0.get(&key) {
                *time = Duration::from_millis(ms);
            } else if WAIT_ON_THE_NETWORK.contains(&key.as_str()) {
                *time = *time * round_trip_ms / USUAL_ROUND_TRIP_MS;
            }
        });
        fields.try_into().expect("only the values of durations have changed")
    }

    /// Says what is wrong with the keys or their numbers, if anything.
    pub(crate) fn check(&self) -> Result<(), Flaw> {
        let known = Vec::from_iter(defaults().into_keys().chain([ROUND_TRIP.into()]));
        for (key, &ms) in &self.0 {
            let problem = format_args!("is not a timer; these are: {}", known.join(", "));
            Flaw::unless(known.contains(key), key, problem)?;
            Flaw::unless_within(allowed_ms(key), key, ms)?;
        }
        let NodeTimers { link_silence, keep_alive, .. } = self.node();
        let key =
            ["keep_alive_ms", "link_silence_ms"].into_iter().find(|key| self.0.contains_key(*key));
        let problem = "would let one lost packet end an idle link; \
            `link_silence_ms` must be at least three times `keep_alive_ms`";
        key.map_or(Ok(()), |key| Flaw::unless(link_silence >= 3 * keep_alive, key, problem))
    }
}

/// Most timers repeat something, so 0 would have a thread spin.
fn allowed_ms(key: &str) -> RangeInclusive<u64> {
    match key {
        ROUND_TRIP => 1..=LONGEST_ROUND_TRIP_MS,
        "min_round_ms" => 0..=10_000,
        "max_bulk_ms" => 0..=100,
        _ => 1..=600_000,
    }
}

/// Every timer's key, with its default.
fn defaults() -> BTreeMap<String, Duration> {
    by_key(Tuning::default(), NodeTimers::default())
}

fn by_key(tuning: Tuning, node: NodeTimers) -> BTreeMap<String, Duration> {
    let mut all = BTreeMap::new();
    for mut fields in [fields(tuning), fields(node)] {
        for_each_timer(&mut fields, &mut |key, time| {
            assert!(all.insert(key, *time).is_none(), "two timers have one name");
        });
    }
    all
}

fn fields(timers: impl Serialize) -> Table {
    Table::try_from(timers).expect("a struct of numbers and durations is a table")
}

/// Visits every field that is a `Duration`, with its key.
fn for_each_timer(fields: &mut Table, visit: &mut impl FnMut(String, &mut Duration)) {
    for (name, field) in fields {
        if let Ok(mut time) = field.clone().try_into::<Duration>() {
            visit(format!("{name}_ms"), &mut time);
            *field = Value::try_from(time).expect("any u64 of milliseconds fits TOML as seconds");
        } else if let Value::Table(inner) = field {
            for_each_timer(inner, visit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derived<const N: usize>(set: [(&str, u64); N]) -> BTreeMap<String, Duration> {
        let timers = Timers::from(set);
        timers.check().unwrap();
        by_key(timers.tuning(Tuning::default()), timers.node())
    }

    #[test]
    fn no_round_trip_up_to_the_usual_one_changes_a_timer() {
        assert_eq!(derived([]), defaults());
        for ms in 1..=USUAL_ROUND_TRIP_MS {
            assert_eq!(derived([(ROUND_TRIP, ms.into())]), defaults(), "at {ms} ms");
        }
    }

    #[test]
    fn a_longer_round_trip_lengthens_the_waits_on_the_network_in_proportion() {
        for times in 2..=LONGEST_ROUND_TRIP_MS as u32 / USUAL_ROUND_TRIP_MS {
            let timers = derived([(ROUND_TRIP, (times * USUAL_ROUND_TRIP_MS).into())]);
            for (key, usual) in defaults() {
                let factor = if WAIT_ON_THE_NETWORK.contains(&key.as_str()) { times } else { 1 };
                assert_eq!(timers[&key], usual * factor, "`{key}`");
                assert!(allowed_ms(&key).contains(&(timers[&key].as_millis() as u64)), "`{key}`");
            }
        }
    }

    #[test]
    fn a_timers_own_key_overrides_the_round_trip() {
        let mut expected = derived([(ROUND_TRIP, 900)]);
        expected.insert("round_ms".into(), Duration::from_millis(700));
        assert_eq!(derived([(ROUND_TRIP, 900), ("round_ms", 700)]), expected);
    }

    #[test]
    fn a_key_changes_its_field_and_no_other() {
        let timers = Timers::from([("round_ms", 1234), ("stall_ms", 5), ("handshake_ms", 9000)]);
        let mut tuning = Tuning { uplink_mbit: 7, ..Tuning::default() };
        let changed = timers.tuning(tuning);
        (tuning.waits.round, tuning.stall) =
            (Duration::from_millis(1234), Duration::from_millis(5));
        assert_eq!(changed, tuning);
        let handshake = Duration::from_secs(9);
        assert_eq!(timers.node(), NodeTimers { handshake, ..NodeTimers::default() });
    }

    #[test]
    fn the_defaults_may_be_written_out() {
        let in_ms = defaults().into_iter().map(|(key, time)| (key, time.as_millis() as u64));
        let timers = Timers(in_ms.collect());
        timers.check().unwrap();
        assert_eq!(timers.tuning(Tuning::default()), Tuning::default());
        assert_eq!(timers.node(), NodeTimers::default());
    }

    #[test]
    fn a_wrong_timer_is_refused_at_its_line() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("config.toml");
        for (line, problem) in [
            ("rond_ms = 400", "`timers.rond_ms` is not a timer; these are: accuse_after_ms, "),
            ("queue_bytes_ms = 400", "`timers.queue_bytes_ms` is not a timer"),
            ("round_trip_ms = 0", "`timers.round_trip_ms` is 0, and must be 1 to 3000"),
            ("round_trip_ms = 3001", "`timers.round_trip_ms` is 3001, and must be 1 to 3000"),
            ("tick_ms = 0", "`timers.tick_ms` is 0, and must be 1 to 600000"),
            ("max_bulk_ms = 101", "`timers.max_bulk_ms` is 101, and must be 0 to 100"),
            ("link_silence_ms = 2000", "at least three times `keep_alive_ms`"),
            ("keep_alive_ms = 2000", "at least three times `keep_alive_ms`"),
            ("round_ms = '1s'", "invalid type"),
        ] {
            std::fs::write(&path, format!("[timers]\nmin_round_ms = 0\n{line}\n")).unwrap();
            let error = crate::NodeConfig::load(&path).unwrap_err().to_string();
            assert!(error.contains("line 3: ") && error.contains(problem), "{error}");
        }
    }

    #[test]
    fn the_example_config_lists_every_timer_with_its_default() {
        let example = include_str!("../../../deploy/config.toml");
        let mut listed = BTreeMap::from_iter(example.lines().filter_map(|line| {
            let (name, rest) = line.strip_prefix("#   ")?.split_once("_ms: ")?;
            Some((format!("{name}_ms"), rest.to_owned()))
        }));
        for (key, time) in defaults() {
            let mark = if WAIT_ON_THE_NETWORK.contains(&key.as_str()) { " (RTT)" } else { "" };
            let default = format!("{}{mark}", time.as_millis());
            assert_eq!(listed.remove(&key), Some(default), "`{key}` in deploy/config.toml");
        }
        assert!(WAIT_ON_THE_NETWORK.iter().all(|key| defaults().contains_key(*key)));
        assert!(listed.is_empty(), "deploy/config.toml has timers that are gone: {listed:?}");
    }
}
