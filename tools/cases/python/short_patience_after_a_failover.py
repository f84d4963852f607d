"""With `patience=4`, `run` of a 7 s run raises `Unavailable` if the first ingress is down, though the next one is well.

The control lists only the live ingresses.
"""

import json

import lab
from tidewater import Client, Flow, Service, Unavailable

shop = Service("shop", shards=1)


@shop.workflow(expose=True)
async def slow(flow: Flow) -> str:
    await flow.sleep(7)
    return "done"


def case(it):
    down = [] if lab.CONTROL else ["http://127.0.0.1:9"]
    file = it.scratch / "cluster.json"
    file.write_text(json.dumps(it.listed | {"ingress": down + it.listed["ingress"]}))
    try:
        got = Client(file, patience=4).run(slow, id="1")
    except Unavailable as error:
        got = repr(error)
    return got == "done", "done", got


lab.main(case, shop)
