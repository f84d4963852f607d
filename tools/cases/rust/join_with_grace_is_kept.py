"""A join is raced by `&mut`, and then by value, and loses both times. Control: only the second race."""

from lab import form, main
import twins_lab  # noqa: F401


def case(lab):
    run = lab.start("grace", form())
    lab.delay_slow_call()
    result, held = run.result(), lab.held("a", "b")
    return not held, f"expected both chains of the dropped join to be undone; got {result}, and held: {held}"


main(case)
