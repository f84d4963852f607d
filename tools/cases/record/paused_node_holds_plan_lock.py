"""On one host, tokens are rotated while one node of three is paused, again and again. The other two must go on serving.
Control: no token is changed."""

import asyncio
import json
import os
import random
import signal
from pathlib import Path

import lab

ORDER = {"traveler": "t", "card": "c", "flight": "none", "seats": 1}


async def case(root):
    await asyncio.create_subprocess_exec(f"{lab.BIN}/skylark", "up", "--dir", f"{root}/shop", "--shards", "1", "--flush-ms", "0", start_new_session=True)
    if not await lab.within(60, (file := Path(f"{root}/shop/cluster.json")).exists):
        raise lab.SetUpFailed("the cluster did not begin")
    manifest = json.loads(file.read_text())
    client = lab.Client([it["ingress"].removeprefix("http://") for it in manifest["nodes"]], manifest["token"])
    paused = client.hosts.pop(0)
    pid = manifest["nodes"][0]["pid"]

    async def rotate():
        while not lab.CONTROL:
            await client.once("POST", "/v1/cluster/tokens", {"client": "shop"}, host=paused)
            await client.once("POST", "/v1/cluster/tokens/revoke", {"client": "shop"}, host=paused)

    async def send(number: int) -> None:
        try:
            os.kill(pid, number)
        except ProcessLookupError as error:
            await asyncio.sleep(1)  # for `up` to say how it ended
            print(Path(f"{root}/shop/logs/node-0.log").read_text()[-4000:])
            raise lab.SetUpFailed("node-0 has ended") from error

    def holds_the_lock():
        """It only saves time: a pause that has missed the moment is ended at once."""
        inode = os.stat(f"{root}/shop/plan.lock").st_ino
        return any(f":{inode} " in it and f" {pid} " in it and "->" not in it for it in Path("/proc/locks").read_text().splitlines())

    rotating = asyncio.ensure_future(rotate())
    for pauses in range(1, 301):
        await asyncio.sleep(random.uniform(0.02, 0.05))
        await send(signal.SIGSTOP)
        await asyncio.sleep(0.02)
        if holds_the_lock() or pauses == 300:
            client.deadline = lab.now() + 25
            listed = await client.once("GET", "/v1/cluster/tokens")
            if (last := await client.insist("PUT", f"/v1/checkouts/k{pauses}", ORDER)).status != 200:
                break
        await send(signal.SIGCONT)
    rotating.cancel()
    await send(signal.SIGCONT)
    client.deadline = lab.now() + 40
    await client.must("PUT", "/v1/checkouts/k", ORDER)
    return last.status == 200, f"expected two nodes to serve while the third is paused; in pause {pauses}, got {listed.status} for the tokens, and {last} for a checkout"


lab.main(case)
