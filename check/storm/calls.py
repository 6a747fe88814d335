"""One request of a venue's, through the command, the gateway or Python, with one form of answer."""

import asyncio
import http.client
import json
import random
import subprocess
from collections.abc import Awaitable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any, Literal

import tidewater
from tidewater import Client, Draft, Failed, Key, Netted, Netting, Paid, Receipt, TidewaterError, Venue

from cycles import Plan
from record import GATEWAY_PORT, PATIENCE_S, TOKEN, Entry, genesis, maybe_epochs, settings

Op = Literal["settle", "withdraw", "paid", "close", "draft", "cosign", "conclude"]
Via = Literal["command", "gateway", "python"]

# No call takes this long unless it hangs.
HANG_S = 300
LIFETIME_S = 2
COMMANDS_AT_ONCE = 5


@dataclass(frozen=True)
class Request:
    """All that it takes to make a call, or to make the same call again."""

    op: Op
    via: Via
    venue: int
    id: int
    plan: Plan
    # Which of Python's journals.
    journal: str = "a"
    is_rival: bool = False
    in_parts: bool = False
    is_unordered: bool = False
    has_lifetime: bool = False
    # Of `close`, which ends the ids from this one to `id`.
    first_id: int = 0
    # Of a trade: each cosigner's id, and drafts in hexadecimal.
    cosigners: Sequence[tuple[int, int]] = ()
    drafts: Sequence[str] = ()
    valid_for_s: float = 10
    allows_renewal: bool = False

    def body(self) -> bytes:
        return "".join(f"{json.dumps(line)}\n" for line in self.plan.lines(self.is_rival)).encode()

    def cut_off(self) -> datetime | None:
        return datetime.fromtimestamp(self.plan.cut_off_ms / 1000, UTC) if self.plan.cut_off_ms else None


def iso(time: datetime) -> str:
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def call_gateway(port: int, method: str, path: str, body: bytes = b"", limit_s: float = HANG_S) -> Entry:
    """The answer with its `status`. A gateway that is down, or is hung up on, gives `down`."""
    connection = http.client.HTTPConnection("127.0.0.1", port, limit_s)
    try:
        connection.request(method, path, body, {"Authorization": f"Bearer {TOKEN}"})
        response = connection.getresponse()
        return {**json.load(response), "status": response.status}
    except (OSError, http.client.HTTPException) as why:
        return refusal("HUNG" if isinstance(why, TimeoutError) and limit_s == HANG_S else "down")
    finally:
        connection.close()


def run_command(words: Sequence[object], body: bytes = b"", limit_s: float = HANG_S) -> Entry:
    """The answer with its `exit`. The command dies with its caller."""
    command = ["setpriv", "--pdeathsig", "KILL", settings().program, *map(str, words), "--json"]
    try:
        ended = subprocess.run(command + maybe_epochs(), input=body, capture_output=True, timeout=limit_s)
        return {**json.loads(ended.stdout), "exit": ended.returncode}
    except subprocess.TimeoutExpired:
        return refusal("HUNG" if limit_s == HANG_S else "killed")
    except ValueError:
        return refusal("GARBLED", message=(ended.stdout + ended.stderr).decode())


def refusal(code: str, error_class: str = "retry", message: str = "") -> Entry:
    return {"error": {"code": code, "class": error_class, "message": message}}


def raised(error: TidewaterError) -> Entry:
    return refusal(error.code, error.error_class, str(error))


def error_of(answer: Entry) -> Entry:
    """What the record keeps of any answer's error and status."""
    kept: Entry = {key: answer[key] for key in ("status", "exit") if key in answer}
    if error := answer.get("error"):
        kept |= {"error": error["code"], "class": error["class"], "message": error["message"][:400]}
    return kept


def of_report(report: Entry) -> Entry:
    """What the record keeps of a command's or a gateway's report."""
    batches = report.get("batches") or report.get("paid") or [report] * ("answer" in report)
    keys = {"answer": "answer", "height": "height", "digest": "batch", "position": "first_position"}
    got = [{ours: batch.get(theirs) for ours, theirs in keys.items()} for batch in batches]
    kept = {"got": got, "state": report.get("state"), **error_of(report)}
    kept |= {key: len(report[key]) for key in ("failures", "unpaid") if report.get(key) is not None}
    if "error" not in kept and (lost := {batch["answer"] for batch in got} - {"committed"}):
        kept["error"] = max(lost)
    return kept


def of_answer(answer: tidewater.Answer) -> Entry:
    if not isinstance(answer, Receipt):
        return {"answer": type(answer).__name__.lower()}
    result = answer.result
    outcomes = (it for one in result.outcomes for it in (one.trades if isinstance(one, Netted) else [one]))
    return {
        "answer": "committed",
        "height": answer.header.height,
        "digest": result.batch.hex(),
        "position": result.first_position,
        "failures": sum(isinstance(outcome, Failed) for outcome in outcomes),
    }


def of_result(result: Any) -> Entry:
    """What the record keeps of a value that the Python package returned."""
    match result:
        case None:
            return {}
        case Draft():
            batch = result.batch
            return {
                "draft": result.encode().hex(),
                "digest": batch.digest.hex(),
                "until_ms": batch.valid_until_ms,
            }
        case Paid():
            ended = "withdrawn" if result.withdrawn else "committed"
            state = "barred" if result.barred else ended if result.final else "unfinished"
            return of_result(result.receipts) | {"state": state}
        case Netting():
            return of_result(list(result.receipts))
    return {"got": [of_answer(it) for it in (result if isinstance(result, list) else [result])]}


