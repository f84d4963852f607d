"""On Python 3.15, a consumer's loop catches everything, as a bare `except:` does, and the worker drops the run from its cache.

The control runs the same code on Python 3.14. Both come from conda-forge.
"""

import lab

VERSION = "3.14" if lab.CONTROL else "3.15"
CODE = """
job = Signal("job", int)
@shop.workflow(expose=True, signals=[job])
async def consume(flow: Flow) -> int:
    skipped = 0
    while not flow.is_cancelled:
        try:
            if 100 // await flow.signal(job) == 1:
                break
        except:
            skipped += 1
    return skipped
@shop.workflow(expose=True)
async def other(flow: Flow) -> int:
    return len([[] for _ in range(300_000)])
serve(shop, cached_runs=2)
"""


def case(it):
    it.up()
    worker = it.worker(CODE, under=("sh", "-c", 'exec "$0" "$2"', lab.python_of(VERSION)))
    for name in range(4):
        it.start("consume", name)
    ended = 0
    while ended < 5 and it.run("other", ended, seconds=25):
        ended += 1
    print(worker.output()[-600:])
    return ended == 5 and worker.poll() is None, "5 other runs end, and the worker lives", f"{ended} ended, and its exit code is {worker.poll()}"


lab.main(case, lambda: lab.python_of(VERSION))
