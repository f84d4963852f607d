#!/usr/bin/env python3
"""A run shows `expired` in a durable view. Its worker leaves, one with 6fd6bd7e's SDK takes over, and it returns `approved`.

A function that had timed out awaited a signal's wait from outside it. In the control both workers have the new SDK.
"""

import os
import subprocess
import sys
import tempfile
from unittest import mock

import lab

CODE = """
const shop = service("shop"), approve = signal("approve"), close = signal("close"), stage = view("stage");
shop.workflow("order", { expose: true, signals: [approve, close], views: [stage] }, async (flow) => {
  let status = "expired";
  const approval = flow.signal(approve);
  await flow.timeout(200, async () => { await approval; status = "approved"; }).catch(() => {});
  flow.publish(stage, "waiting");
  await approval;
  await flow.sleep(1);
  flow.publish(stage, status);
  await flow.signal(close);
  return status;
});
await serve(shop);
"""


def build_released_sdk():
    archive = ["git", "-C", os.environ["TIDEWATER_SOURCE"], "archive", "6fd6bd7e", "sdks/typescript"]
    with tempfile.TemporaryDirectory() as folder, mock.patch.dict(os.environ, TIDEWATER_SOURCE=folder):
        subprocess.run(["tar", "-x", "-C", folder], input=subprocess.check_output(archive), check=True)
        return lab.built_sdk()


def worker_with(it, sdk, build):
    os.remove(f"{it.root}/node_modules/tidewater")
    os.symlink(os.environ[sdk], f"{it.root}/node_modules/tidewater")
    return it.worker(CODE, build)


def case(it):
    it.up()
    newer = worker_with(it, "WORKERS_SDK", "2")
    it.start("shop/order", "1")
    lab.need(20, lambda: "waiting" in str(it.ask("GET", "/v1/workflows/shop/order/1/views/stage")), "the timeout")
    it.signal("shop/order", "1", "approve", "a")
    lab.need(10, lambda: "expired" in str(it.ask("GET", "/v1/workflows/shop/order/1/views/stage")), "the view")
    it.stop(newer)
    worker_with(it, "WORKERS_SDK" if lab.CONTROL else "RELEASED_SDK", "1")
    it.signal("shop/order", "1", "close", "c")
    result = it.result("shop/order", "1", 15)
    if not result:
        lab.need(10, lambda: "paused" in str(it.ask("GET", "/v1/runs/shop/order/1")), "the end or a pause")
    return not result or result.get("output") == "expired", "expired, as its view has shown, or a pause", result


if "WORKERS_LAB" not in os.environ:
    try:
        os.environ["RELEASED_SDK"] = build_released_sdk()
    except Exception as error:  # noqa: BLE001
        print(f"could not be set up: {error!r}")
        sys.exit(2)
lab.main(case)
