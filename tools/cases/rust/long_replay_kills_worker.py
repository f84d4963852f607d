"""A workflow holds its thread for 50 ms between waits, 400 times. Its replay is done in one piece, so the next worker ends itself.

The control holds it for 5 ms.
"""

from lab import form, main, need, within


def case(lab):
    run = lab.start("report", form())
    need("the pages", lambda: lab.held("room"), 300)
    lab.deploy("1")
    run.signal("go", 7)
    within(300, lambda: lab.worker.poll() is not None or run.ended())
    result, code = run.ended(), lab.worker.poll()
    is_right = result and result["status"] == "succeeded" and code is None
    return is_right, "a success and a live worker", f"{result}, worker's exit code {code}"


main(case)
