"""After the backup an invoice is declined, the run continues, and its successor's try is approved. Both are listed, in order.

In the control both tries are made by one run.
"""

import time

import lab
from tries_lab import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    workflow, input = ("shop/dun", 100) if lab.CONTROL else ("shop/remind", 2)
    serve(old.up(), bank).backup()
    bank.declines = True
    old.begin(workflow, "ada", input)
    if not lab.CONTROL:
        old.go(workflow, "ada", "due")
    lab.until(lambda: bank.log, "the first try")
    bank.declines = False
    old.go(workflow, "ada", "topped-up")
    lab.need(old.finish(workflow, "ada", input).get("output") == "approved", "the second try")
    old.lose()

    new.restore({workflow: bank.lines()}, "--uncalled", "bank/charge", "--uncalled", "bank/offer")
    serve(new.up(), bank).begin(workflow, "ada", input)
    for signal in ("due", "topped-up"):
        new.http("PUT", f"/v1/workflows/{workflow}/ada/signals/go/{signal}", 1)
        time.sleep(0.5)
    answer = new.finish(workflow, "ada", input)
    return answer.get("output") == "approved" and len(bank.log) == 2, "approved, with no new key", answer


lab.main(case)
