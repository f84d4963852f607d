"""An endless retry is refused because of an unsaved row, which is then rolled back. Meanwhile an operator reads the run's history.

The journal is long, so the step is tried in place. Control: a short journal.
"""

import time

from lab import CONTROL, main, meanwhile, need, note


def application(tw, front, back):
    guest = back.value("guest", str)

    @back.handler
    async def occupy(state: tw.State, name: str) -> None:
        state.set(guest, name)

    @back.handler(query=True)
    async def occupant(state: tw.State) -> str | None:
        return await state.get(guest)

    @back.handler
    async def pad(state: tw.State) -> str:
        return "x" * 900_000

    @back.handler
    async def clean(state: tw.State) -> None:
        name = await state.get(guest)
        note(f"met {name}")
        raise tw.Failure(f"the room is taken by {name}" if name else "no cleaner is free", retryable=True)

    @back.workflow(expose=True)
    async def housekeeping(flow: tw.Flow, _: None) -> None:
        for _ in range(0 if CONTROL else 2):
            await flow.call(pad, key="room")
        await flow.call(clean, key="room", retry=tw.Retry(attempts=None, first_pause=2, longest_pause=2))

    @front.workflow(expose=True)
    async def book(flow: tw.Flow, _: None) -> None:
        await flow.call(occupy, "ghost", key="room")
        note("booked")


def case(lab):
    def read_histories(seconds):
        deadline, histories = time.monotonic() + seconds, []
        while time.monotonic() < deadline:
            histories.append(lab.once("GET", "/v1/runs/back/housekeeping/1", timeout=3)[1])
        return histories

    lab.start("back/housekeeping/1")
    for attempt in range(5):
        tries = len(lab.notes("met None"))
        need("two more tries", lambda: len(lab.notes("met None")) >= tries + 2)  # noqa: B023
        time.sleep(0.9)
        lab.strand(f"front/book/{attempt}", "booked")
        histories = meanwhile(read_histories, 5).result()
        lab.roll_back(f"front/book/{attempt}")
        if lab.notes("met ghost"):
            break
        lab.wait_until_ready()
    need("a try to read the unsaved row", lambda: lab.notes("met ghost"), 0)
    shown = [it.get("waiting_for") for it in histories if "ghost" in str(it)]
    occupant = lab.ask("GET", "/v1/queries/back/occupant/room")
    return not shown, f"expected no history to name a guest who was never saved (the room has {occupant}); got {shown[:1]} in {len(shown)} of {len(histories)}"


main(application, case)
