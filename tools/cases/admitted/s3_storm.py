#!/usr/bin/env python3
"""Backups to a bucket, each on the last, under load. One exchange in eight fails before or after it has acted, and commands and nodes are killed.
Each backup is then restored through the same faults. It must hold all that was confirmed before it began, whole rows, and both steps of each run or neither.
"""
import sys
import threading

sys.dont_write_bytecode = True
from s3_lab import *


def case():
    bucket, c, faults = Bucket(), Cluster(3, 3).begin(), []
    c.save(range(200))
    confirmed, versions, stop = [0] * 4, {key: 1 for key in range(200)}, threading.Event()

    def meddle(method, path, body, forward):
        if (dice := random.randrange(32)) > 3:
            return forward(body)
        faults.append(dice)
        dice & 1 and forward(body)
        return (503, [], b"<Error><Code>SlowDown</Code></Error>") if dice & 2 else None

    def client(n):
        while not stop.is_set():
            status, reply = c.flow("both", os.urandom(8).hex(), [f"a{n}", f"b{n}"], 90)
            assert (status, reply["output"]) == (200, confirmed[n] + 1), (status, reply)
            confirmed[n] += 1
            key = random.randrange(n, 200, 4)
            c.save([key], versions[key] + 1)
            versions[key] += 1
            time.sleep(0.1)

    bucket.meddle, made, tries, wrong = meddle, [], 0, []
    with ThreadPoolExecutor(4) as pool:
        clients = [pool.submit(client, n) for n in range(4)]
        try:
            while len(made) < 6 and tries < 60:
                tries, name, before = tries + 1, f"s3://backups/day {len(made)}", (list(confirmed), dict(versions))
                command = subprocess.Popen([c.program, "backup", "--dir", c.dir(0), "--out", name, *(["--base", made[-1][0]] if made else [])], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
                time.sleep(random.random() * 1.5)
                if (dice := random.random()) < 0.3:
                    command.kill()
                elif dice < 0.7:
                    c.kill(n := random.choice(c.all)), c.start(n)
                errors = command.communicate(timeout=90)[1]
                say(f"{name}: exit {command.returncode} {errors.strip()[-150:] if command.returncode > 0 else ''}")
                if command.returncode == 0 or "a backup exists" in errors:
                    made.append((name, *(before if command.returncode == 0 else last)))
                last = before  # noqa: F841
                within(20, c.is_well)
        finally:
            stop.set()
        [it.result() for it in clients]
    c.kill(*c.all)
    for number, (name, counts, rows) in enumerate(made):
        sh(c.program, "restore", "--from", name, "--dir", folder := f"{c.root}/new{number}", "--nothing-in-doubt")
        new = Restored(c.program, folder)
        for n, least in enumerate(counts):
            if not within(10, lambda: new.query("count", f"a{n}")[1] == new.query("count", f"b{n}")[1] >= least):  # noqa: B023
                wrong.append((name, n))
        wrong += [(name, key, it) for key, least in rows.items() if (it := new.query("read", f"k{key}"))[0] != 200 or it[1][0] < least or it[1][1] != 10]
        new.kill(0), shutil.rmtree(folder)
    assert len(made) == 6
    return not wrong, "sound backups", wrong[:5] or f"{len(made)} sound backups from {tries} commands, with {len(faults)} failed exchanges and {2 * sum(confirmed)} runs"


run(case, install)
