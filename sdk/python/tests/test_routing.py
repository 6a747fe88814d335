"""The routing rules, on the figures of the Rust client's own tests."""

from tidewater.routing import Ranking, Recipients, Setback, cut_into_parts

ROUND_TRIPS_S = [0.001, 0.065, 0.068, 0.110, 0.112, 0.201, 0.198, 0.146]  # From Virginia, by region.
FULL_BATCH = 22 << 10


def check(ranking: Ranking, now: float, dark: set[int]) -> int:
    """Makes the checks that are due. All but the `dark` answer at once."""
    checks = ranking.health.start_checks(now)
    for validator in checks:
        ranking.health.asked(validator, now)
        if validator not in dark:
            ranking.health.answered(validator, ROUND_TRIPS_S[validator % 8], is_fit=True)
    return len(checks)


def virginia(validators: int = 150) -> Ranking:
    ranking = Ranking(range(validators), 0)
    while check(ranking, 0, set()):
        pass
    return ranking


def cycle(ranking: Ranking, batches: int) -> list[Recipients]:
    order = ranking.order(0)
    return [Recipients(p, order, 0) for p in cut_into_parts([FULL_BATCH] * batches, order, chained=False)]


def test_a_hold_is_that_of_the_one_ahead_and_the_round_trip_to_it_and_a_step() -> None:
    [part] = cycle(virginia(), 1)
    shape = [(one.validator, round(1000 * one.hold_s)) for one in part.first]
    assert shape == [(0, 0), (8, 131), (16, 262), (12, 131), (132, 373)]


def test_a_cycle_is_spread_over_the_near_validators_unless_it_is_chained() -> None:
    def lengths(validators: int, batches: int, *, chained: bool = False) -> list[int]:
        parts = cut_into_parts([FULL_BATCH] * batches, virginia(validators).order(0), chained=chained)
        return [part.batches.stop - part.batches.start for part in parts]

    assert lengths(150, 38) == [2] * 19
    assert lengths(7, 15) == [12, 3]
    assert lengths(150, 300) == [3] * 100
    assert lengths(150, 20, chained=True) == [20]
    assert {part.first[0].validator for part in cycle(virginia(), 19)} == set(range(0, 150, 8))


def test_one_quiet_carrier_gives_away_every_dark_region_and_the_part_goes_elsewhere() -> None:
    ranking, dark = virginia(), {one for one in range(150) if one % 8 in (0, 4)}
    [part] = cycle(ranking, 1)
    ranking.health.sending(0)
    for millis in range(560):
        check(ranking, millis / 1000, dark)
    assert ranking.health.down == dark
    added = part.poll(ranking, 0.56)
    assert (len(added), added[0].hold_s, added[0].round_trip_s) == (3, 0.001, 0.065)


def test_a_part_stays_where_it_is_when_everyone_seems_down() -> None:
    ranking = virginia()
    [part] = cycle(ranking, 1)
    for validator in range(150):
        ranking.health.lost(validator)
    assert part.poll(ranking, 0) == []


def test_a_liar_that_comes_and_goes_causes_no_more_than_a_sweep_in_two_seconds() -> None:
    ranking, checks = virginia(), 0
    for tenth in range(199):
        ranking.health.lost(3)
        ranking.health.answered(3, 0.11, is_fit=True)
        checks += check(ranking, tenth / 10, set())
    assert checks <= 85 * 20


def test_a_suspect_stays_ahead_of_the_far_and_a_liar_goes_last_until_forgiven() -> None:
    ranking = virginia(17)
    ranking.delivered([(8, 0, 0)], 0.7, 0)
    ranking.delivered([(0, 0, 0)], 0.9, 0)
    ranking.lied(8, 0)
    order = ranking.order(0).validators
    assert (order[:3], order[-1]) == ([16, 0, 1], 8)
    assert ranking.order(60).validators[:3] == [0, 8, 16]


def test_whatever_validators_say_a_part_soon_makes_only_one_request_in_two_seconds() -> None:
    for setback in Setback:
        ranking = virginia()
        [part] = cycle(ranking, 1)
        now, sent, requests = 0.0, part.first, 0
        while now < 60:
            requests += len(sent)
            for recipient in sent:
                part.set_back(recipient.validator, setback)
            now = max(now, part.deadline(ranking))
            sent = part.poll(ranking, now)
        assert requests <= (198 if setback is Setback.NOT_HELD else 48)


def test_liars_that_sit_on_a_pruned_part_do_not_slow_the_search_to_minutes() -> None:
    """An honest validator takes two seconds to say `not_held`. A liar says nothing until its time is up."""
    for step in 1, 3:
        ranking = virginia()
        [part], liars = cycle(ranking, 1), ranking.order(0).validators[::step][:49]
        now, sent, due, lacking = 0.0, part.first, dict[int, float](), set[int]()
        while len(lacking) < 101:
            assert now < 40, f"only {len(lacking)} have said so"
            due |= {one.validator: now + (10 if one.validator in liars else 2) for one in sent}
            now += 0.01
            for validator in [one for one, at in due.items() if at <= now]:
                del due[validator]
                part.set_back(validator, Setback.LET_GO if validator in liars else Setback.NOT_HELD)
                lacking |= {validator}.difference(liars)
            sent = part.poll(ranking, now)
