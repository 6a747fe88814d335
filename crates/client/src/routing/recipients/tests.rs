use super::super::Route;
use super::super::fixture::{ms, round_trip, virginia};
use super::*;

const FULL_BATCH: usize = 22 << 10;
const ESCAPE: Escape = Escape { standbys: 4, step: ms(100), overdue: ms(1000) };

fn cycle(ranking: &Ranking, via: &[u16], batches: usize, now: Instant) -> Vec<Recipients> {
    let (order, via) = (&ranking.order(now), &Vec::from_iter(via.iter().copied().map(ValidatorId)));
    let parts = Route { order, via }.parts(&vec![FULL_BATCH; batches]);
    parts.into_iter().map(|part| Recipients::new(part, ESCAPE, order, now)).collect()
}

fn one_part(validators: u16) -> (Ranking, Recipients, Instant) {
    let now = Instant::now();
    let ranking = virginia(validators, now);
    let recipients = cycle(&ranking, &[], 1, now).remove(0);
    (ranking, recipients, now)
}

/// Each validator, and its hold in milliseconds.
fn shape(recipients: &[Recipient]) -> Vec<(u16, u128)> {
    recipients.iter().map(|one| (one.validator.0, one.hold.as_millis())).collect()
}

/// How many requests a part makes in a minute, if each one meets this setback at once.
fn requests_in_a_minute(setback: Setback) -> usize {
    let (ranking, mut recipients, start) = one_part(150);
    let (mut now, mut sent) = (start, recipients.first().to_vec());
    while now < start + ms(60_000) {
        sent.iter().for_each(|one| recipients.set_back(one.validator, setback));
        now = now.max(recipients.deadline(&ranking));
        sent = recipients.poll(&ranking, now);
    }
    recipients.sent()
}

#[test]
fn a_hold_is_that_of_the_one_ahead_and_the_round_trip_to_it_and_a_step() {
    let (_, recipients, _) = one_part(150);
    assert_eq!(shape(recipients.first()), [(0, 0), (8, 101), (16, 202), (12, 101), (132, 313)]);
}

#[test]
fn each_part_of_a_cycle_has_its_own_carrier_and_its_own_first_standbys() {
    let now = Instant::now();
    let parts = cycle(&virginia(150, now), &[], 19, now);
    for place in 0..5 {
        let ids: ValidatorSet = parts.iter().map(|part| part.first()[place].validator).collect();
        assert_eq!(ids.len(), 19);
    }
    assert!(parts.iter().all(|part| part.first()[..3].iter().all(|one| one.round_trip == ms(1))));
}

#[test]
fn liars_who_are_the_nearest_are_neither_of_the_far_standbys_of_any_part() {
    for validators in [10, 31, 64, 150] {
        let mut nearest: Vec<_> = (0..validators).map(ValidatorId).map(round_trip).collect();
        nearest.sort_unstable();
        let (furthest_liar, now) = (nearest[usize::from(validators - 1) / 3 - 1], Instant::now());
        for part in cycle(&virginia(validators, now), &[], 25, now) {
            let far = &part.first()[3..];
            // Of ten, the third nearest is one of two in a region, and either may be the liar.
            let beyond = far.iter().filter(|one| one.round_trip > furthest_liar).count();
            assert!(beyond == 2 || (validators, beyond) == (10, 1), "{validators}: {far:?}");
        }
    }
}

#[test]
fn named_carriers_replace_the_first_choice_and_nobody_gets_a_batch_twice() {
    let now = Instant::now();
    let first = |validators, via| shape(cycle(&virginia(validators, now), via, 1, now)[0].first());
    assert_eq!(first(4, &[1, 3]), [(1, 0), (3, 0), (0, 210), (2, 311)]);
    assert_eq!(first(1, &[]), [(0, 0)]);
}

