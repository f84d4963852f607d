#!/usr/bin/env python3
"""K12. Three backups, each on the one before. One bit flips in a file of the oldest, which is then deleted. The other two are restored.

--control: they are made without `--base`.
"""
import sys

sys.dont_write_bytecode = True
from lab import *


def has_stored_rows(c):
    """A backup has files of rows only once the shard's leader has finished a checkpoint, which one machine's folder does not show."""
    trial = f"{c.root}/trial"
    shutil.rmtree(trial, ignore_errors=True)
    done = c.operate("backup", "--out", trial)
    assert done.returncode == 0, done.stdout
    return bool(glob.glob(f"{trial}/*.rows"))


def case():
    c = Cluster().begin()
    c.save(range(150))
    assert within(60, lambda: used_mb(f"{c.data(0)}/settled-store") > 5 and has_stored_rows(c)), "no rows were stored"
    days = [f"{c.root}/{day}" for day in ("monday", "tuesday", "wednesday")]
    for base, day in zip([None, *days], days):
        done = c.operate("backup", "--out", day, *(["--base", base] if base and not CONTROL else []))
        assert done.returncode == 0, done.stdout
        c.bump()
    c.kill(*c.all)
    victim = max(glob.glob(f"{days[0]}/*.rows"), key=os.path.getsize)
    say(f"{os.path.relpath(victim, c.root)} has {os.stat(victim).st_nlink} links")
    flip(victim, os.path.getsize(victim) // 2)
    shutil.rmtree(days[0])
    tries = [subprocess.run([c.program, "restore", "--from", day, "--dir", f"{day}-new", "--nothing-in-doubt"], capture_output=True, text=True) for day in days[1:]]
    say(tries[-1].stderr.strip()[-200:])
    good = sum(it.returncode == 0 for it in tries)
    return good == 2, "the two later backups to stand alone", f"{good} of 2 restored"


run(case)
