"""On a loop with `asyncio.eager_task_factory`, an effect whose `call` refuses without waiting gets no reply.

The control has the default factory. Python 3.12 comes from conda-forge.
"""

import lab

CODE = """
async def send(address: str) -> None:
    if "@" not in address:
        raise Failure("no such address")
    await asyncio.to_thread(bank, "/mail", address)
mail = shop.idempotent("mail", call=send, time_limit=1)
@shop.workflow(expose=True)
async def invite(flow: Flow, address: str) -> None:
    await flow.call(mail, address, key=address)
async def main():
    if not CONTROL:
        asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    await Worker(shop).run()
asyncio.run(main())
"""


def case(it):
    def settled():
        run = it.insist("GET", "/v1/runs/shop/invite/1")[1]
        return run if run["state"] in ("failed", "paused") else None

    it.up()
    it.worker(CODE, under=("sh", "-c", 'exec "$0" "$2"', lab.python_of("3.12")))
    it.start("invite", 1, "ada")
    run = lab.need(120, settled, "an end or a pause")
    return run["reason"] == "no such address", "the refusal", f"{run['state']}: {run['reason']}"


lab.main(case, lambda: lab.python_of("3.12"))
