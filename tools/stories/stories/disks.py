"""Folders that go away, damaged files, and slow disks."""

import os
import json
import shutil
import subprocess
import time
from pathlib import Path

from harness import *


def hello_without_up():
    """Its nodes are the story's own children, so that nothing else touches their folders."""
    hello = OneHost("hello", "--flush-ms", "0")
    hello.stop()
    hello.start(0, 1, 2)
    need("every shard to catch up", hello.is_well)
    return hello


def visit(hello, name, first, last):
    numbers = list(range(first, last + 1))
    need(f"the visits of {name}", lambda: [greet(hello, f"{name}-{it}", name) for it in numbers] == numbers, seconds=0)


def await_checkpoint():
    time.sleep(6)


@story(seconds=60)
def a_folder_that_is_moved_away_and_back_loses_nothing(is_control):
    """The whole cluster's folder has another name for 8 s. Control: it stays."""
    hello = hello_without_up()
    visit(hello, "Ada", 1, 100)
    await_checkpoint()
    away = hello.folder() if is_control else "elsewhere"
    os.rename(hello.folder(), away)
    until, acknowledged = time.monotonic() + 8, 100
    while time.monotonic() < until:
        acknowledged = greet(hello, f"late-{acknowledged}", seconds=1) or acknowledged
        time.sleep(0.2)
    os.rename(away, hello.folder())

    time.sleep(3)
    if (next_visit := greet(hello, "after", seconds=15)) is None:
        end(*hello.by_hand.values())
        hello.start(0, 1, 2)
        next_visit = greet(hello, "after")
    demand(next_visit and next_visit > acknowledged, f"after {acknowledged} acknowledged visits the next is {next_visit}")


@story(seconds=45)
def a_replica_whose_folder_vanishes_is_rebuilt(is_control):
    """One shard's folder goes, on one running node. Control: its files go, and the folder stays."""
    hello = hello_without_up()
    visit(hello, "Ada", 1, 1)
    await_checkpoint()
    folder = hello.data(2) / "settled-store/2"
    shutil.rmtree(folder)
    if is_control:
        folder.mkdir()
    for number in range(100):
        greet(hello, f"later-{number}")
        time.sleep(0.2)
    demand(within(10, hello.is_well), f"after 30 s the replica is not rebuilt, and has logged {hello.log(2).count('ERROR')} errors")


