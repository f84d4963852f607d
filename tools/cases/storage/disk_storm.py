#!/usr/bin/env python3
"""Load under kills, pauses, cut links, power cuts and one bad disk at a time: disk_storm.py SEED SECONDS MACHINES [FLAG OF `up`]...

Every exchange is recorded. Each counter's answers must be 1 to N in an order that fits real time, a repeated start must give
the same answer, and a read must show the last confirmed write. It needs root, for loop devices.
"""
import struct
import threading

from lab import *

SEED, SECONDS, MACHINES = map(int, sys.argv[1:4])


def case():
    dice, c = random.Random(SEED), Cluster(MACHINES, 1, *sys.argv[4:])
    [ext4(c.dir(n), 700) for n in c.all]
    c.begin()
    over, bumps, reads, wrong, versions, copies, harms, shards = threading.Event(), [], [], [], {}, {}, [], {"home": 1, "store": 1}

    def count(client):
        for turn in range(10**9):
            if over.is_set():
                return
            key, sent = f"c{random.randrange(12)}", time.time()
            if turn % 4:
                status, reply = c.flow("bump", id := f"{client}-{turn}", key, seconds=100)
                bumps.append((key, id, sent, time.time(), reply["output"])) if status == 200 and "output" in reply else wrong.append((id, status, reply))
            elif (answer := c.query("count", key, seconds=0))[0] == 200:
                reads.append((key, sent, time.time(), answer[1]))
            time.sleep(0.01)

    def write(client):
        for turn in range(1, 10**9):
            if over.is_set():
                return
            key, rows = f"w{client}-{random.randrange(150)}", random.randrange(8)
            if (answer := c.query("read", key, seconds=100)) != (200, versions.get(key, [0, 0])):
                wrong.append((key, versions.get(key), answer))
            if (answer := c.flow("save", f"{key}-{turn}", [key, turn, rows, 10_000], seconds=100))[0] != 200 or answer[1].get("output") != turn:
                wrong.append((key, turn, answer))
            versions[key] = [turn * bool(rows), rows]
            time.sleep(0.02)

    def cut_power(*machines):
        send(signal.SIGSTOP, *[c.ups[n] for n in machines])
        for n in machines:
            folder = os.open(c.dir(n), os.O_RDONLY)
            assert os.major(os.fstat(folder).st_dev) == 7 and os.path.ismount(c.dir(n)), "not this script's image"
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2)), os.close(folder)
        c.kill(*machines)
        for n in machines:
            assert within(20, lambda: subprocess.run(["umount", c.dir(n)], capture_output=True).returncode == 0)  # noqa: B023
            sh("mount", "-o", "loop,commit=60", f"{c.dir(n)}.img", c.dir(n))
        c.start(*machines)

    def spoil(n, how):
        data = c.data(n)
        files = sorted(it for it in glob.glob(f"{data}/{dice.choice(['*', 'flush-log/*', 'settled-store/*/*', 'settled-store/*/*'])}") if os.path.isfile(it) and os.path.getsize(it))
        file, old, part = dice.choice(files or [f"{data}/identity"]), copies.get(n), dice.choice(["flush-log", "settled-store"])
        if how == "flip":
            flip(file, dice.randrange(min(os.path.getsize(file), dice.choice([40, 100_000, 1 << 30]))))
        elif how == "shorten":
            os.truncate(file, dice.randrange(os.path.getsize(file)))
        elif how == "delete":
            os.remove(file)
        elif how == "lose-part":
            sh("rm", "-rf", file := f"{data}/{dice.choice([part, ''])}")
        elif old:
            file = part if how == "old-part" else ""
            if how != "laid-over":
                sh("rm", "-rf", f"{data}/{file}")
            sh("cp", "-aT", f"{old}/{file}", f"{data}/{file}")
        return file.replace(data, "")

    def copy(n):
        sh("rm", "-rf", place := f"{c.root}/copy{n}")
        subprocess.run(["cp", "-a", c.data(n), place], capture_output=True)
        copies[n] = place

    def harm(how, n):
        what = ""
        if how == "power":
            cut_power(*(what := dice.sample(c.all, dice.choice([1, 2, MACHINES]))))
        elif how == "pause":
            send(signal.SIGSTOP, c.ups[n]), time.sleep(dice.uniform(0.3, 2)), send(signal.SIGCONT, c.ups[n])
        elif how == "cut":
            sh("nft", f"table inet cut {{ chain input {{ type filter hook input priority 0; ip saddr 127.0.0.{n + 2} ip daddr != 127.0.0.1 drop; }}; }}")
            time.sleep(dice.uniform(0.5, 3)), sh("nft", "delete", "table", "inet", "cut")
        elif how == "fill":
            for m in (what := dice.sample(c.all, dice.choice([1, MACHINES]))):
                subprocess.run(["fallocate", "-l", "1G", f"{c.dir(m)}/ballast"], capture_output=True)
            time.sleep(dice.uniform(1, 5)), [os.remove(it) for it in glob.glob(f"{c.root}/m*/ballast")]
        elif how == "copy":
            copy(n)
        elif how == "split":
            shards[name := dice.choice(sorted(shards))] += 1
            with open(c.file, "a") as file:
                file.write(f"\n[[growth]]\nshards = {{ {name} = {shards[name]} }}\n")
            what = c.operate("grow", "--config", c.file).returncode
        elif how == "drain":
            what = [c.operate(word, f"m{n}").returncode for word in ("drain", "undrain")]
        else:
            c.kill(*(down := dice.choice([[n], c.all])))
            what = (spoil(n, how), down)
            sh("sync", "-f", c.dir(n))
            c.start(*down)
        harms.append(how), say(f"{how} m{n} {what}")

    clients = [threading.Thread(target=act, args=(n,), daemon=True) for n, act in enumerate([count] * 5 + [write] * 2)]
    [it.start() for it in clients]
    time.sleep(2), [copy(n) for n in c.all]
    kinds = ["power", "power", "pause", "cut", "fill", "copy", "split", "flip", "flip", "shorten", "delete", "lose-part", "old", "old", "old-part", "laid-over"] + ["drain"] * 2 * (MACHINES > 3)
    until = time.time() + SECONDS
    while time.time() < until and not wrong:
        harm(dice.choice(kinds), dice.choice(c.all))
        time.sleep(1.5)
        if not within(40, lambda: c.is_well() and all(c.ask("GET", "/v1/cluster", at=n)[0] == 200 for n in c.all)):
            say(c.operate("status").stdout + str({n: up.poll() for n, up in c.ups.items()}))
            return False, "the cluster to heal", f"none 40 s after {harms[-1]}"
        [shutil.rmtree(it, ignore_errors=True) for it in glob.glob(f"{c.root}/m*/nodes/*/set-aside/0*")]
        time.sleep(dice.uniform(0, 1.5))
    over.set(), [it.join() for it in clients]
    for key in {it[0] for it in bumps}:
        own = sorted((it for it in bumps if it[0] == key), key=lambda it: it[4])
        if [it[4] for it in own] != list(range(1, len(own) + 1)) or c.query("count", key) != (200, len(own)):
            wrong.append(("counts", key))
            continue
        latest = 0
        for it in own:
            latest = max(latest, it[2])
            wrong.extend([("order", it)] * (it[3] < latest))
        for read in (it for it in reads if it[0] == key):
            is_early = read[3] > len(own) or read[3] and own[read[3] - 1][2] > read[2]
            wrong.extend([("read", read)] * bool(is_early or any(it[3] < read[1] for it in own[read[3]:])))
    again = random.sample(bumps, min(len(bumps), 2000))
    wrong += [("again", it, got) for it, got in zip(again, each(again, lambda it: c.output("bump", it[1], it[0]))) if got != it[4]]
    wrong += [("rows", key, got) for key, got in zip(versions, each(versions, lambda key: c.query("read", key))) if got != (200, versions[key])]
    wrong += [line for n in c.all for line in c.log(n).replace(":\n", ": ").splitlines() if "panicked" in line]
    return not wrong, "no wrong answer or panic", f"{len(wrong)} {wrong[:3]} in {len(bumps)} runs, {len(reads)} reads and {len(harms)} faults"


run(case)
