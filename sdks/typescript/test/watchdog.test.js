import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

test("a worker that is blocked for good ends its process, and one that only waits does not", () => {
  const script = `
    import { setTimeout as sleep } from "node:timers/promises";
    import { exitIfBlocked } from "${new URL("../dist/watchdog.js", import.meta.url)}";
    exitIfBlocked(600);
    await sleep(900);
    console.log("has waited");
    await sleep(1);
    for (;;);`;
  const ended = spawnSync(process.execPath, ["--input-type=module", "--eval", script], { timeout: 30_000 });
  assert.deepEqual([ended.signal, String(ended.stdout)], ["SIGKILL", "has waited\n"]);
  assert.match(String(ended.stderr), /has blocked it for 600 ms/);
});
