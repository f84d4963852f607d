#!/usr/bin/env python3
"""A run that 6fd6bd7e's SDK began shows `approved` in a durable view, and returns `expired` after the SDK's upgrade.

A function that had timed out awaited a signal's wait from outside it. In the control the signal comes in time.
"""

import os
import subprocess
import sys
import tempfile
import time
from unittest import mock

import lab

CODE = """
const shop = service("shop"), approve = signal("approve"), close = signal("close"), stage = view("stage");
shop.workflow("order", { expose: true, signals: [approve, close], views: [stage] }, async (flow) => {
  let status = "expired";
  const approval = flow.signal(approve);
  await flow.timeout(CONTROL ? 20000 : 200, async () => { await approval; status = "approved"; }).catch(() => {});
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
    older = worker_with(it, "RELEASED_SDK", "1")
    it.start("shop/order", "1")
    time.sleep(2)
    it.signal("shop/order", "1", "approve", "a")
    lab.need(10, lambda: "approved" in str(it.ask("GET", "/v1/workflows/shop/order/1/views/stage")), "the view")
    it.stop(older)
    worker_with(it, "WORKERS_SDK", "2")
    it.signal("shop/order", "1", "close", "c")
    result = it.result("shop/order", "1", 10)
    return bool(result) and result.get("output") == "approved", "approved, as its view has shown", result


if "WORKERS_LAB" not in os.environ:
    try:
        os.environ["RELEASED_SDK"] = build_released_sdk()
    except Exception as error:  # noqa: BLE001
        print(f"could not be set up: {error!r}")
        sys.exit(2)
lab.main(case)
