"""A hold is raced by `&mut`, and never awaited again. Once it is back, the code calls `compensate`, and returns `Ok`.
Control: the code drops the future first."""

import time

from lab import form, main
import twins_lab  # noqa: F401


def case(lab):
    run = lab.start("keep_and_compensate", form())
    lab.delay_slow_call(2)
    time.sleep(1)
    run.signal("go")
    result, held = run.result(), lab.held("room")
    return not held, f"expected `compensate` to release the room; got {result}, and held: {held}"


main(case)
