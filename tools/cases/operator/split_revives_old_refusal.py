"""Runs are declined and continue, before and after their shards split. All that is in the backup, and the whole log is listed.

The control has no split.
"""

import time

import lab
from tries_lab import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    ids = [f"r{number}" for number in range(60)]
    serve(old.up(), bank)
    bank.declines = True
    for id in ids:
        old.begin("shop/remind", id, 3)
    for number in (1, 2):
        for id in ids:
            old.go("shop/remind", id, f"due-{number}")
        lab.until(lambda tries=number: len(bank.log) == tries * len(ids), "the tries")
        time.sleep(0.5)
        if number == 1 and not lab.CONTROL:
            old.command("grow", "--shards", "6")
            time.sleep(3)
    old.backup()
    old.lose()

    bank.declines = False
    new.restore({"shop/remind": bank.lines()}, "--uncalled", "bank/charge", "--uncalled", "bank/offer")
    serve(new.up(), bank)
    for id in ids:
        new.go("shop/remind", id, "topped-up")
    wrong = [it for id in ids if (it := new.finish("shop/remind", id, 3)).get("output") != "approved"]
    return not wrong, "all 60 new tries are approved", f"{len(wrong)} are not: {wrong[:1]}"


lab.main(case)