#[test]
fn a_part_goes_to_others_once_most_of_its_recipients_are_down() {
    let (mut ranking, mut recipients, now) = one_part(150);
    let first = recipients.first().to_vec();
    first[..2].iter().for_each(|one| ranking.health.lost(one.validator));
    assert_eq!(recipients.poll(&ranking, now), []);

    (0..150).step_by(8).for_each(|id| ranking.health.lost(ValidatorId(id)));
    first.iter().for_each(|one| ranking.health.lost(one.validator));
    let next = recipients.poll(&ranking, now);
    assert_eq!((next.len(), next[0].hold, next[0].round_trip), (3, UNLESS_SEEN, ms(65)));
}

#[test]
fn a_part_stays_where_it_is_when_everyone_seems_down() {
    let (mut ranking, mut recipients, now) = one_part(150);
    (0..150).for_each(|id| ranking.health.lost(ValidatorId(id)));
    assert_eq!(recipients.poll(&ranking, now), []);
}

#[test]
fn a_busy_recipient_is_replaced_only_when_nobody_else_holds_the_part() {
    let (ranking, mut recipients, now) = one_part(150);
    let first = recipients.first().to_vec();
    first[1..].iter().for_each(|one| recipients.set_back(one.validator, Setback::LetGo));
    assert_eq!(recipients.poll(&ranking, now), []);
    recipients.set_back(first[0].validator, Setback::LetGo);
    assert_eq!(shape(&recipients.poll(&ranking, now)), [(24, 1)]);
}

#[test]
fn an_overdue_part_goes_to_a_near_and_a_far_validator_at_gaps_that_double() {
    let (ranking, mut recipients, start) = one_part(150);
    for at_s in [1, 2, 4, 8, 16, 26] {
        let now = recipients.deadline(&ranking);
        let next = recipients.poll(&ranking, now);
        assert_eq!((now - start).as_secs(), at_s);
        let later = recipients.deadline(&ranking);
        let next =
            if next.len() < 2 { [next, recipients.poll(&ranking, later)].concat() } else { next };
        assert!(next.len() == 2 && next[0].round_trip == ms(1) && next[1].round_trip > ms(100));
        assert!(next.iter().all(|one| one.hold >= ESCAPE.step));
    }
}

#[test]
fn a_dropped_batch_is_carried_again_by_one_validator() {
    let (ranking, mut recipients, now) = one_part(150);
    let first = recipients.first().to_vec();
    first.iter().for_each(|one| recipients.set_back(one.validator, Setback::Dropped));
    assert_eq!(shape(&recipients.poll(&ranking, now)), [(24, 0)]);
}

#[test]
fn whatever_validators_say_a_part_soon_makes_only_one_request_in_two_seconds() {
    for setback in [Setback::Failed, Setback::LetGo, Setback::Dropped] {
        assert!((40..=48).contains(&requests_in_a_minute(setback)), "{setback:?}");
    }
    assert!((150..=198).contains(&requests_in_a_minute(Setback::NotHeld)));
}

/// An honest validator takes two seconds to say `not_held`, and a liar says nothing until its time is up.
#[test]
fn liars_that_sit_on_a_pruned_part_do_not_slow_the_search_to_minutes() {
    for nearest in [true, false] {
        let (ranking, mut recipients, start) = one_part(150);
        let order = ranking.order(start).validators;
        let liars = Vec::from_iter(order.into_iter().step_by(if nearest { 1 } else { 3 }).take(49));
        let (mut now, mut sent, mut due) = (start, recipients.first().to_vec(), Vec::new());
        while recipients.lacking().len() < 101 || recipients.sent() <= 150 {
            assert!(now < start + ms(40_000), "only {} have said so", recipients.lacking().len());
            due.extend(sent.iter().map(|one| match liars.contains(&one.validator) {
                true => (now + ms(10_000), one.validator, Setback::LetGo),
                false => (now + ms(2000), one.validator, Setback::NotHeld),
            }));
            now += ms(10);
            for (_, validator, setback) in due.extract_if(.., |reply| reply.0 <= now) {
                recipients.set_back(validator, setback);
            }
            sent = recipients.poll(&ranking, now);
        }
    }
}

