"""A backup has a client's token, and only one machine is restored with `--keep-tokens`. Its `restore` must refuse, and say why.

In the control no machine has the flag.
"""

import lab
from fleet import Fleet


def case() -> tuple[bool, str, str]:
    old = lab.Cluster("old", "hello").up("--shards", "1")
    old.command("tokens", "create", "shop-front")
    old.backup()
    old.stop()
    fleet = Fleet("new", "hello").new_file("127.0.0.2,127.0.0.3,127.0.0.4", "--shards", "1").restore({}, on=["m0"])
    flags = [] if lab.CONTROL else ["--keep-tokens"]
    code, words = fleet["m1"].restore({}, *flags, "--config", fleet.file, "--machine", "m1", check=False)
    is_right = code == 0 if lab.CONTROL else code == 1 and "--keep-tokens on both" in words
    return is_right, "a refusal only if the machines differ", f"exit {code}: {words.splitlines()[-1]}"


lab.main(case, with_worker=False)
