"""An upgrade of the runtime itself. `tools/scripts/build-next-release` makes the second build."""

import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import OneHost, demand, need, program, story

NEW_RECORD = "applied a record of the next release"


@story(seconds=40, needs=["hello-next"])
def the_runtime_upgrades_under_load_and_can_go_back_until_it_is_finished(is_control):
    """One machine goes forward and back, and then all go forward. Control: the upgrade is never finished."""
    old, new, installed = program("hello"), shutil.which("hello-next"), Path("hello").absolute()

    def install(build):
        installed.unlink(missing_ok=True)
        installed.symlink_to(build)

    install(old)
    shop, done, answers = OneHost(installed), threading.Event(), []

    def keep_greeting():
        while not done.wait(0.01):
            answers.append(shop.insist("PUT", f"/v1/workflows/greeter/greet/{len(answers)}", "Ada", via=len(answers) % 3))

    def upgrade():
        for build in (new, old):
            install(build)
            shop.command("restart", "--machine", "m0")
            if build == new:
                early = shop.command("finish-upgrade", must=False)
                demand(early.returncode == 1 and "node-1" in early.stderr, f"with two old nodes, it said: {early.stderr}")
        install(new)
        shop.command("restart", "--rolling")
        demand(all(NEW_RECORD not in shop.log(it) for it in range(3)), "a new record was used before the upgrade was finished")
        if not is_control:
            shop.command("finish-upgrade")
            need("every node to use the new record", lambda: all(NEW_RECORD in shop.log(it) for it in range(3)))

    with ThreadPoolExecutor() as pool:
        greeting = pool.submit(keep_greeting)
        try:
            upgrade()
        finally:
            done.set()
    greeting.result()
    wrong = [it for visit, it in enumerate(answers, 1) if it[1].get("output") != f"Hello, Ada! This is visit {visit}."]
    demand(answers and not wrong, f"{len(wrong)} of {len(answers)} answers were wrong, such as {wrong[:1]}")
    if not is_control:
        shop.stop()
        back = subprocess.run([old, "up", "--dir", shop.folder()], capture_output=True, text=True, timeout=60, check=False)
        demand("cannot be undone" in back.stderr, f"the old build said: {back.stderr}")
