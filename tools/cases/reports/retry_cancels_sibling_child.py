"""One of two gathered children fails. The code tries that one again, and then joins the other under its id.

Both have the traveler in their inputs. With --fallback, the second try is another workflow. In the control, the inputs share nothing.
"""

import sys

import lab

CODE = """
@shop.workflow
async def hotel(flow: Flow, traveler: str) -> str:
    if flow.id.endswith("first"):
        raise Failure("no room")
    return "room"

@shop.workflow
async def hostel(flow: Flow, traveler: str) -> str:
    return "room"

@shop.workflow
async def flight(flow: Flow, traveler: str) -> str:
    await flow.sleep(4)
    return "seat"

@shop.workflow(expose=True)
async def trip(flow: Flow) -> list[str]:
    guest = "guest ada" if CONTROL else "ada"
    try:
        return list(await asyncio.gather(flow.child(hotel, guest, id="first"), flow.child(flight, "ada", id="flight")))
    except Failure:
        return [await flow.child(SECOND, guest, id="second"), await flow.child(flight, "ada", id="flight")]

serve(shop)
""".replace("SECOND", "hostel" if "--fallback" in sys.argv else "hotel")


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("trip", "1", seconds=30)
    return bool(result) and result.get("output") == ["room", "seat"], "a room and a seat", result


lab.main(case)
