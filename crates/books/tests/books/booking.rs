//! Booking times never fall, and heal after wrong clocks.

use tidewater_books::{Landing, Leap, Moment, Settings, Time};
use tidewater_types::{Genesis, Header, Height, Timestamp};

use crate::history::History;

const MINUTE: u64 = 60_000;
const YEAR: u64 = 365 * 24 * 60 * MINUTE;
const NOON: u64 = 57 * YEAR;

fn history(times: &[u64]) -> History {
    let mut history = History::new(Genesis {
        validators: Vec::new(),
        ..crate::answers::day(2).chain.genesis().clone()
    });
    times.iter().for_each(|&time| history.add(Timestamp(time), Vec::new()));
    history
}

/// Height 1 is booked at noon, height 2 leaps to the first of `times`, and the rest are setbacks.
fn landing(times: &[u64], clock: u64) -> Option<(u64, u64)> {
    let records = history(&[&[NOON], times].concat()).records;
    let headers: Vec<Header> = records.iter().map(|record| *record.header()).collect();
    let leap = Leap::of(Timestamp(NOON), &headers[1]).expect("it leaps");
    leap.landing(&headers[2..], Timestamp(clock)).map(|Landing { height, time }| (height.0, time.0))
}

#[test]
fn a_leap_is_booked_only_once_the_indexers_clock_has_got_there() {
    assert_eq!(landing(&[NOON + YEAR], NOON + YEAR - 1), None);
    assert_eq!(landing(&[NOON + YEAR], NOON + YEAR), Some((2, NOON + YEAR)));
}

#[test]
fn a_leap_that_is_set_back_is_booked_at_the_setback_both_then_and_years_later() {
    let healed = NOON + 10 * MINUTE;
    for clock in [healed, NOON + 2 * YEAR] {
        assert_eq!(landing(&[NOON + YEAR, healed], clock), Some((3, healed)));
    }
}

#[test]
fn a_setback_that_goes_only_half_way_is_not_booked() {
    let (half, healed) = (NOON + YEAR / 2, NOON + 10 * MINUTE);
    assert_eq!(landing(&[NOON + YEAR, half], healed), None);
    assert_eq!(landing(&[NOON + YEAR, half, healed], healed), Some((4, healed)));
}

#[test]
fn a_setback_that_goes_too_far_ends_the_wait_but_does_not_undo_a_real_stop() {
    let times = [NOON + YEAR, NOON - MINUTE];
    assert_eq!(landing(&times, NOON + MINUTE), Some((3, NOON)));
    assert_eq!(landing(&times, NOON + 2 * YEAR), Some((2, NOON + YEAR)));
}

#[test]
fn the_books_time_never_falls_even_across_a_restart() {
    let (history, folder) =
        (history(&[NOON, NOON - YEAR, NOON - 1, NOON + 1]), tempfile::tempdir().unwrap());
    let location = crate::file(&folder, "books.db");
    for record in &history.records {
        let settings = Settings { venue: None, period_rows: Settings::PERIOD_ROWS };
        let mut keeper = history.keeper(&location, settings).unwrap();
        keeper.enter(record).unwrap();
        keeper.commit().unwrap();
    }
    let mut books = crate::open(&location);
    let booked =
        [1, 2, 3, 4].map(|height| books.cut(Moment::Height(Height(height))).unwrap().time.0.0);
    assert_eq!(booked, [NOON, NOON, NOON, NOON + 1]);
}

#[test]
fn books_close_if_their_own_clock_is_set_back_with_a_leap_that_it_confirmed() {
    let now = Time::now().0.0;
    for (leap_to, code) in [(now + 60 * MINUTE, Some("books_ahead")), (now, None)] {
        let history = history(&[now - 60 * MINUTE, leap_to, now - MINUTE]);
        let folder = tempfile::TempDir::new().unwrap();
        let (books, settings) =
            (crate::file(&folder, "books"), Settings { venue: None, period_rows: 9 });
        // The indexer starts again for each height.
        let entered = history.records.iter().try_for_each(|record| {
            let mut keeper = history.keeper(&books, settings)?;
            keeper.enter(record).and_then(|()| keeper.commit())
        });
        assert_eq!(entered.err().map(|error| error.code()), code);
        assert_eq!(history.keeper(&books, settings).err().map(|error| error.code()), code);
    }
}
