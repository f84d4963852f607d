"""One `HttpClient` has 40,000 calls of `result` open, for runs that wait for signals, in a healthy cluster.

The control spreads them over six clients, so that none needs more than its connection's 8,192 streams.
"""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import lab


def case():
    cluster = lab.Cluster("tidewater").up()
    cluster.serve("shop")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda it: cluster.ask("PUT", f"/v1/workflows/shop/wait/t{it}?wait=false", "note", done=(202,)), range(1000)))
    program = lab.under("CARGO_TARGET_DIR", "release/http-waiting_client")
    outcomes = json.loads(subprocess.check_output([program, cluster.dir, "6" if lab.CONTROL else "1"], timeout=120))
    lab.need(all(it.startswith(("still", "Unavailable")) for it in outcomes), outcomes)
    return outcomes == {"still waiting": 40_000}, "`result` waits however long the run takes", outcomes


lab.main(case, lab.make_venv, lab.build_rust)
