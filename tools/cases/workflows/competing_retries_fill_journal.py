"""Three runs with nearly full journals retry a step without end, while its service refuses for 25 s. The step's limit is two at
a time. Control: it is three."""

import asyncio
import time

from lab import CONTROL, is_open, main, need, note, within


def application(tw, app):
    @app.handler
    async def prepare(state: tw.State) -> None:
        pass

    async def send_post(_: None) -> None:
        if not is_open("post"):
            note("refused")
            raise tw.Failure("busy", retryable=True)

    post = app.idempotent("post", call=send_post, limit=tw.Limit(concurrency=3 if CONTROL else 2))
    go = tw.Signal("go")

    @app.workflow(expose=True, signals=[go])
    async def pay(flow: tw.Flow) -> None:
        for _ in range(199):
            await asyncio.gather(*[flow.call(prepare, key=flow.id) for _ in range(50)])
        flow.label("status", "prepared")
        await flow.signal(go)
        await flow.call(post, None, key=flow.id, retry=tw.Retry(attempts=None, first_pause=0.1, longest_pause=0.1))


def case(lab):
    for id in "abc":
        lab.start("pay", id)
    need("the long journals", lambda: len(lab.runs("label=status:prepared")) == 3, 150)
    for id in "abc":
        lab.signal("pay", id, "go")
    need("a refusal", lab.notes)
    time.sleep(25)
    lab.open("post")
    results = [within(60, lambda id=id: lab.ended("pay", id)) for id in "abc"]
    return all(it and it["status"] == "succeeded" for it in results), f"expected three successes; got {results}"


main(application, case)
