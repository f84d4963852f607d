"""The hosts are written as absolute names, with a final dot, and resolve only on the machines themselves.

`init-cluster` must write their files, and the cluster must serve, with TLS too if the case is given `--tls`. The control has no dots.
"""

import sys
from pathlib import Path

import lab
from fleet import Fleet


def case():
    hosts = {f"tw{it}.shop.test{'' if lab.CONTROL else '.'}": f"127.0.0.{it}" for it in (2, 3, 4)}
    table = Path(lab.path("hosts"))
    table.write_text("127.0.0.1 localhost\n")
    Path(lab.path("nsswitch.conf")).write_text("passwd: files\ngroup: files\nhosts: files\n")
    for name in ("hosts", "nsswitch.conf"):
        lab.run("mount", "--bind", lab.path(name), "/etc/" + name)
    fleet = Fleet("shop", "hello")
    fleet.flags += ["--tls"] if "--tls" in sys.argv else []
    code, words = lab.run(fleet.program, "init-cluster", ",".join(hosts), "--out", fleet.file, check=False)
    if code == 0:
        table.write_text(table.read_text() + "".join(f"{address} {name} {name.rstrip('.')}\n" for name, address in hosts.items()))
        fleet.start().init(timeout=120)
        fleet["m0"].ready()
    return code == 0, "a cluster that serves", words.splitlines()[-1] if code else "one"


lab.main(case, with_worker=False)
