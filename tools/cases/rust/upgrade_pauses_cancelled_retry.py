"""Under 6fd6bd7e, a run is cancelled while a chain with an undo waits between two tries. It is still winding up when the nodes
are upgraded. Control: the nodes restart on 6fd6bd7e. Needs `--worker`."""

import time

from lab import CONTROL, SOURCE, main, need
import upgrade_lab as upgrade


def case(lab):
    upgrade.begin(lab, upgrade.release())
    run = lab.start("retried", "plain")
    need("the hold", lambda: lab.held("room"))
    need("the refusal", lambda: "the desk is busy" in str(run.history()))
    time.sleep(0.5)
    run.cancel()
    upgrade.wait_for_go(run)
    need("the undo", lambda: not lab.held("room"))
    upgrade.restart_nodes(lab, upgrade.release() if CONTROL else SOURCE)
    state, reason = upgrade.end_or_pause(lab, run)
    return state != "paused", f"expected the run to end as cancelled; got {state}: {reason}"


main(case, starts_cluster=False)
