"""An older worker erases a confirmed `None` in a newer field, which then reads as that field's default.

The field is `monthly_fee: int | None = 5`, and a run waives the fee. Such a build must be refused, and one with the default
`None` must keep the waiver. The control waives it with 0.
"""

import os
import subprocess
import sys
from dataclasses import dataclass

import lab
from tidewater import Flow, Service, State

WAIVED = 0 if lab.CONTROL else None


@dataclass
class Account:
    balance: int = 0
    if not lab.flag("old-build"):
        monthly_fee: int | None = 5 if lab.flag("five") else None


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
    command, env = [sys.executable, __file__, "--worker", "--five"], {**os.environ, "TIDEWATER_CLUSTER": str(it.folder)}
    said = subprocess.run(command, env=env, capture_output=True, text=True, timeout=90, check=False).stderr
    if "`Account.monthly_fee` may be None" not in said:
        return False, "a refusal of the default 5", said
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
