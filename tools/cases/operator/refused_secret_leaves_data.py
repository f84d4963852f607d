"""The new cluster's secret was copied to a machine with mode 644, so `restore` refuses it. A refusal must change nothing.

In the control `restore` is refused for its list instead.
"""

import os
import re
from pathlib import Path

import lab
from fleet import Fleet


def case() -> tuple[bool, object, object]:
    old = lab.Cluster("old", "hello").up("--shards", "2")
    old.finish("greeter/greet", "visit", "Ada")
    old.backup()
    old.stop()
    fleet = Fleet("new", "hello").new_file("127.0.0.2,127.0.0.3,127.0.0.4")
    machine, flags = fleet["m0"], ("--config", fleet.file, "--machine", "m0")
    mark = re.search("`id` with `([^`]*)`", machine.restore({}, *flags, check=False)[1])[1]
    fleet.write(re.sub(r'(?m)^id = "(.*)"', lambda it: f'id = "{it[1]}{mark}"', fleet.text))
    lab.need(not os.path.exists(machine.dir), "the first refusal left its folder")
    if not lab.CONTROL:
        os.chmod(lab.path("new.secret"), 0o644)
    code, words = machine.restore({"greeter/greet": []} if lab.CONTROL else {}, *flags, check=False)
    lab.need(code == 1 and ("empty" if lab.CONTROL else "secret") in words, words)
    left = [it for it in Path(machine.dir).rglob("*") if it.is_file()]
    stored = sum("settled-store" in it.parts for it in left)
    return not left, "a refusal that leaves no file", f"{len(left)} files, of which {stored} are the restored store's"


lab.main(case, with_worker=False)
