#!/usr/bin/env python3
"""A sound backup is restored from a bucket. One bit is flipped in one download: the second of the shard's file for node-0, then node-1, then node-2,
in three separate restores. The bit is in a counter, and makes 357 of 157.

--control: the flip is in the first download of each pair, the one whose checksum is taken.
"""
import re
import sys

sys.dont_write_bytecode = True
from s3_lab import *


def case():
    bucket, c = Bucket(), Cluster().begin()
    [c.bump("balance") for _ in range(157)]
    c.must("backup", "--out", "s3://backups/monday")
    c.kill(*c.all)
    got = []
    for spoiled in (3, 5, 7) if CONTROL else (4, 6, 8):
        seen = []

        def meddle(method, path, body, forward):
            status, headers, answer = forward(body)
            if path.endswith(".shard") and (found := re.search(rb"(?s)counts.{0,8}balance.{0,12}?(157)", answer)):
                seen.append(path)  # noqa: B023
                if len(seen) == spoiled:  # noqa: B023
                    answer = answer[:found.start(1)] + b"3" + answer[found.start(1) + 1:]
            return status, headers, answer

        bucket.meddle, folder = meddle, f"{c.root}/new{spoiled}"
        done = subprocess.run([c.program, "restore", "--from", "s3://backups/monday", "--dir", folder, "--nothing-in-doubt"], capture_output=True, text=True)
        assert seen, f"the counter is in no shard's file: {done.stderr}"
        say(f"download {spoiled} of {len(seen)} is spoiled: exit {done.returncode} {done.stderr.strip()[-60:]}")
        if done.returncode:
            got.append("refused")
        else:
            new = Restored(c.program, folder)
            assert within(30, new.is_well)
            got.append(new.query("count", "balance")[1])
            new.kill(0)
    return set(got) <= {157, "refused"}, "157 or a refusal from each restore", got


run(case, install)
