"""A child whose input is a `HashMap` times out, and is tried again with an equal map. Control: with a clone, which has the same order."""

from lab import form, main, warns
import twins_lab  # noqa: F401


def case(lab):
    run = lab.start("party_twice", form())
    lab.delay_slow_call()
    run.signal("go")
    result, held = run.result(), lab.held(*(f"room-{number}" for number in range(8)))
    is_right = len(held) == 8 or result["status"] != "succeeded" or warns(result)
    return is_right, f"expected a booking that succeeds to hold its 8 rooms; got {result}, and held: {held}"


main(case)
