// A small application in a worker, with runs that wait for a signal or pause, and text that looks like markup.

import { service, signal } from "./sdk/index.js";

export const MARKUP = `<img src=x onerror="alert(1)"><b>it's</b>`;

export const desk = service("desk");
const approval = signal("approval");
export const code = { isBroken: true };

export const refund = desk.workflow("refund", { expose: true, signals: [approval] }, async (flow, { customer }) => {
  flow.label("customer", customer);
  const answer = await flow.signal(approval);
  flow.label("status", `refunded to ${customer}`);
  return answer;
});

export const audit = desk.workflow("audit", { expose: true }, async () => {
  if (code.isBroken) throw new Error(MARKUP);
  return "audited";
});

export const report = desk.workflow("report", { expose: true, limit: { concurrency: 1 } }, (flow) =>
  flow.sleep(3_600_000),
);
