"""A chain times out on an external system that hangs, and the run spawns an unrelated child to call for help.
Control: the chain has no undo."""

from lab import form, main, need, within
import twins_lab  # noqa: F401


def case(lab):
    lab.start("escalate", form())
    need("the slow call", lambda: lab.calls("slow"))
    has_run = within(15, lambda: lab.once("GET", "/v1/workflows/app/ping/help")[0] == 200)
    return has_run, f"expected the child to start after the timeout of 1 s; within 15 s it has run: {has_run}"


main(case)
