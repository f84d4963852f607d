"""A run waits for its first step while `finish-upgrade` runs, and only afterwards races two holds of one room.
Control: the run starts just after `finish-upgrade`."""

from lab import CONTROL, SOURCE, main, need, warns
import upgrade_lab as upgrade


def case(lab):
    upgrade.begin(lab, upgrade.release())
    upgrade.roll_nodes(lab, SOURCE)
    if CONTROL:
        upgrade.finish(lab)
    run = lab.start("hedge", "plain")
    need("the slow call", lambda: lab.calls("slow"))
    upgrade.finish(lab)
    lab.open("slow")
    result, held = run.result(), lab.held("room")
    return bool(held) or warns(result), f"expected a booking that succeeds to hold its room; got {result}, and held: {held}"


main(case, starts_cluster=False)
