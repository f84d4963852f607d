"""Each try of a payment is a child. One is declined after the backup, and is the list's only line, under the parent's id.

After the restore, every later try is sent under its key. In the control the line has the child's id.
"""

import lab
from fleet import serve


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    serve(old.up("--threads", "1"), bank).backup()
    bank.declines = True
    old.begin("shop/collect", "ada", 4)
    lab.until(lambda: bank.log, "the first try")
    old.lose()
    bank.declines = False

    lists = {"shop/one_try": [{**bank.lines()[0], "id": "ada-0"}]} if lab.CONTROL else {"shop/collect": bank.lines()}
    new.restore(lists, "--uncalled", "bank/charge,bank/bundle")
    serve(new.up("--threads", "1"), bank).begin("shop/collect", "ada", 4)
    for number in range(3):
        new.ask("PUT", f"/v1/workflows/shop/collect/ada/signals/go/{number}", 1, done=(200, 202, 409, 410, 422))
    answer = new.finish("shop/collect", "ada", 4)
    return answer.get("output") == "approved", "a second try, which is approved", f"{len(bank.log)} keys at the bank, and {answer}"


lab.main(case)
