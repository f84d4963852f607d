#!/usr/bin/env python3
"""One bit is flipped on its way to the bucket, in one upload of a backup.

--control: none is.
"""
import sys

sys.dont_write_bytecode = True
from s3_lab import *


def case():
    bucket, c, flipped = Bucket(), Cluster().begin(), []
    c.save(range(20))

    def meddle(method, path, body, forward):
        if method == "PUT" and len(body) > 100_000 and not flipped and not CONTROL:
            flipped.append(path)
            body = body[:50_000] + bytes([body[50_000] ^ 1]) + body[50_001:]
        return forward(body)

    bucket.meddle = meddle
    made = c.operate("backup", "--out", "s3://backups/monday")
    assert flipped or CONTROL
    done = subprocess.run([c.program, "restore", "--from", "s3://backups/monday", "--dir", f"{c.root}/new", "--nothing-in-doubt"], capture_output=True, text=True)
    got = f"exit {made.returncode} from `backup`, and {done.returncode} from `restore` {done.stderr.strip()[-50:]}"
    return made.returncode != 0 or done.returncode == 0, "`backup` to exit with 0 only if the backup is whole", got


run(case, install)
