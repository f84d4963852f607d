"""A fallback is built, the first choice is refused, and `compensate` has no undo to run. Control: no `compensate`."""

from lab import form, main
import twins_lab  # noqa: F401


def case(lab):
    result = lab.start("fallback", form()).result()
    return result["status"] == "succeeded", f"expected the fallback to be sent; got {result}, and undos: {lab.calls('refund')}"


main(case)
