"""New nodes, and a worker with 6fd6bd7e's SDK. A loop joins two signals and charges for them, and later loses to its timeout.
Control: a worker with this SDK. Needs `--worker`."""

import lab as base
from lab import CONTROL, form, main, need
import twins_lab


def case(lab):
    if not CONTROL:
        base.APP = twins_lab.program(twins_lab.release())
    lab.deploy("2")
    run = lab.start("orders", form("bare"))
    run.signal("go", 1)
    run.signal("go", 2)
    charges = need("the charge", lambda: lab.calls("charge"))
    result = run.result()
    return not result.get("unread_signals"), f"expected signals that were charged for to count as read; got {result}, and calls: {charges}"


base.build = twins_lab.build_both
main(case)
