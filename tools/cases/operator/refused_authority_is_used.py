"""One machine is handed an `authority.pem` that does not fit its certificate. Its log says that the old ones stay in use.

So the commands on that machine, and the clients that trust the file which its cluster.json names, must go on working.
The control hands it a certificate that does not fit its key, which is refused in the same words.
"""

import shutil
import ssl
import urllib.request
from pathlib import Path

import lab
from fleet import Fleet

HOSTS = "127.0.0.2,127.0.0.3,127.0.0.4"


def case():
    fleet = Fleet("shop", "hello").new_file(HOSTS)
    fleet.flags.append("--tls")
    first = fleet.begin()
    first.command("services")

    Fleet("next", "hello").new_file(HOSTS)
    name = "machine-m0.pem" if lab.CONTROL else "authority.pem"
    shutil.move(lab.path("next.certificates/" + name), lab.path("shop.certificates/" + name))
    lab.until(lambda: "the old ones stay in use" in Path(first.dir, "logs/node-0.log").read_text(), "the refusal")

    code, words = first.command("services", check=False)
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=first.info["authority"]))
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({}), trust).open(first.info["ingress"][0] + "/healthz", timeout=10).status
    except OSError as error:
        answer = error
    return (code, answer) == (0, 200), "a command and a client still work", f"the client got {answer}; the command {code}: {words[-200:]}"


lab.main(case, with_worker=False)
