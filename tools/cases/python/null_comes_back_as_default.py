"""An older worker erases a confirmed `None` in a newer field, which then reads as that field's default.

The field is `monthly_fee: int | None = 5`, and a run waives the fee. The control waives it with 0.
"""

from dataclasses import dataclass

import lab
from tidewater import Flow, Service, State

WAIVED = 0 if lab.CONTROL else None


@dataclass
class Account:
    balance: int = 0
    if not lab.flag("old-build"):
        monthly_fee: int | None = 5


bank = Service("bank", shards=1)
account = bank.value("account", Account)


@bank.handler
async def change(state: State, what: str) -> None:
    found = await state.get(account) or Account()
    if what == "waive":
        found.monthly_fee = WAIVED
    else:
        found.balance += 100
    state.set(account, found)


@bank.handler(query=True)
async def look(state: State) -> Account | None:
    return await state.get(account)


@bank.workflow(expose=True)
async def order(flow: Flow) -> None:
    await flow.call(change, flow.id, key="ada")


def case(it):
    it.client.run(order, id="waive")
    assert it.client.query(look, key="ada") == Account(0, WAIVED)
    it.restart_worker("--old-build")
    it.client.start(order, id="deposit")
    it.settle(order, "deposit", 8)
    it.restart_worker()
    assert it.ended(order, "deposit").state == "succeeded"
    found = it.client.query(look, key="ada")
    return found == Account(100, WAIVED), Account(100, WAIVED), found


lab.main(case, bank)
