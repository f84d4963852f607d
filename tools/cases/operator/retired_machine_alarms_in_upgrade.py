"""A machine was decommissioned under the release, and is off. The others run this build, and `finish-upgrade` is still to come.

The metrics must not call it a fault. The control runs `finish-upgrade`.
"""

import re
import time

import lab
from fleet import Fleet


def case():
    fleet = Fleet("shop", "hello", release=True).new_file("127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5")
    fleet.begin().command("decommission", "m3")
    fleet.stop()
    fleet.program = lab.program("hello")
    first = fleet.start("m0", "m1", "m2")["m0"].ready().settle()
    if lab.CONTROL:
        first.command("finish-upgrade")

    end = time.monotonic() + 20
    while (down := re.findall(r'(?m)^tidewater_node_up\{.*machine="m3".*\} 0$', first.ask("GET", "/metrics"))) and time.monotonic() < end:
        time.sleep(1)
    return not down, "no alarm about a machine that was retired for good", down or "none"


lab.main(case, with_worker=False)
