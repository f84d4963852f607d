"""An endless retry of a payment is declined, its shard splits, and a later try is taken but gets no answer. The run pauses, and is killed.

No fault. Control: the shard does not split.
"""

import asyncio
import subprocess

from lab import CONTROL, SetUpFailed, is_open, main, need, note


def application(tw, app):
    bank, bug = tw.Service("bank", shards=1), tw.Signal("bug", None)

    async def send(order: str) -> str:
        if not is_open("funds"):
            note("declined")
            raise tw.Failure("declined: no funds", retryable=True)
        note("paid")
        raise ConnectionError("the answer was lost")

    pay = bank.idempotent("pay", call=send)

    @app.handler
    async def item(state: tw.State) -> None:
        pass

    @app.workflow(expose=True, signals=[bug])
    async def order(flow: tw.Flow) -> None:
        async def faulty():
            await flow.signal(bug)
            raise KeyError("a bug, which pauses the run")

        # A long journal, as some hundreds of refusals would also leave.
        await asyncio.gather(*(flow.call(item, key=str(it)) for it in range(1000)))
        await asyncio.gather(flow.call(pay, flow.id, key=flow.id, retry=tw.Retry(attempts=None, first_pause=0.1, longest_pause=0.3)), faulty())

    return [app, bank]


def case(lab):
    lab.wait_until_ready("bank")
    lab.start("order", "1")
    need("refusals", lambda: len(lab.notes("declined")) >= 3)
    if not CONTROL and subprocess.run([lab.program, "grow", "--dir", lab.dir, "--shards", "bank=2"], capture_output=True, check=False).returncode:
        raise SetUpFailed("`grow` failed")
    lab.open("funds")
    need("the payment", lambda: len(lab.notes("paid")) >= 2)
    lab.signal("order", "1", "bug")
    need("the pause", lambda: "KeyError" in str(lab.history("order", "1")))
    lab.kill("order", "1")
    reason = need("the kill's end", lambda: lab.ended("order", "1"))["reason"].split(" Happened")[0]
    return "may still happen (1): step 1000" in reason, f"expected a payment that the bank took without an answer to be in doubt; got: {reason}"


main(application, case)
