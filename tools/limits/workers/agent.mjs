// The agent's loop and the one step of `src/application.rs`, as a TypeScript worker. Its argument is the SDK's `index.js`.

import { randomBytes } from "node:crypto";
import process from "node:process";
import { setTimeout } from "node:timers/promises";

const { serve, service } = await import(process.argv[2]);

const [runs, store, model] = ["runs", "store", "model"].map((name) => service(name));
const total = store.value("total");

const add = store.handler("add", async (state) => {
  state.set(total, ((await state.get(total)) ?? 0) + 1);
  return 1;
});

const ask = model.idempotent("ask", {
  call: ({ answer_bytes, call_ms }) => setTimeout(call_ms, randomBytes(answer_bytes / 2).toString("hex")),
});

runs.workflow("shape", { expose: true }, async (flow, { shape, calls, answer_bytes, window, call_ms }) => {
  if (shape === "one-step") return await flow.call(add, { key: flow.id });
  let said = "?".repeat(answer_bytes);
  for (let call = 0; call < calls; call++) {
    said += await flow.call(ask, { context: said.slice(-window), answer_bytes, call_ms }, { key: flow.id });
  }
  return said.length;
});

await serve([runs, store, model]);
