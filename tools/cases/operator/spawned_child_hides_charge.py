"""A run spawns a child and ends, before the backup. The child charges after it, and that is listed under the parent's id.

After the restore the child takes another course. In the control the line has the child's id.
"""

import lab
from fleet import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    serve(old.up("--threads", "1"), bank).finish("shop/place", "ada", 0)
    old.backup()
    old.go("shop/fulfil", "ada-rest", "1")
    lab.need(old.finish("shop/fulfil", "ada-rest", "ada").get("output") == "approved", "the charge")
    old.lose()

    lists = {"shop/fulfil": [{**bank.lines()[0], "id": "ada-rest"}]} if lab.CONTROL else {"shop/place": bank.lines()}
    new.restore(lists, "--uncalled", "bank/pay,bank/bundle")
    serve(new.up("--threads", "1"), bank).ask("PUT", "/v1/workflows/shop/fulfil/ada-rest/signals/go/2", 0, done=(200, 202))
    answers = [new.finish("shop/fulfil", "ada-rest", "ada"), new.finish("shop/place", "ada", 0)]
    return "bank/charge" in str(answers), "the child or its parent to name the charge", answers


lab.main(case)
