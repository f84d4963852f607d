"""Times workflows of one and of three transactions: as steps in PostgreSQL, with a table of keys by hand, and on DBOS.

It takes the arguments of `three_steps.py`, and needs the same. It also times a transaction's statements, without its
commit, which is the most that running them before the barrier could save.
"""

import functools
import time
from collections.abc import Awaitable, Callable

import psycopg
from dbos import DBOS, SQLAlchemyDatasource
from psycopg_pool import AsyncConnectionPool
from tidewater import Flow, Service, current_call
from tidewater.postgres import Postgres, Transaction
from tidewater.testing import TemporaryCluster

import by_turns

SCHEMA = """CREATE TABLE totals (name text PRIMARY KEY, total integer NOT NULL);
            CREATE TABLE keys (key text PRIMARY KEY, result integer)"""
ADD = "INSERT INTO totals VALUES (%s, 1) ON CONFLICT (name) DO UPDATE SET total = totals.total + 1 RETURNING total"


async def add(transaction: Transaction, name: str) -> int:
    [(total,)] = await (await transaction.execute(ADD, [name])).fetchall()
    return int(total)


def by_hand(url: str, statements_ms: list[float]) -> Callable[[str], Awaitable[int]]:
    pool = AsyncConnectionPool(url, open=False)

    async def add_once(name: str) -> int:
        await pool.open()
        key, began = current_call().idempotency_key, time.perf_counter()
        async with pool.connection() as transaction:
            if not (await transaction.execute("INSERT INTO keys VALUES (%s) ON CONFLICT DO NOTHING", [key])).rowcount:
                found = await transaction.execute("SELECT result FROM keys WHERE key = %s", [key])
                return int((await found.fetchall())[0][0])
            total = await add(transaction, name)
            await transaction.execute("UPDATE keys SET result = %s WHERE key = %s", [total, key])
            statements_ms.append(1000 * (time.perf_counter() - began))
        return int(total)

    return add_once


def on_dbos(url: str) -> Callable[[int, str], int]:
    DBOS(config={"name": "totals", "system_database_url": url, "log_level": "ERROR"})
    source = SQLAlchemyDatasource.create(url.replace("postgresql:", "postgresql+psycopg:"))

    @source.transaction(isolation_level="READ COMMITTED")
    def add(name: str) -> int:
        return source.sql_session().connection().exec_driver_sql(ADD, (name,)).scalar_one()

    @DBOS.workflow()
    def add_up(count: int, name: str) -> int:
        return [add(name) for _ in range(count)][-1]

    DBOS.launch()
    return add_up


def main() -> None:
    options, app = by_turns.read_options(), Service("totals")
    statements_ms: list[float] = []
    with by_turns.postgres(options) as url:
        with psycopg.connect(url) as connection:
            connection.execute(SCHEMA)
        steps: dict[str, Callable[[str], Awaitable[int]]] = {
            "step": Postgres(url).step(app)(add),
            "by hand": app.step(by_hand(url, statements_ms)),
        }

        @app.workflow(expose=True)
        async def add_up(flow: Flow, job: tuple[str, int]) -> int:
            return [await steps[job[0]](flow.id) for _ in range(job[1])][-1]

        dbos = on_dbos(url)
        with TemporaryCluster(app, flush_ms=options.flush_ms, server=options.tidewater) as cluster:

            def run(way: str, count: int, name: str) -> int:
                return cluster.client.run(add_up, (way, count), id=name)

            def compare(count: int) -> None:
                systems = {way: functools.partial(run, way, count) for way in steps}
                systems["dbos"] = functools.partial(dbos, count)
                by_turns.compare(options, {f"{count} {way}": it for way, it in systems.items()}, lambda _: count)

            compare(1)
            compare(3)
        DBOS.destroy()
    by_turns.show("statements", statements_ms)


if __name__ == "__main__":
    main()
