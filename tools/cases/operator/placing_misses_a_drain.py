"""`undrain` waits for a machine to get its replicas back, and that machine is drained again. In the control it is not."""

from pathlib import Path

import lab


def case():
    cluster = lab.Cluster("cluster").up("--machines", "4").serve(lab.Bank(), "bank", "shop")
    cluster.command("drain", "m1")
    undrain = lab.spawn([cluster.program, "undrain", "m1", "--patience-s", "20", "--dir", cluster.dir], "undrain.log")
    lab.until(lambda: "placing shards" in Path(lab.path("undrain.log")).read_text(), "the first look")
    if not lab.CONTROL:
        cluster.command("drain", "m1")
    return undrain.wait() == 0, "`undrain` to stop waiting for a drained machine", f"exit {undrain.returncode}"


lab.main(case)
