"""After `init`, a count in `[nodes]` is raised. With `--removed`, a machine is taken out of `machines`.

The manual says that `up` refuses such an edit. The control edits a count in `[shards]`.
"""

import os
import re
import sys
from pathlib import Path

import lab
from fleet import Fleet


def case():
    fleet = Fleet("shop", "hello").new_file("127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5", "--shards", "greeter=2", "--nodes", "greeter=4")
    first = fleet.begin()
    first.stop()
    if lab.CONTROL:
        edited = fleet.text.replace('"greeter" = 2', '"greeter" = 3')
    elif "--removed" in sys.argv:
        edited = re.sub(r'(?m)^ *\{ name = "m3".*\n', "", fleet.text)
    else:
        edited = fleet.text.replace('"greeter" = 4', '"greeter" = 8')
    lab.need(edited != fleet.text, "a line to edit")

    fleet.write(edited).start("m0")
    lab.until(lambda: os.path.exists(first.dir + "/cluster.json") or first.process.poll() is not None, "`up`")
    said = Path(lab.path(first.name + ".log")).read_text().splitlines()[-1]
    has_refused = first.process.poll() is not None
    lab.need(not has_refused or "shop.toml" in said, said)
    return has_refused, "a refusal of the edit", said if has_refused else "`up` is ready"


lab.main(case, with_worker=False)
