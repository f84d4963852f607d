/** Step 9: issues a booking code. Sharded by checkout. */

import { service } from "tidewater";

import type { Booking, Paid } from "./order.js";
import { bookingCode, recordName } from "./records.js";

export const confirmation = service("confirmation");
const records = confirmation.table<{ booking: string }>("records", { unchecked: true });

confirmation.handler("confirm", (state, { seats, amount }: Paid): Booking => {
  const code = bookingCode(state);
  state.set(records.at(recordName(state)), { booking: code });
  return { code, seats, amount };
});
