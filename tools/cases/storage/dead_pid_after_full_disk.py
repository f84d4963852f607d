#!/usr/bin/env python3
"""A node is killed while its machine's disk is full, and `up` starts it again. Room is then made. Control: the disk has room."""
from lab import *


def case():
    c = Cluster(3, 1, "--gateway", "http://127.0.0.1:9000")
    tmpfs(c.dir(0), 200)
    c.begin()
    listed = lambda: json.loads(Path(f"{c.dir(0)}/cluster.json").read_text())["nodes"][0]["pid"]
    old, filler = listed(), Path(f"{c.dir(0)}/other-files")
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M", *["count=1"] * CONTROL], capture_output=True, check=False)
    os.kill(old, signal.SIGKILL)
    assert within(30, lambda: listed() != old or "out of date" in Path(f"{c.root}/m0.out").read_text()), "the node was not restarted"
    filler.unlink()
    time.sleep(1.2)
    assert within(60, c.is_well), "the node has not caught up"
    is_true = within(15, lambda: listed() in members({c.ups[0].pid}))
    return is_true, "the running node's pid in cluster.json", f"{listed()}, where {old} was killed"


os.environ["DEPOT"] = f"{os.environ['TIDEWATER_BIN']}/skylark"
run(case)
