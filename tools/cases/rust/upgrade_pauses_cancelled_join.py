"""Under 6fd6bd7e's SDK, a run is cancelled while it joins a signal and a step under a timeout. It is still winding up when the
worker's SDK is upgraded. Control: the next worker has 6fd6bd7e's SDK too. Needs `--worker`."""

from lab import CONTROL, SOURCE, main, need
import upgrade_lab as upgrade


def case(lab):
    upgrade.begin(lab, upgrade.release())
    run = lab.start("approval", "plain")
    need("the slow call", lambda: lab.calls("slow"))
    run.cancel()
    upgrade.wait_for_go(run)
    lab.open("slow")
    upgrade.restart_nodes(lab, SOURCE)
    upgrade.finish(lab)
    upgrade.roll_worker(lab, upgrade.release() if CONTROL else SOURCE)
    state, reason = upgrade.end_or_pause(lab, run)
    return state != "paused", f"expected the run to end; got {state}: {reason}"


main(case, starts_cluster=False)
