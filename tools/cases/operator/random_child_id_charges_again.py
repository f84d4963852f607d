"""After the backup a run begins, and its child, named by `flow.uuid()`, charges. The call is listed under the child's id.

In the control the child's id follows from its parent's.
"""

import lab
from fleet import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    serve(old.up(), bank).backup()
    old.begin("shop/basket", "ada", not lab.CONTROL)
    old.go("shop/basket", "ada", "1")
    lab.need(old.finish("shop/basket", "ada", not lab.CONTROL).get("output") == "approved", "the first charge")
    old.lose()
    new.restore({"shop/order": bank.lines()}, "--uncalled", "bank/pay,bank/bundle")
    serve(new.up(), bank).begin("shop/basket", "ada", not lab.CONTROL)
    new.go("shop/basket", "ada", "1")
    answer = new.finish("shop/basket", "ada", not lab.CONTROL)
    return len(bank.taken()) == 1, "one charge", f"{bank.taken()}, and {answer}"


lab.main(case)
