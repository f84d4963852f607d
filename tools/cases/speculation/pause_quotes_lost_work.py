#!/usr/bin/env python3
"""A handler that reads outside raises an exception because of an unsaved row, which is then rolled back.
Meanwhile an operator reads the run's history, and lists the paused runs.

Control: the handler raises a `Failure` with the same words.
"""

import time

from lab import CONTROL, main, need, note


def application(tw, front, back):
    guest = back.value("guest", str)

    @back.handler
    async def occupy(state: tw.State, name: str) -> None:
        state.set(guest, name)
        note("booked")

    @back.handler(reads_outside=True)
    async def look_up(state: tw.State) -> str:
        if name := await state.get(guest):
            note("met")
            raise (tw.Failure if CONTROL else LookupError)(f"the directory has no {name}")
        return "vacant"

    @back.workflow(expose=True)
    async def greet(flow: tw.Flow, _: None) -> str:
        return await flow.call(look_up, key="room")

    @front.workflow(expose=True)
    async def book(flow: tw.Flow, _: None) -> None:
        await flow.call(occupy, "ghost", key="room")


def case(lab):
    lab.strand("front/book/1", "booked")
    lab.start("back/greet/1")
    need("the handler to read the unsaved row", lambda: lab.notes("met"))
    deadline, answers = time.monotonic() + 9, []
    while time.monotonic() < deadline:
        answers += [lab.once("GET", path, timeout=3)[1] for path in ("/v1/runs/back/greet/1", "/v1/runs?workflow=back/greet&state=paused")]
    lab.roll_back("front/book/1")
    need("the run to find the room vacant", lambda: lab.result("back/greet/1").get("output") == "vacant", 0)
    shown = [(run["state"], run["reason"]) for it in answers if "ghost" in str(it) for run in it.get("workflows", [it])]
    return not shown, f"expected no answer to name a guest who was never saved; got {shown[:1]} in {len(shown)} of {len(answers)}"


main(application, case)
