"""A cluster of workers is restored with a file whose `[shards]` has each service, as the manual says. One machine then loses its folder.

Its `up` must fetch the layout and catch up. In the control `[shards]` is left empty.
"""

import shutil
from pathlib import Path

import lab
from fleet import Fleet


def case() -> tuple[bool, object, object]:
    old = lab.Cluster("old").up().serve(lab.Bank(), "bank", "shop")
    old.backup()
    old.stop()
    fleet = Fleet("new").new_file("127.0.0.2,127.0.0.3,127.0.0.4")
    if not lab.CONTROL:
        fleet.write(fleet.text.replace("\n[shards]\n", "\n[shards]\nbank = 3\nshop = 3\n"))
    fleet.restore({}).begin().settle()
    lost = fleet["m2"].ready()
    lost.stop()
    shutil.rmtree(lost.dir)
    fleet.start("m2")
    lab.until(lambda: lost.process.poll() is not None or Path(lost.dir, "cluster.json").exists(), "`up`")
    code = lost.process.poll()
    return code is None, "the machine rejoins", f"exit {code}: {lost.process.output().splitlines()[-1]}"


lab.main(case)
