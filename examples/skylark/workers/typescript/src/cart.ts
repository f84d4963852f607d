/** Step 1: records the order. Sharded by traveler. */

import { service } from "tidewater";

import type { Checkout } from "./order.js";
import { recordName } from "./records.js";

export const cart = service("cart");
const records = cart.table<{ traveler: string }>("records", { unchecked: true });

cart.handler("record", (state, checkout: Checkout): Checkout => {
  state.set(records.at(recordName(state, checkout.id)), { traveler: checkout.order.traveler });
  return checkout;
});
