"""What 6fd6bd7e accepted can never be read again, if it lacks a field whose `default_factory` is random or a clock.

By default it is a row from before the field was added: its step must wait, say why, and go on once the default is constant.
With --signal it is an acknowledged signal that is still unread.
With --schedule it is a schedule's input. The control's default is constant.
"""

import time
from dataclasses import dataclass, field

import lab
import released
from tidewater import Flow, Service, Signal, State


@dataclass
class Account:
    balance: int
    if not lab.flag("first-build"):
        touched_at: float = field(default_factory=float if lab.CONTROL or lab.flag("constant") else time.time)


bank = Service("bank", shards=1)
account = bank.value("account", Account)
go, report = Signal("go", bool), Signal("report", Account)


@bank.handler
async def add(state: State) -> int:
    found = await state.get(account) or Account(0)
    state.set(account, Account(found.balance + 100))
    return found.balance + 100


@bank.workflow(expose=True)
async def deposit(flow: Flow, key: str) -> int:
    return await flow.call(add, key=key)


@bank.workflow(expose=True, signals=[go, report])
async def audit(flow: Flow) -> int:
    await flow.signal(go)
    return (await flow.signal(report)).balance


@bank.workflow(expose=True)
async def nightly(flow: Flow, input: Account) -> int:
    return input.balance


def triggered(it):
    id = it.client.trigger_schedule(nightly, id="1")
    time.sleep(3)
    return it.settle(nightly, id, 10)


def case(it):
    if lab.flag("schedule"):
        released.restart_worker(it)
        schedule = {"cron": "0 0 1 6 *", "input": {"balance": 200}}
        lab.until(lambda: it.http.put("/v1/schedules/bank/nightly/1", json=schedule).is_success, "the schedule")
        assert triggered(it).output == 200
        it.restart_worker()
        status = triggered(it)
    elif lab.flag("signal"):
        released.restart_worker(it)
        it.client.start(audit, id="1")
        lab.until(lambda: it.http.put("/v1/workflows/bank/audit/1/signals/report/1", json={"balance": 200}).is_success, "the signal")
        it.restart_worker()
        it.client.signal(audit, go, True, id="1")
        status = it.settle(audit, "1", 10)
    else:
        released.restart_worker(it, "--first-build")
        assert [it.client.run(deposit, key, id=key) for key in "ab"] == [100, 100]
        released.restart_worker(it)
        assert it.client.run(deposit, "a", id="a2") == 200
        it.restart_worker()
        it.client.start(deposit, "b", id="b2")
        lab.until(lambda: lab.CONTROL or "`touched_at` is missing" in it.http.get("/v1/runs").text, "the reason", 90)
        it.restart_worker("--constant")
        status = it.settle(deposit, "b2", 90)
    return status.output == 200, "200, as with 6fd6bd7e's SDK", status


lab.main(case, bank)
