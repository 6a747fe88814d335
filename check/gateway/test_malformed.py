"""Valid requests with random edits: each gets an answer of the documented form, and none ends the gateway.

FUZZ_REQUESTS and FUZZ_SEED choose a longer run, or another.
"""

import os
import random
import re
from pathlib import Path
from urllib.parse import quote

from venues import Chain, Gateway, pay

EDGES = [
    b"%d" % (sign * (2**bits - less))
    for bits in (0, 16, 32, 44, 63, 64)
    for less in (0, 1)
    for sign in (1, -1)
]
EDGES += [b"", b"1e999", b"0.5", b"NaN", b"null", b"[]", b"{}", b'"', b"\xff", b"\0", b"[" * 300]


def edited(rng: random.Random, valid: bytes) -> bytes:
    numbers = [found.span() for found in re.finditer(rb"\d+", valid)]
    if numbers and rng.random() < 0.6:
        start, end = rng.choice(numbers)
    else:
        start = rng.randrange(len(valid))
        end = start + rng.choice([0, 1, 1, 1, 9, len(valid)])
    return valid[:start] + rng.choice([rng.choice(EDGES), rng.randbytes(1)]) + valid[end:]


def test_no_edited_request_ends_the_gateway_or_goes_unanswered(tmp_path: Path) -> None:
    chain = Chain(Path(os.environ["PROGRAMS"]) / "tidewater", tmp_path)
    try:
        send_edited_requests(Gateway(chain, 0, "north"), Gateway(chain, 1, "south"))
    finally:
        chain.stop()


def send_edited_requests(north: Gateway, south: Gateway) -> None:
    rng = random.Random(os.environ.get("FUZZ_SEED", "0"))
    draft = south.ok("PUT", "/trades/1/draft?cosigners=0:1", pay(0, 200, 1))
    digest = north.ok("POST", "/drafts/review", draft)["digest"]
    cursor = north.ok("GET", "/events?after=now")["cursor"]
    for number in range(2, int(os.environ.get("FUZZ_REQUESTS", "150"))):
        method, path, body = rng.choice(
            [
                ("PUT", f"cycles/{number}", pay(0, 1, 5) + b'{"sweep": {"from": 1, "to": 0, "keep": 9}}\n'),
                ("PUT", f"cycles/{number}?net=true", pay(0, 1, 5) + pay(1, 0, 5)),
                ("GET", f"cycles/{number - 1}", b""),
                ("GET", f"cycles/{number - 1}/receipts", b""),
                ("DELETE", f"cycles/{number}", b""),
                ("PUT", f"trades/{number}/draft?cosigners=1:70&valid_for=60", pay(200, 8, 30)),
                ("POST", "drafts/review", draft),
                ("PUT", f"trades/1/signature?agree={digest}&max_valid_for=90", draft),
                ("PUT", "trades/1", draft),
                ("GET", "accounts/7", b""),
                ("GET", f"events?after={cursor}&wait_ms=1", b""),
            ]
        )
        if body and rng.random() < 0.6:
            body = edited(rng, body)
        else:
            path = quote(edited(rng, path.encode()), safe="/?&=:")
        print(method, path, body)
        answer = north.call(method, f"/{path}", body)
        assert answer.status != 500, answer
    assert north.process.poll() is None
