/** Keeps what each customer has spent, and refuses an order that would pass the limit. */

import { Failure, service } from "tidewater";

const LIMIT = 1_000_000;

export class OverLimit extends Failure {
  constructor(limit) {
    super("over the customer's limit");
    this.limit = limit;
  }
}

export const risk = service("risk");
const spent = risk.value("spent");

export const screen = risk.handler("screen", async (state, order) => {
  const total = ((await state.get(spent)) ?? 0) + order.cents;
  if (total > LIMIT) throw new OverLimit(LIMIT);
  state.set(spent, total);
  return order;
});

export const unscreen = risk.handler("unscreen", async (state, order) => {
  state.set(spent, (await state.get(spent)) - order.cents);
});
