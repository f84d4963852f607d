"""A child's payment is declined before the backup. The whole log lists it under the parent's id. After the restore a second child tries.

The control lists only the calls since the backup: none.
"""

import time

import lab
from tries_lab import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    serve(old.up(), bank)
    bank.declines = True
    old.begin("shop/delegate", "ada", 100)
    lab.until(lambda: bank.log, "the first try")
    bank.declines = False
    time.sleep(1)
    old.backup()
    old.lose()

    if lab.CONTROL:
        new.restore({})
    else:
        new.restore({"shop/delegate": bank.lines()}, "--uncalled", "bank/charge", "--uncalled", "bank/offer")
    serve(new.up(), bank).go("shop/delegate", "ada", "topped-up")
    answer = new.finish("shop/delegate", "ada", 100)
    return answer.get("output") == "approved", "the new try is approved", f"{answer}; the bank has seen {len(bank.log)} key"


lab.main(case)
