"""A ledger with a nightly batch, and events that apply in order. `python ledger.py` starts a cluster, and runs both."""

from dataclasses import dataclass

from tidewater import Failure, Flow, Service, State
from tidewater.testing import TemporaryCluster

bank = Service("bank")
balance = bank.value("balance", int)  # one for each account


@dataclass
class Entry:
    account: str
    cents: int


@bank.handler
async def book(state: State, entry: Entry) -> int:
    cents = (await state.get(balance) or 0) + entry.cents
    if cents < 0:
        raise Failure(f"{entry.account} would be overdrawn")
    state.set(balance, cents)
    return cents


@bank.workflow(expose=True)
async def pay(flow: Flow, entry: Entry) -> int:
    return await flow.call(book, entry, key=entry.account)


@bank.workflow(expose=True, serial_by="account")
async def apply(flow: Flow, entry: Entry) -> int:
    """A withdrawal never overtakes the deposit that covers it."""
    return await flow.call(book, entry, key=entry.account)


@bank.workflow(expose=True)
async def settle(flow: Flow, size: tuple[int, int]) -> list[str]:
    """Credits so many accounts, so many at once, and charges one in a thousand, which fails."""
    accounts, concurrency = size
    entries = [Entry(f"account-{number}", 5 if number % 1_000 else -5) for number in range(accounts)]
    failed = await flow.map(book, entries, key=lambda entry: entry.account, concurrency=concurrency)
    return [it.failure.reason for it in failed]


def main() -> None:
    with TemporaryCluster(bank, flush_ms=8) as cluster:
        client = cluster.client
        client.start(settle, (3_000, 50), id="tonight")
        amounts = [100, -100, 30, -30, -1]
        for number, cents in enumerate(amounts):
            client.start(apply, Entry("ada", cents), id=f"event-{number}")
        print("balances:", [client.result(apply, id=f"event-{number}") for number in range(4)])
        print("failures:", client.result(settle, id="tonight"))


if __name__ == "__main__":
    main()
