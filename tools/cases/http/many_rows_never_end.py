"""One step of a Rust worker adds one to each of 4,000 rows, which is within every limit on a step.

The control has the same code linked into the nodes.
"""

import lab
import desk


def case():
    cluster = desk.start(workers=0 if lab.CONTROL else 1)
    desk.begin(cluster, "sweeping", [4000])
    left = desk.watch(cluster, 130 if "--long" in lab.sys.argv else 40)
    return not left, "the run ends, as it does at once when linked", left or "it did"


lab.main(case, lab.build_rust)
