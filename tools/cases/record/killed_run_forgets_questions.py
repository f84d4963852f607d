"""A question is open when its run is killed, and its id is then sent with another value. Control: the run has replied to it."""

import sys

sys.dont_write_bytecode = True
from lab import CONTROL, Cluster, SetUpFailed, main, within
from desk_load import Desk


async def case(folder: str) -> tuple[bool, str]:
    cluster, load, path = Cluster("tidewater", folder), Desk(0), "/v1/workflows/front/desk/d"
    await cluster.begin(1, load.app)
    await load.prepare(client := cluster.client)
    await client.must("PUT", f"{path}?wait=false", 0)
    question, value = f"{path}/questions/ask/q", {"tag": "q", "kind": "charge"}
    if CONTROL:
        await client.must("PUT", question, value)
    else:
        # The gateway takes the charge, and does not answer until the run is being killed.
        load.mishaps = 1
        load.launch(client.insist("PUT", question, value))
    if not await within(60, lambda: load.calls):
        raise SetUpFailed("the question made no charge")
    await client.must("POST", "/v1/runs/front/desk/d/kill")
    load.mishaps = 0
    await load.settle(path)
    other = await client.insist("PUT", question, {**value, "kind": "add"})
    return other.status == 409, f"expected 409 for another value under the question's id; got {other.status} {other.reply}"


main(case)
