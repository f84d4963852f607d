"""A run makes 9,900 steps at once, which have a limit that is never reached. Control: they have none."""

import asyncio

from lab import CONTROL, main, need


def application(tw, app):
    @app.handler(limit=None if CONTROL else tw.Limit(concurrency=10_000))
    async def mail(state: tw.State) -> None:
        pass

    @app.workflow(expose=True)
    async def newsletter(flow: tw.Flow) -> None:
        await asyncio.gather(*[flow.call(mail, key=str(reader)) for reader in range(9_900)])


def case(lab):
    lab.start("newsletter", "1")
    result = need("the run's end", lambda: lab.ended("newsletter", "1"), 200)
    return result["status"] == "succeeded", f"expected a success; got {str(result)[:300]}"


main(application, case)
