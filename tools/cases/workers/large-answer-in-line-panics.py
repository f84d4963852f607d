#!/usr/bin/env python3
"""An answer of just under 64 MiB is recorded on a busy key, up to five times. In the control its key is quiet."""

import glob
import itertools
import threading
import time

import lab

CODE = """
const shop = service("shop", { shards: 1 });
const total = shop.value("total");
const download = shop.idempotent("download", {
  smallResults: true,
  call: (size) => "x".repeat(size),
  record: async (state, size, text) => {
    const before = (await state.get(total)) ?? 0;
    await new Promise((go) => setTimeout(go, 20));
    state.set(total, before + text.length);
  },
});
shop.workflow("count", { expose: true }, (flow, { size, key }) => flow.call(download, size, { key }));
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE)
    numbers = itertools.count()

    def load():
        while True:
            it.ask("PUT", f"/v1/workflows/shop/count/{next(numbers)}", {"size": 1, "key": "busy"})

    def panics():
        logs = (open(path, errors="replace") for path in glob.glob(f"{it.folder}/logs/*"))  # noqa: SIM115
        return [line.strip() for log in logs for line in log if "panicked" in line]

    for _ in range(100):
        threading.Thread(target=load, daemon=True).start()
    time.sleep(4)
    for turn in range(2 if lab.CONTROL else 5):
        it.run("shop/count", f"large-{turn}", {"size": (64 << 20) - 30, "key": "quiet" if lab.CONTROL else "busy"})
        if panics():
            break
    return not panics(), "the step ends, and no node panics", f"{len(panics())} panics {panics()[:1]}"


lab.main(case)
