"""A child builds a spare call and returns, after a rolling restart. The operator goes back to 6fd6bd7e before `finish-upgrade`.

A parent then joins that child and fails. It must fail cleanly, since the call was never sent. The control builds no spare call.
"""

import os
import subprocess

import lab
from tidewater import Failure, Flow, Service, State

shop = Service("shop", shards=1)


@shop.handler
async def price(state: State) -> int:
    return 5


@shop.workflow(expose=True)
async def quote(flow: Flow) -> int:
    calls = [flow.call(price, key=key) for key in (["first"] if lab.CONTROL else ["first", "spare"])]
    return await calls[0]


@shop.workflow(expose=True)
async def order(flow: Flow) -> None:
    await flow.child(quote, id="1")
    raise Failure("too dear")


def restart_on(it: lab.Lab, program: str) -> None:
    os.remove(lab.SERVER)
    os.symlink(program, lab.SERVER)
    subprocess.run([lab.SERVER, "restart", "--rolling", "--dir", it.folder], check=True)


def case(it):
    restart_on(it, NEW_SERVER)
    it.client.start(quote, id="1")
    assert it.settle(quote, "1", 90).output == 5
    restart_on(it, OLD_SERVER)
    it.client.start(order, id="1")
    status = it.settle(order, "1", 90)
    return status.reason == "too dear" and not status.in_doubt, "a clean failure", status


def start_on_release(it, folder, services, start=lab.Lab.__init__):
    lab.SERVER = f"{folder}/server"
    os.symlink(OLD_SERVER, lab.SERVER)
    start(it, folder, services)


NEW_SERVER, OLD_SERVER = lab.SERVER, os.environ["TIDEWATER_RELEASE"] + "/bin/tidewater"
lab.Lab.__init__ = start_on_release
lab.main(case, shop)
