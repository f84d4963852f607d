"""An invoice is declined in a restored cluster, which is lost. It is approved in a second restore of the same backup, also lost.

The third restore lists both tries. It shows if the second cluster drew lower incarnations than the first; in the control, higher.
"""

import lab

MIDDLE = 1 << 47
TRIES = 8


def restore(bank, name, wants_high):
    """Restores until the incarnations are in the wanted half, or else takes the last try's."""
    for number in range(TRIES):
        cluster = lab.Cluster(f"{name}-{number}")
        cluster.restore(*([{"shop/dun": bank.lines()}, "--uncalled", "bank/charge"] if bank.log else [{}]))
        if wants_high in (None, cluster.up("--threads", "1").shards()[1]["incarnation"] > MIDDLE) or number == TRIES - 1:
            break
        cluster.lose()
    cluster.serve(bank, "bank", "shop").begin("shop/dun", "ada", 100)
    return cluster


def case():
    bank, old = lab.Bank(), lab.Cluster("old")
    old.up().serve(bank, "bank", "shop").backup()
    old.lose()
    bank.declines = True
    cluster = restore(bank, "first", not lab.CONTROL)
    lab.until(lambda: bank.log, "the first try")
    bank.declines = False
    for name, wants_high in [("second", lab.CONTROL), ("third", None)]:
        cluster.lose()
        cluster = restore(bank, name, wants_high)
        cluster.ask("PUT", "/v1/workflows/shop/dun/ada/signals/go/1", 1, done=(200, 202, 409, 410, 422))
        answer = cluster.finish("shop/dun", "ada", 100)
    return answer.get("output") == "approved", "both tries to be replayed in order, and success", answer


lab.main(case)
