"""Two runs make a blocking call of 5 s, with a time limit of 1 s and a concurrency of 1.

In the control the time limit is 30 s.
"""

from lab import *

WORKER = """
def send(name: str) -> str:
    print("begun", flush=True)
    time.sleep(5)
    print("ended", flush=True)
    return name
hook = shop.idempotent("hook", call=send, time_limit=30 if CONTROL else 1, limit=Limit(concurrency=1))
@shop.workflow(expose=True)
async def notify(flow: Flow) -> str:
    return await flow.call(hook, flow.id, key=flow.id)
serve(shop)
"""


def case(lab: Lab) -> tuple[bool, str, object]:
    lab.up()
    worker = lab.worker(WORKER)
    outputs = [it and it.get("output") for it in each(lambda name: lab.run("notify", name, seconds=60), "ab")]
    marks = [it for it in worker.output().split() if it in ("begun", "ended")]
    return (outputs, marks) == (["a", "b"], ["begun", "ended"] * 2), "two calls, one after the other", (outputs, marks)


main(case)
