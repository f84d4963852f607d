"""A run copies 40 files of 500 KB, each by a chain that fetches it and hands it to a store. The fetch has a limit that is never
reached. With `--lines`, it sends 400 chains that have one limited step ten times, with tiny values. Control: there is no limit."""

import sys

from lab import CONTROL, main, need


def application(tw, app):
    limit = None if CONTROL else tw.Limit(concurrency=100)

    async def send_fetch(_: int) -> str:
        return "x" * 500_000

    async def send_store(content: str) -> int:
        return len(content)

    fetch, store = app.idempotent("fetch", call=send_fetch, limit=limit), app.idempotent("store", call=send_store)

    @app.handler(limit=limit)
    async def add(state: tw.State, total: int) -> int:
        return total + 1

    @app.workflow(expose=True)
    async def copy(flow: tw.Flow) -> int:
        return sum([await flow.chain(file).step(fetch, key=str(file)).step(store, key=str(file)) for file in range(40)])

    @app.workflow(expose=True)
    async def count(flow: tw.Flow) -> int:
        total = 0
        for _ in range(400):
            chain = flow.chain(total)
            for key in range(10):
                chain = chain.step(add, key=str(key))
            total = await chain
        return total


def case(lab):
    workflow = "count" if "--lines" in sys.argv else "copy"
    lab.start(workflow, "1")
    result = need("the run's end", lambda: lab.ended(workflow, "1"), 50)
    return result["status"] == "succeeded", f"expected success within the size limits; got {result}"


main(application, case)
