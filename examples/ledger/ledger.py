"""Moves money between two accounts in PostgreSQL. Each transaction takes effect exactly once, and needs no key."""

import os

from tidewater import Failure, Flow, RunFailed, Service
from tidewater.postgres import Postgres, Transaction
from tidewater.testing import TemporaryCluster

ledger = Service("ledger")
database = Postgres(os.environ.get("DATABASE_URL", ""))


async def add(transaction: Transaction, account: str, cents: int) -> int:
    query = "UPDATE accounts SET cents = cents + %(cents)s WHERE name = %(account)s AND cents + %(cents)s >= 0"
    updated = await transaction.execute(query + " RETURNING cents", {"account": account, "cents": cents})
    if row := await updated.fetchone():
        return int(row[0])
    raise Failure(f"{account} has no account, or too little in it")


@database.step(ledger)
async def deposit(transaction: Transaction, account: str, cents: int) -> int:
    return await add(transaction, account, cents)


@database.step(ledger, undo=deposit)
async def withdraw(transaction: Transaction, account: str, cents: int) -> int:
    return await add(transaction, account, -cents)


@ledger.workflow(expose=True)
async def pay(flow: Flow, payee: str) -> str:
    left = await withdraw("ada", 100)
    return f"ada has {left}, and {payee} has {await deposit(payee, 100)}"


def main() -> None:
    with TemporaryCluster(ledger, flush_ms=8) as cluster:
        with cluster.crash_after(withdraw, of="worker"):
            print("The worker dies just after a commit:", cluster.client.run(pay, "bob"))
        try:
            cluster.client.run(pay, "eve")
        except RunFailed as failed:
            print("A payment fails, and is undone:", failed)
        with cluster.crash_after(deposit, of="nodes"):
            print("Every node dies just after a commit:", cluster.client.run(pay, "bob"))


if __name__ == "__main__":
    main()
