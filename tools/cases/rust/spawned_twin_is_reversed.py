"""A spawned child holds a room while its parent's own hold of it times out. The parent then takes the child's result.
Control: the child is spawned beside the hold, and not just before it."""

from lab import form, main, warns
import twins_lab  # noqa: F401


def case(lab):
    run = lab.start("beside_spawn", form())
    lab.delay_slow_call()
    result, held = run.result(), lab.held("room")
    is_right = bool(held) or result["status"] != "succeeded" or warns(result)
    return is_right, f"expected a booking that succeeds to hold its room; got {result}, and held: {held}"


main(case)
