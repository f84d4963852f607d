"""`init --config` is run for machines that are off loopback with `--no-tls`. With `--tls`, they are on loopback with that flag.

It has the secret and reaches them, so the cluster must begin. The control starts them with neither flag.
"""

import os
import sys

import lab
from fleet import Fleet


def case():
    network, flag = ("127.0.0", "--tls") if "--tls" in sys.argv else ("10.9.0", "--no-tls")
    hosts = [f"{network}.{it}" for it in (2, 3, 4)]
    for host in hosts:
        lab.run("ip", "address", "add", host, "dev", "lo")
    fleet = Fleet("shop", "hello").new_file(",".join(hosts))
    fleet.flags += [] if lab.CONTROL else [flag]
    fleet.start()
    lab.until(lambda: all(os.path.exists(fleet[name].dir + "/plan.json") for name in fleet.names), "`up`")
    code, words = lab.run(fleet.program, "init", "--config", fleet.file, check=False)
    fleet.init()
    return code == 0, "a cluster that begins", f"exit {code}: {words.splitlines()[-1]}"


lab.main(case, with_worker=False)
