"""An invoice is declined and then approved, both before the backup. 6fd6bd7e restores it with the whole log, and is upgraded.

The control stays on 6fd6bd7e.
"""

import os
import time

import lab
from tries_lab import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    old.program = new.program = os.path.join(os.environ["TIDEWATER_RELEASE"], "bin/tidewater")
    serve(old.up(), bank)
    bank.declines = True
    old.begin("shop/insist", "ada", 100)
    lab.until(lambda: bank.log, "the first try")
    bank.declines = False
    old.go("shop/insist", "ada", "topped-up")
    lab.until(bank.taken, "the second try")
    time.sleep(1)
    old.backup()
    old.lose()

    lines = [{**line, "effect": "bank/offer"} for line in bank.lines()]
    new.restore({"shop/insist": lines}, "--uncalled", "bank/charge", "--uncalled", "bank/pay")
    serve(new.up(), bank).stop()
    if not lab.CONTROL:
        new.program = lab.program("tidewater")
    serve(new.up(), bank).go("shop/insist", "ada", "ship")
    answer = new.finish("shop/insist", "ada", 100)
    return answer.get("output") == "shipped", "it ships", answer


lab.main(case)
