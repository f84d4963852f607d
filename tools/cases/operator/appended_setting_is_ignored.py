"""An operator raises the retention with `echo 'retention_hours = 2160' >> cluster.toml`, and starts every machine anew.

The file that `init-cluster` writes ends in the table `[nodes]`, so the line lands there. `up` must obey it or refuse it.
The control puts the line at the top. The retention in force is read from a backup's manifest, which has each leader's own figure.
"""

import json
import os
from pathlib import Path

import lab
from fleet import Fleet

LINE = "retention_hours = 2160\n"


def case():
    fleet = Fleet("shop", "hello").new_file("127.0.0.2,127.0.0.3,127.0.0.4")
    first = fleet.begin()
    first.finish("greeter/greet", "order-1", "Ada")
    fleet.stop()

    fleet.write(LINE + fleet.text if lab.CONTROL else fleet.text + LINE).start()
    lab.until(lambda: os.path.exists(first.dir + "/cluster.json") or first.process.poll() is not None, "`up`")
    said = Path(lab.path(first.name + ".log")).read_text()
    expected = "a retention of 2160 hours, or a refusal of the line"
    if first.process.poll() is not None:
        lab.need("shop.toml" in said, said[-300:])
        return True, expected, said.splitlines()[-1]

    first.backup()
    shards = json.loads(Path(lab.path("backup/manifest.json")).read_text())["backup"]["shards"]
    hours = {it["capture"]["retention"] // 3_600_000_000 for it in shards}
    return hours == {2160}, expected, f"{sorted(hours)} hours, and `up` {'named' if 'retention' in said else 'said nothing of'} the line"


lab.main(case, with_worker=False)
