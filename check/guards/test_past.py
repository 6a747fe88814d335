"""The chain with a past is what it claims to be, since other tests rely on that."""

from past import ADMITTED, ARCHIVE, AUDITOR, HEIR, OPENING, Past


def test_its_members_have_changed_and_only_its_archive_has_the_first_height(past: Past) -> None:
    assert past.run("epochs", *AUDITOR)["validators"] == [1, 2, 3, HEIR]
    assert [v for v in past.nodes if past.status(v)["oldest_height"] == 1] == [ARCHIVE]
    assert "error" in past.attempt("account", 0)
    assert "error" in past.attempt("account", 0, "--key", "former-w0/venue.key")
    assert past.outcomes(0, [{"settle": [[0, -1], [100, 1]]}]) == ["ok"]
    assert past.outcomes(ADMITTED, [{"noop": {}}]) == ["ok"]
    past.run("audit", "--validator", ARCHIVE, *AUDITOR, *OPENING)
