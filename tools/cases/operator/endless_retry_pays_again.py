"""A run with a long journal retries a declined payment without end. It is approved after the backup, and again after the restore.

The list has every try, with its identity and key. In the control the journal is short.
"""

import lab
from fleet import serve


def case():
    bank, old, new, steps = lab.Bank(), lab.Cluster("old"), lab.Cluster("new"), 0 if lab.CONTROL else 1100
    bank.declines = True
    serve(old.up("--threads", "1"), bank).begin("shop/insist", "ada", steps)
    lab.until(lambda: len(bank.log) >= 3, "some tries")
    since = len(bank.log)
    old.backup()
    tries = len(bank.log)
    lab.until(lambda: len(bank.log) >= tries + 3, "more tries")
    bank.declines = False
    lab.need(old.finish("shop/insist", "ada", steps).get("output") == "approved", "the payment")
    old.lose()

    new.restore({"shop/insist": bank.lines(since)}, "--uncalled", "bank/charge,bank/bundle")
    answer = serve(new.up("--threads", "1"), bank).finish("shop/insist", "ada", steps)
    for call in bank.log:
        lab.say(call["key"], call["answer"])
    return len(bank.taken()) == 1 and "output" in answer, "one payment", f"{len(bank.taken())}, and {answer}"


lab.main(case)