@story(seconds=135, needs=["cc"])
def an_unreadable_sector_costs_only_its_own_replica(is_control):
    """The first sector of one table gives an error. Control: it reads as zeros."""
    library = os.path.abspath("bad_sector.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("bad_sector.c")], check=True)
    hello = hello_without_up()
    for number in range(300):
        greet(hello, f"early-{number:03}", "x" * 200)
    await_checkpoint()
    hello.kill(2)
    table = max((it for it in (hello.data(2) / "settled-store/1").iterdir() if it.name.isdigit()), key=os.path.getsize)
    if is_control:
        table.write_bytes(bytes(512) + table.read_bytes()[512:])
        hello.start(2)
    else:
        hello.start(2, LD_PRELOAD=library, BAD_FILE=str(table))

    # Nobody asks for those rows. After sixteen checkpoints a merge reads them.
    until = time.monotonic() + 120
    while time.monotonic() < until:
        greet(hello, f"later-{time.monotonic_ns()}")
        time.sleep(0.1)
        restarts = hello.log(2).count("stepped down")
        demand(restarts <= 2, f"one unreadable sector has restarted all of a node's replicas {restarts} times")


@story(seconds=5, needs=["cc"])
def a_look_that_fails_is_not_taken_for_missing_data(is_control):
    """After a power cut, each node's first look at its data gives an error, and all are started again. Control: none does."""
    library = os.path.abspath("failed_look.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("failed_look.c")], check=True)
    hello = OneHost("hello", "--no-restart")
    need("a first greeting", lambda: greet(hello, "early"))
    hello.kill(0, 1, 2)
    hello.start(0, 1, 2, LD_PRELOAD="" if is_control else library)
    need("each to start or to give up", lambda: all(hello.by_hand[it].poll() or hello.ask("GET", "/v1/cluster", via=it)[0] for it in range(3)))
    end(*hello.by_hand.values())
    hello.start(0, 1, 2)
    spoiled = sum((hello.data(it) / "set-aside").exists() for it in range(3))
    demand(not spoiled, f"{spoiled} nodes have set their sound data aside")
    demand(greet(hello, "later") == 2, "the first greeting is not counted")


@story(seconds=30)
def two_damaged_logs_give_no_wrong_answer(is_control):
    """One bit flips in the middle of two logs, while the third replica is behind. Control: in one log."""
    hello = OneHost("hello", "--no-restart")
    need("a first greeting", lambda: greet(hello, "early", "Bob"))
    hello.kill(2)
    for number in range(100):
        greet(hello, f"before-{number}", "Ada" if number % 5 == 0 else "Someone else")
    need("21 visits", lambda: greet(hello, "last") == 21, seconds=0)
    hello.kill(0, 1)
    for node in (0,) if is_control else (0, 1):
        path = hello.data(node) / "flush-log/000000000000"
        content = bytearray(path.read_bytes())
        content[content.index(b"before-50")] ^= 1
        path.write_bytes(content)
    hello.start(0, 1, 2)
    next_visit = greet(hello, "after", seconds=15)
    demand(next_visit in (None, 22), f"visit 21 was confirmed, and the next is number {next_visit}")


@story(seconds=55)
def a_folder_from_an_earlier_life_replaces_no_sound_replica(is_control):
    """A cluster is emptied and begun again, and later one node gets its folder from before. Control: it is never emptied."""
    hello = hello_without_up()

    def restart(meanwhile=lambda: None, may_stop=False):
        hello.kill(0, 1, 2)
        meanwhile()
        is_emptied = not hello.data(0).exists()
        hello.start(0, 1, 2)
        if is_emptied:
            hello.command("init")
        within(20, hello.is_well) if may_stop else need("every shard to catch up", hello.is_well)

    def empty():
        for node in (0, 1, 2):
            shutil.rmtree(hello.data(node))
        shutil.rmtree(hello.folder() / "had-data", ignore_errors=True)
        plan = hello.folder() / "plan.json"
        plan.write_text(json.dumps({**json.loads(plan.read_text()), "stage": "draft"}))

    def keep_a_copy_and_begin_again():
        shutil.copytree(hello.data(2), "copy")
        if not is_control:
            empty()

    def put_the_copy_back():
        shutil.rmtree(hello.data(2))
        shutil.copytree("copy", hello.data(2))

    # So that each life's visits begin in its first incarnation.
    restart(empty)
    visit(hello, "Eve", 1, 400)
    restart()
    visit(hello, "Eve", 401, 410)
    await_checkpoint()
    restart(keep_a_copy_and_begin_again)
    visit(hello, "Ada", 1, 60)
    restart(put_the_copy_back, may_stop=True)
    next_visit = greet(hello, "Ada-again", seconds=10)
    if next_visit is None:
        restart(lambda: shutil.rmtree(hello.data(2)))
        next_visit = greet(hello, "Ada-again")
    demand(next_visit == 61, f"Ada's 61st visit was answered as number {next_visit}")


@story(seconds=90, cores=5)
def a_node_with_a_slow_disk_takes_bounded_memory(is_control):
    """One node's syncs take 500 ms for 80 s, at 5,000 checkouts a second. Control: they do not."""
    shop = OneHost("skylark", "--flush-ms", "0")
    spawn("load", shop.program, "load", "--dir", shop.folder(), "--rate", 5000, "--seconds", 90, "--answers-only", "--gentle")
    time.sleep(5)
    shop.slow_syncs(2, 0 if is_control else 500)
    time.sleep(80)
    need("traffic", lambda: (shop.folder() / "gateway.jsonl").stat().st_size > 100_000, seconds=0)
    slow, sound = shop.megabytes(2), shop.megabytes(0)
    log = int(subprocess.run(["du", "-sb", shop.data(2) / "flush-log"], capture_output=True).stdout.split()[0]) >> 20
    demand(slow <= 2 * sound or log <= 200, f"that node has grown to {slow} MB and {log} MB of log, and its peer has {sound} MB")
