#!/usr/bin/env python3
"""A worker's query passes its time limit because of an unsaved row, which is then rolled back.

Control: the row makes it fail at once instead.
"""

import asyncio
import time

from lab import CONTROL, main, meanwhile, note


def application(tw, front, back):
    backlog = back.value("backlog", int)

    @back.handler
    async def pile_up(state: tw.State, seconds: int) -> None:
        state.set(backlog, seconds)
        note("piled up")

    @back.handler(query=True, time_limit=0.3)
    async def review(state: tw.State) -> int:
        seconds = await state.get(backlog) or 0
        if CONTROL and seconds:
            raise tw.Failure("too much to review")
        await asyncio.sleep(seconds)
        return seconds

    @front.workflow(expose=True)
    async def upload(flow: tw.Flow, _: None) -> None:
        await flow.call(pile_up, 60, key="ada")


def case(lab):
    lab.strand("front/upload/1", "piled up")
    asked = meanwhile(lab.insist, "GET", "/v1/queries/back/review/ada")
    time.sleep(6)
    lab.roll_back("front/upload/1")
    during, after = asked.result(), lab.insist("GET", "/v1/queries/back/review/ada")
    return during == (200, 0), f"expected the query to wait, and give {after} as it does after the rollback; got {during}"


main(application, case)
