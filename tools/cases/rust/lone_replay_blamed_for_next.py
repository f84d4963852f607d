"""A sound run is replayed alone, after two deaths of workers. Twice, another run waits for its turn and then ends the worker.

The sound run must not be paused for that. In the control, the other run does no harm.
"""

from lab import CONTROL, main, need


def case(lab):
    def is_replaying():
        return f"computing {lab.worker.pid}" in lab.calls("computing")

    def is_blamed():
        return "keeps killing" in (run.history().get("reason") or "")

    run = lab.start("audit", "")
    need("the pages", lambda: lab.held("room"), 300)
    lab.deploy("1")
    lab.open("compute")
    run.signal("go", 7)
    for death in range(4):
        need("the replay", lambda: is_replaying() or run.ended(), 120)
        if run.ended():
            break
        if death < 2:
            lab.worker.kill()
        else:
            CONTROL or lab.open("crash")
            other = lab.start("crash", "", id=str(death))
            need("the other run", lambda other=other: lab.worker.poll() is not None or other.ended(), 120)
            lab.worker.kill()
        lab.worker.wait()
        lab.worker = lab.start_worker()
    need("its end or its pause", lambda: run.ended() or is_blamed(), 120)
    result = run.ended()
    return result and result["status"] == "succeeded", "a success", result or run.history()["reason"]


main(case)
