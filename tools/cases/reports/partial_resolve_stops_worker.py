"""An effect's `resolve` is a `functools.partial` that takes the input and a `Call`. In the control it is a lambda."""

import lab

CODE = """
import functools

def send(order: str, call: Call) -> str:
    return bank("/charge", order)

def ask(path: str, order: str, call: Call) -> str:
    return bank(path, order)

close = (lambda order, call: ask("/resolve", order, call)) if CONTROL else functools.partial(ask, "/resolve")
try:
    charge = shop.at_most_once("charge", call=send, resolve=close)
except TypeError as error:
    charge = str(error)

@shop.workflow(expose=True)
async def order(flow: Flow) -> str:
    return charge if isinstance(charge, str) else await flow.call(charge, flow.id, key=flow.id)

serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("order", "1")
    return bool(result) and result.get("output") == "approved", "a charge", result


lab.main(case)
