"""A child that holds a room times out. Its parent names an undo with `flow.undo_with`, and holds that room itself.
Control: the undo is the chain's own."""

from lab import form, main, warns
import twins_lab  # noqa: F401


def case(lab):
    run = lab.start("after_child", form())
    lab.delay_slow_call()
    result, held = run.result(), lab.held("room")
    is_right = bool(held) or result["status"] != "succeeded" or warns(result)
    return is_right, f"expected a booking that succeeds to hold its room; got {result}, and held: {held}"


main(case)
