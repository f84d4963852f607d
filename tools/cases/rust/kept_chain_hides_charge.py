"""The nodes have been restarted from 6fd6bd7e on this build, and `finish-upgrade` has not run. In a worker, a chain that holds and
charges is raced by `&mut`, and dropped. The run later fails. Control: `finish-upgrade` has run. Needs `--worker`."""

import subprocess
import time

import lab as base
from lab import BIN, CONTROL, main, need, warns
import twins_lab


def case(lab):
    lab.start_cluster(twins_lab.release() / "bin/tidewater")
    new, base.APP = base.APP, twins_lab.program(twins_lab.release())
    lab.worker = lab.start_worker()
    lab.wait_until_ready()
    lab.restart_together(BIN / "tidewater")
    base.APP = new
    lab.deploy("2")
    if CONTROL:
        subprocess.run([BIN / "tidewater", "finish-upgrade", "--dir", lab.dir], check=True)
        time.sleep(2)
    run = lab.start("keep_and_fail", "plain")
    lab.delay_slow_call(2)
    need("the charge", lambda: lab.calls("charge"))
    time.sleep(1)
    run.signal("go")
    result = run.result()
    return warns(result), f"expected the failure to name the charge that its code never heard of; got {result}, and calls: {lab.calls('charge', 'refund')}"


base.build = twins_lab.build_both
main(case, starts_cluster=False)
