"""A backup is made during a split of a worker's service, with calls under way. The restored `up` never writes cluster.json.

Without that file no worker has the new addresses or token. In the control there is no split.
"""

import os
import threading
import time
from pathlib import Path

import lab


def case():
    bank, old, new, answer, called = lab.Bank(), lab.Cluster("old"), lab.Cluster("new"), threading.Event(), threading.Event()
    take = bank.take
    bank.take = lambda *call: (called.set(), answer.wait(), take(*call))[2]
    old.up("--threads", "1").serve(bank, "bank", "shop")
    for number in range(24):
        old.begin("shop/order", f"order-{number}", 100)
    lab.need(called.wait(30), "a call")
    if not lab.CONTROL:
        lab.spawn([old.program, "grow", "--dir", old.dir, "--shards", "bank=6,shop=6"], "grow.log")
        lab.until(lambda: len(old.shards()) == 13, "the growth")
    old.backup()
    answer.set()
    for number in range(24):
        old.finish("shop/order", f"order-{number}", 100)
    old.lose()

    new.restore({"shop/order": bank.lines()}, "--uncalled", "bank/pay")
    new.start("--threads", "1")
    end = time.monotonic() + 30
    while not (is_ready := os.path.exists(new.dir + "/cluster.json")) and time.monotonic() < end:
        time.sleep(0.1)
    status = new.command("status", check=False)[1]
    lab.need(is_ready or "FILLING" in status, status)
    return is_ready, "cluster.json", "that" if is_ready else Path(lab.path("new.log")).read_text().splitlines()[-1]


lab.main(case)
