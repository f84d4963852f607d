"""Under 6fd6bd7e a run races two holds of one room, and that release's undo of the loser frees the room. After the upgrade the run
must replay that undo, and must keep the next room for which it races two holds. Control: the run starts after the upgrade."""

from lab import CONTROL, SOURCE, main, need
import upgrade_lab as upgrade


def case(lab):
    upgrade.begin(lab, SOURCE if CONTROL else upgrade.release())
    run = lab.start("hedge", "plain")
    need("the slow call", lambda: lab.calls("slow"))
    lab.open("slow")
    upgrade.wait_for_go(run)
    need("the first race's undo", lambda: CONTROL or not lab.held("savoy"))
    upgrade.restart_nodes(lab, SOURCE)
    state, reason = upgrade.end_or_pause(lab, run)
    held, expected = lab.held("savoy", "ritz"), ["savoy"] * CONTROL + ["ritz"]
    return state == "succeeded" and held == expected, f"expected a success that holds {expected}; got {state}: {reason}, and held: {held}"


main(case, starts_cluster=False)
