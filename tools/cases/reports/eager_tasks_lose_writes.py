"""A `Worker` on a loop with `asyncio.eager_task_factory` answers a line's steps in reverse, and confirmed deposits are lost.

The control runs the same program with 6fd6bd7e's SDK. With `--lazy`, the loop has the default factory.
Python 3.12 comes from conda-forge.
"""

import os
import sys

import lab

RUNS, EACH = 5, 100
CODE = f"""
total = shop.value("total", int)
@shop.handler
async def deposit(state: State) -> None:
    state.set(total, (await state.get(total) or 0) + 1)
@shop.handler(query=True)
async def balance(state: State) -> int:
    return await state.get(total) or 0
@shop.workflow(expose=True)
async def save(flow: Flow) -> None:
    await asyncio.gather(*(flow.call(deposit, key="ada") for _ in range({EACH})))
async def main():
    if {"--lazy" not in sys.argv}:
        asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    await Worker(shop).run()
asyncio.run(main())
"""


def case(it):
    it.up()
    sdk = {"PYTHONPATH": os.environ["TIDEWATER_RELEASE"] + "/sdks/python/src"} if lab.CONTROL else {}
    it.worker(CODE, under=("sh", "-c", 'exec "$0" "$2"', lab.python_of("3.12")), **sdk)
    for run in range(RUNS):
        it.start("save", run)
    for run in range(RUNS):
        lab.need(0, lambda run=run: (it.result("save", run, 90) or {}).get("status") == "succeeded", "a success")
    balance = it.insist("GET", "/v1/queries/shop/balance/ada")[1]
    return balance == RUNS * EACH, f"the {RUNS * EACH} deposits that were confirmed", balance


lab.main(case, lambda: lab.python_of("3.12"))