class Desk:
    """The programs in one venue's office. It also holds other venues' keys, to sign trades as them."""

    def __init__(self, office: int) -> None:
        self.office, self.threads = office, ThreadPoolExecutor(100)
        self.venues: dict[str, tuple[Client, Venue]] = {}
        self.free_journals = asyncio.Queue[int]()
        for number in range(COMMANDS_AT_ONCE):
            self.free_journals.put_nowait(number)

    async def perform(self, request: Request, limit_s: float = HANG_S) -> Entry:
        """A caller with a short limit is killed, hangs up, or is cancelled."""
        match request.via:
            case "command":
                return of_report(await self.by_command(request, limit_s))
            case "gateway":
                words = (GATEWAY_PORT + request.venue, *gateway_request(request), limit_s)
                return of_report(await asyncio.wrap_future(self.threads.submit(call_gateway, *words)))
        try:
            return of_result(await asyncio.wait_for(self.by_python(request), limit_s))
        except TimeoutError:
            return {"got": [], **error_of(refusal("HUNG" if limit_s == HANG_S else "killed"))}
        except TidewaterError as error:
            return of_result(list(getattr(error, "answers", ()))) | error_of(raised(error))

    async def by_command(self, request: Request, limit_s: float) -> Entry:
        number = await self.free_journals.get()
        journal = Path(f"w{self.office}/command-{number}.journal")
        desk = ["--key", f"w{request.venue}/venue.key", "--journal", journal, "--timeout", PATIENCE_S]
        try:
            with NamedTemporaryFile(dir=".", prefix="draft-", buffering=0) as draft:
                draft.write(bytes.fromhex("".join(request.drafts)))
                words, body = command_line(request, draft.name)
                return await asyncio.wrap_future(
                    self.threads.submit(run_command, words + desk, body, limit_s)
                )
        finally:
            if random.random() < 0.1:
                await asyncio.to_thread(journal.unlink, missing_ok=True)
            self.free_journals.put_nowait(number)

    def by_python(self, request: Request) -> Awaitable[object]:
        (client, venue), plan, number = self.venue_for(request), request.plan, request.id
        drafts = [Draft.verify(client.genesis, bytes.fromhex(it)) for it in request.drafts]
        lines, not_after = plan.lines(request.is_rival), request.cut_off()
        match request.op:
            case "settle" if plan.kind == "net":
                return venue.net(number, lines, in_parts=request.in_parts, not_after=not_after)
            case "settle":
                return venue.settle(number, lines, ordered=not request.is_unordered, not_after=not_after)
            case "withdraw":
                return venue.withdraw(number)
            case "paid":
                return venue.paid(number)
            case "close":
                return venue.close_ids(request.first_id, number)
            case "draft":
                return venue.draft(number, lines, dict(request.cosigners), valid_for_s=request.valid_for_s)
            case "cosign":
                return venue.cosign(number, drafts[0], allow_renewal=request.allows_renewal)
            case "conclude":
                return venue.conclude(number, drafts, allow_renewal=request.allows_renewal)

    def venue_for(self, request: Request) -> tuple[Client, Venue]:
        name = f"python-{request.venue}-{'brief' if request.has_lifetime else request.journal}"
        if name not in self.venues:
            client, key = Client(genesis(), patience_s=PATIENCE_S), Key.load(f"w{request.venue}/venue.key")
            lifetime_s = LIFETIME_S if request.has_lifetime else None
            venue = Venue(client, key, f"w{self.office}/{name}.journal", lifetime_s=lifetime_s)
            self.venues[name] = client, venue
        return self.venues[name]


def command_line(request: Request, draft_file: str) -> tuple[list[object], bytes]:
    """The words, and the standard input."""
    plan, cut_off = request.plan, request.cut_off()
    match request.op:
        case "settle":
            flags = {"--net": plan.kind == "net", "--in-parts": request.in_parts}
            flags |= {"--unordered": request.is_unordered, f"--valid-for={LIFETIME_S}": request.has_lifetime}
            flags |= {f"--receipts=w{request.venue}/receipts": plan.count <= 20}
            flags |= {f"--not-after={iso(cut_off)}": True} if cut_off else {}
            return ["submit", "-", "--id", request.id, *(it for it in flags if flags[it])], request.body()
        case "paid" if plan.kind != "trade":
            return ["paid", "--id", request.id, "--cycle", "-"], request.body()
        case "close":
            return ["withdraw", "--id", request.first_id, "--through", request.id], b""
        case "conclude":
            return ["cosign", "settle", *[draft_file] * len(request.drafts), "--id", request.id], b""
    return [request.op, "--id", request.id], b""


def gateway_request(request: Request) -> tuple[str, str, bytes]:
    path, cut_off = f"/cycles/{request.id}", request.cut_off()
    match request.op:
        case "settle":
            flags = {"net": request.plan.kind == "net", "in_parts": request.in_parts}
            query = [
                f"{it}=true" for it, is_set in (flags | {"unordered": request.is_unordered}).items() if is_set
            ]
            query += [f"not_after={iso(cut_off)}"] if cut_off else []
            return "PUT", f"{path}?{'&'.join(query)}", request.body()
        case "conclude":
            return "PUT", f"/trades/{request.id}", bytes.fromhex("".join(request.drafts))
    return "GET" if request.op == "paid" else "DELETE", path, b""
