"""3,000 runs, started together, each ask a server that always answers in 2 s. Their Rust handler has a limit of 3 s.

The control starts them 500 at a time, so that no handler waits for one of the worker's 512 threads.
"""

import lab
import desk

RUNS = 3000


def case():
    cluster, batch = desk.start(), 500 if lab.CONTROL else RUNS
    for first in range(0, RUNS, batch):
        desk.begin(cluster, "asking", [2000] * batch, first)
        left = desk.watch(cluster, 40)
    return not left, f"all {RUNS} runs end, since no call of the handler takes over 2 s", left or "they did"


lab.main(case, lab.build_rust)
