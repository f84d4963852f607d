"""A long run retries a refused step without end, a second apart. The step's rate is 10,000 a day, and nobody else uses it. It is
refused once. Control: its journal is short."""

import time

from lab import CONTROL, is_open, main, need, note, within


def application(tw, app):
    @app.handler
    async def prepare(state: tw.State) -> str:
        return "x" * 900_000

    async def send_post(_: None) -> None:
        if not is_open("post"):
            note("refused")
            raise tw.Failure("busy", retryable=True)

    post = app.idempotent("post", call=send_post, limit=tw.Limit(rate=10_000, per=86_400))

    @app.workflow(expose=True)
    async def pay(flow: tw.Flow) -> None:
        for _ in range(0 if CONTROL else 2):
            await flow.call(prepare, key="ada")
        await flow.call(post, None, key="ada", retry=tw.Retry(attempts=None, first_pause=1, longest_pause=1))


def case(lab):
    lab.start("pay", "1")
    need("a refusal", lab.notes)
    lab.open("post")
    began = time.monotonic()
    result = within(65, lambda: lab.ended("pay", "1"))
    got = result or lab.history("pay", "1").get("waiting_for")
    return bool(result), f"expected another try within a minute; got {got} after {time.monotonic() - began:.0f} s"


main(application, case)
