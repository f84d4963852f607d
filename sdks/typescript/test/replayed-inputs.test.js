import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { elsewhere, service } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");
const CONTEXT = "é".repeat(500_000);

test("a replay sends digests once it has sent 16 MiB of inputs whole", LIMIT, async (t) => {
  const it = service("s");
  it.workflow("agent", async (flow) => {
    for (const input of [...Array(17).fill(CONTEXT), "short", CONTEXT]) await flow.call(step, input, { key: "k" });
  });
  const link = await connected(t, it);

  const results = Array.from({ length: 18 }, (_, index) => [index + 1, true, null]);
  const [, decisions] = await link.ask(1, start("s/agent", ...results));

  const digest = `sha256:${createHash("sha256").update(`"${CONTEXT}"`).digest("hex")}`;
  const inputs = decisions.flat().flatMap((command) => (command[0] === "chain" ? [command[3]] : []));
  assert.deepEqual(inputs, [...Array(16).fill(CONTEXT), digest, "short", CONTEXT]);
});
