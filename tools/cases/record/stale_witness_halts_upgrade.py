"""A cluster goes back from this build to 6fd6bd7e. There two nodes' data are put back to older copies, one at a time, and each
catches up. The cluster is stopped, and started on this build. Control: no data is put back."""

import asyncio
import os
import shutil

import lab


async def case(root):
    new, old = f"{lab.BIN}/skylark", f"{os.environ['TIDEWATER_RELEASE']}/bin/skylark"
    lab.BIN = os.path.dirname(old)
    cluster = lab.Cluster("skylark", root, shards=1, flags=["--flush-ms", "1", "--threads", "1", "--gateway", "http://127.0.0.1:9000"])
    await cluster.begin()

    async def restart(program, machines, meanwhile=lambda _: None):
        await asyncio.gather(*map(cluster.terminate, machines))
        list(map(meanwhile, machines))
        cluster.program = program
        cluster.start(*machines)
        return await cluster.heal(15)

    async def restart_well(*details):
        if ailing := await restart(*details):
            raise lab.SetUpFailed(f"not caught up: {ailing}")

    def put_back(machine):
        if not lab.CONTROL:
            shutil.rmtree(f"{machine.folder}/nodes")
            os.rename(f"{machine.folder}.copy", f"{machine.folder}/nodes")

    await restart_well(new, cluster.machines)
    await restart_well(new, cluster.machines, lambda it: shutil.copytree(f"{it.folder}/nodes", f"{it.folder}.copy"))
    for price in range(1000):
        await cluster.client.must("PUT", "/v1/flights/f", {"capacity": 1, "price": price})
    await restart_well(old, cluster.machines)
    for machine in cluster.machines[:2]:
        await restart_well(old, [machine], put_back)
    ailing = await restart(new, cluster.machines)
    halts = [it["halted"] for it in ailing if isinstance(it, dict) and it.get("halted")]
    if ailing and not halts:
        raise lab.SetUpFailed(f"not caught up: {ailing}")
    return not halts, f"expected every shard to restart; got {len(halts)} halted: {set(halts)}"


lab.main(case)
