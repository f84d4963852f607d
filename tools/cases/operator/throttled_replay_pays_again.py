"""A listed payment is repeated under its key, and the bank turns that one request away, as with a 429. The run retries.

In the control the bank answers the repeat.
"""

import lab
from fleet import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    serve(old.up("--threads", "1"), bank).backup()
    lab.need(old.finish("shop/insist", "ada", 0).get("output") == "approved", "the payment")
    old.lose()

    take, refusals = bank.take, [] if lab.CONTROL else ["too many requests"]
    bank.take = lambda *call: refusals.pop() if refusals else take(*call)
    new.restore({"shop/insist": bank.lines()}, "--uncalled", "bank/charge,bank/bundle")
    answer = serve(new.up("--threads", "1"), bank).finish("shop/insist", "ada", 0)
    return len(bank.taken()) == 1, "one payment", f"{len(bank.taken())}, and {answer}"


lab.main(case)
