"""A call's identity has an array of objects. The list leaves out their field that is null, as the guide says to.

In the control the list has that null.
"""

import lab
from fleet import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    serve(old.up("--threads", "1"), bank).backup()
    lab.need(old.finish("shop/settle", "ada", 100).get("output") == "approved", "the charge")
    old.lose()

    item = {"invoice": "march", "note": None} if lab.CONTROL else {"invoice": "march"}
    line = {"id": "ada", "effect": "bank/bundle", "input": {"amount": 100}, "identity": {"items": [item]}}
    new.restore({"shop/settle": [line]}, "--uncalled", "bank/pay,bank/charge")
    answer = serve(new.up("--threads", "1"), bank).finish("shop/settle", "ada", 100)
    return len(bank.taken()) == 1, "one charge", f"{len(bank.taken())}, and {answer}"


lab.main(case)
