"""While two builds run, `continue_as` hands a workflow to the other one, which cannot read its input and fails it for good.

The new build widens a balance from `int` to `float`. The control loops in one run, which stays with the build that fits.
"""

from dataclasses import dataclass

import lab
from tidewater import Flow, Service, Signal, View


@dataclass
class Account:
    balance: int if lab.flag("old-build") else float


bank = Service("bank")
deposit, balance = Signal("deposit", int), View("balance", float)


@bank.workflow(expose=True, signals=[deposit], views=[balance])
async def account(flow: Flow, state: Account) -> None:
    while True:
        flow.publish(balance, state.balance)
        state.balance += await flow.signal(deposit)
        if not lab.flag("old-build") and flow.patched("bonus"):
            state.balance += 0.125
        if not lab.CONTROL:
            await flow.continue_as(state)


def case(it):
    ids = [str(number) for number in range(12)]

    def has_settled(id, expected):
        shown = it.http.get(f"/v1/workflows/bank/account/{id}/views/balance").json().get("value")
        return shown == expected or it.client.status(account, id=id).state != "running"

    def pay_in(expected):
        for id in ids:
            assert it.client.signal(account, deposit, 100, id=id) == "durable"
        lab.until(lambda: all(has_settled(id, expected) for id in ids), "the deposits")
        return [status for id in ids if (status := it.client.status(account, id=id)).state != "running"]

    def count_workers():
        return it.http.get("/v1/workers").text.count('"python/')

    for id in ids:
        it.client.start(account, Account(0), id=id)
    assert not pay_in(100.125)
    before = count_workers()
    for _ in range(2):
        it.start_worker("--old-build")
    lab.until(lambda: count_workers() >= 3 * before, "the older workers")
    lab.time.sleep(2)
    ended = pay_in(200.25)
    return not ended, "12 accounts that go on, with a worker that fits connected", f"{len(ended)} ended, as {ended[:1]}"


lab.main(case, bank)
