"""The tests' application, whose steps run the SQL that they are given. `app.mjs` is the same in TypeScript."""

import asyncio
import os
import sys
from datetime import timedelta
from typing import Any

from tidewater import Failure, Flow, Retry, Service, Signal, serve
from tidewater.postgres import Postgres, Transaction
from tidewater.testing import Simulation

bank, database, go = Service("bank", shards=1), Postgres(os.environ["DATABASE_URL"]), Signal("go")
QUICKLY = Retry(attempts=None, first_pause=0.01, longest_pause=0.1)


class Declined(Failure):
    code = 0


async def execute(transaction: Transaction, statements: list[str]) -> Any:
    """Gives the last value that a statement has returned. It uses its argument up."""
    result: Any = None
    while statements:
        match statement := statements.pop(0):
            case "unstorable":
                result = object()
            case "nest":
                await tick()
            case _:
                cursor = await transaction.execute(statement)
                result = (await cursor.fetchall())[0][0] if cursor.description else result
        if result == "decline":
            declined = Declined("no funds")
            declined.code = 51
            raise declined
    return result


@database.step(bank)
async def reverse(transaction: Transaction, statements: list[str]) -> None:
    await transaction.execute("INSERT INTO entries (name) SELECT 'undo ' || name FROM entries WHERE name = 'undone'")


@database.step(bank)
async def tick(transaction: Transaction) -> None:
    await transaction.execute("INSERT INTO entries (name) VALUES ('tick')")


STEPS = {
    "endless": database.step(bank, name="endless", retry=QUICKLY)(execute),
    "once": database.step(bank, name="once", retry=Retry(attempts=1))(execute),
    "serial": database.step(bank, name="serial", retry=Retry(attempts=1), isolation="serializable")(execute),
    "undoable": database.step(bank, name="undoable", undo=reverse)(execute),
    "hurried": database.step(bank, name="hurried", time_limit=2)(execute),
}


@bank.workflow(expose=True, signals=[go])
async def script(flow: Flow, steps: list[list[str]]) -> list[Any]:
    results = []
    for name, *statements in steps:
        if name == "wait":
            await flow.signal(go)
        else:
            results.append(await (tick() if name == "tick" else STEPS[name](statements)))
    return results


def without_a_cluster(server: str) -> None:
    """Ticks as a function, in two simulations, and in one with a mock."""
    asyncio.run(tick())
    mocks: Any
    for mocks in {}, {}, {tick: lambda: None}:
        with Simulation(bank, mocks=mocks, server=server) as simulation:
            simulation.run(script, [["tick"]], id="same")


if __name__ == "__main__":
    if sys.argv[1:2] == ["forget"]:
        print(asyncio.run(database.forget(timedelta(days=int(sys.argv[2])))))
    elif sys.argv[1:2] == ["test"]:
        without_a_cluster(sys.argv[2])
    else:
        serve(bank)
