"""Behind nginx with its defaults, one client sends bodies of 900 KB. Another sends small, valid requests.

With --no-token the first has no token. The control sends 70 KB, which is refused too. With a token, both have 1 MB more,
and nginx lets those through.
"""

import collections
import sys
from pathlib import Path

import lab


def case():
    cluster = lab.Cluster("hello").up()
    token = None if "--no-token" in sys.argv else cluster.token
    lab.nginx(cluster.hosts, location="client_max_body_size 2m;" if token else "")
    body = "x" * ((70_000 if lab.CONTROL else 900_000) + (1_000_000 if token else 0))
    large, small = collections.Counter(), collections.Counter()
    for number in range(300):
        large[lab.call(lab.PROXY, token, "PUT", "/v1/workflows/greeter/greet/large", body)[0]] += 1
        small[lab.call(lab.PROXY, cluster.token, "PUT", f"/v1/workflows/greeter/greet/{number}", "Ada")[0]] += 1
    lab.say(Path(lab.path("nginx.log")).read_text()[:1200])
    refusal = 413 if token else 401
    return set(large) == {refusal} and set(small) == {200}, f"{refusal} for each large body, and 200 for the others", f"large {dict(large)}, others {dict(small)}"


lab.main(case)
