"""This build restores a backup of 6fd6bd7e onto as many machines. The new cluster must have no upgrade left to finish.

A backup tells the cluster's runtime version. The control restores onto four machines.
"""

import json
import os
from pathlib import Path

import lab


def version_of(cluster: lab.Cluster, backup: str) -> int:
    cluster.backup(backup)
    return json.loads(Path(lab.path(backup + "/manifest.json")).read_text())["backup"]["shape"]["layout"].get("runtime_version", 22)


def case() -> tuple[bool, str, object]:
    old, cluster = lab.Cluster("old", "hello"), lab.Cluster("new", "hello")
    old.program = os.environ["TIDEWATER_RELEASE"] + "/bin/hello"
    old.up("--shards", "1").settle().backup()
    old.lose()
    cluster.restore({}, "--machines", "4" if lab.CONTROL else "3")
    version = version_of(cluster.up().settle(), "second")
    return version > 22, "a runtime version above 22", version


lab.main(case, with_worker=False)