#[test]
fn a_long_part_is_left_to_its_carrier_until_that_is_down() {
    let now = Instant::now();
    let mut ranking = virginia(150, now);
    let order = &ranking.order(now);
    let part = Route { order, via: &[] }.parts(&[25 * FULL_BATCH]).remove(0);
    let mut recipients =
        Recipients::sized(part, 25 * FULL_BATCH, ESCAPE, Standbys::AtOnce, order, now);
    let [carrier, next, ..] = *recipients.first() else { panic!("it has standbys") };
    let at_1_gbit = ms(25 * FULL_BATCH as u64 * 149 * 8 / 1_000_000);
    assert!(recipients.first()[1..].iter().all(|standby| standby.hold > at_1_gbit));
    assert_eq!(recipients.poll(&ranking, now), []);

    ranking.health.lost(carrier.validator);
    assert_eq!(shape(&recipients.poll(&ranking, now)), [(next.validator.0, 0)]);
    assert_eq!(recipients.poll(&ranking, now), []);
}

#[test]
fn standbys_that_follow_get_the_bytes_once_the_carrier_has_read_them_or_should_have() {
    for is_read in [true, false] {
        let (ranking, together, now) = one_part(150);
        let (order, standbys) = (&ranking.order(now), Standbys::Following(ms(25)));
        let part = Route { order, via: &[] }.parts(&[FULL_BATCH]).remove(0);
        let mut recipients = Recipients::sized(part, FULL_BATCH, ESCAPE, standbys, order, now);
        assert_eq!(recipients.first(), &together.first()[..1]);
        assert_eq!(recipients.poll(&ranking, now), []);
        if is_read {
            recipients.read(now + ms(3));
        }
        let at = recipients.deadline(&ranking);
        assert_eq!(at - now, ms(if is_read { 3 } else { 25 }));
        assert_eq!(recipients.poll(&ranking, at), together.first()[1..]);
    }
}

/// A part of a large cycle, which should have left the venue within 200 ms.
fn watched_part() -> (Ranking, Recipients, Instant) {
    let now = Instant::now();
    let ranking = virginia(150, now);
    let order = &ranking.order(now);
    let part = Route { order, via: &[] }.parts(&[FULL_BATCH]).remove(0);
    let recipients =
        Recipients::sized(part, FULL_BATCH, ESCAPE, Standbys::Watching(ms(200)), order, now);
    (ranking, recipients, now)
}

#[test]
fn a_watched_part_is_uploaded_to_its_carrier_and_then_only_to_a_watcher_that_asks_once() {
    let (ranking, mut recipients, now) = watched_part();
    assert!(matches!(recipients.first(), [carrier] if !carrier.watches));
    assert_eq!(recipients.poll(&ranking, now), []);
    recipients.read(now);
    let mut watchers = recipients.poll(&ranking, now);
    assert_eq!(watchers.len(), ESCAPE.standbys);
    watchers.extend(recipients.poll(&ranking, now + ESCAPE.overdue));
    assert!(watchers.len() > ESCAPE.standbys && watchers.iter().all(|it| it.watches));

    let asker = watchers[1].validator;
    let sent = recipients.overdue_at(asker, now).unwrap();
    assert_eq!((sent.validator, sent.watches), (asker, false));
    assert_eq!(recipients.overdue_at(asker, now), None);
}

#[test]
fn a_carrier_that_never_reads_a_watched_part_is_watched_all_the_same() {
    let (ranking, mut recipients, now) = watched_part();
    let deadline = recipients.deadline(&ranking);
    assert!(deadline < now + ms(300));
    assert_eq!(recipients.poll(&ranking, deadline).len(), ESCAPE.standbys);
}

#[test]
fn a_watched_part_whose_carrier_is_down_or_busy_is_uploaded_to_one_other_at_once() {
    for is_down in [true, false] {
        let (mut ranking, mut recipients, now) = watched_part();
        let carrier = recipients.first()[0].validator;
        match is_down {
            true => ranking.health.lost(carrier),
            false => recipients.set_back(carrier, Setback::LetGo),
        }
        assert!(recipients.is_held(), "one validator's word must not narrow the window");
        let sent = recipients.poll(&ranking, now);
        assert_eq!(sent.iter().filter(|it| !it.watches).count(), 1, "{sent:?}");
    }
}
