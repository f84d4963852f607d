"""A run gets an early signal and joins some steps under 6fd6bd7e, and then sleeps through the whole upgrade, done as the changelog
says. Afterwards a join that has held a room loses a race to a second hold of that room. Needs `--worker`.

Control: nothing is upgraded. With `--fresh`, the run starts after the upgrade. Both keep the room.
With `--unfinished`, the worker is upgraded with no `finish-upgrade` before it."""

import sys

from lab import CONTROL, SOURCE, main, warns
import upgrade_lab as upgrade


def upgrade_all(lab):
    upgrade.restart_nodes(lab, SOURCE)
    if "--unfinished" not in sys.argv:
        upgrade.finish(lab)
    upgrade.roll_worker(lab, SOURCE)


def case(lab):
    is_fresh = "--fresh" in sys.argv
    upgrade.begin(lab, upgrade.release())
    if is_fresh:
        upgrade_all(lab)
    run = lab.start("trip", "plain")
    run.signal("note")
    upgrade.wait_for_go(run)
    if not (CONTROL or is_fresh):
        upgrade_all(lab)
    run.signal("go")
    result, held = run.result(), lab.held("room")
    print([step["name"] for step in run.history()["history"]["steps"][8:]])
    return bool(held) or warns(result), f"expected a booking that succeeds to hold its room; got {result}, and held: {held}"


main(case, starts_cluster=False)
