"""`office.py ROLE VENUE` is one of the processes that storm.py starts for a venue."""

import asyncio
import sys

from calls import Desk, error_of
from payer import Payer, pulse, request_of
from readers import Readers, fetch
from record import Entry, Recorder, read_record


async def repeat_finals(venue: int) -> None:
    """Now that all is well, makes each request again whose error had the class `final`."""
    desk, recorder, turns = Desk(venue), Recorder(f"repeats{venue}"), asyncio.Semaphore(4)
    entries = read_record(f"payer{venue}") + read_record(f"readers{venue}")
    finals = {str(it.get("request", it.get("source"))): it for it in entries if it.get("class") == "final"}

    async def repeat(first: Entry) -> None:
        async with turns:
            if "request" in first:
                again = await desk.perform(request_of(first))
            else:
                again = error_of(await fetch(first["source"]))
        recorder.add("repeat", first=first, again=again)

    await asyncio.gather(*(repeat(it) for it in finals.values() if it.get("source") != {"python": True}))


async def main(role: str, venue: int) -> None:
    match role:
        case "payer":
            await Payer(venue).run()
        case "readers":
            await Readers(venue).run()
        case "pulse":
            await pulse()
        case "repeats":
            await repeat_finals(venue)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], int(sys.argv[2])))
