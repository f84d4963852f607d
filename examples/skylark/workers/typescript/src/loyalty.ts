/** Step 5: takes points from the traveler's balance. Sharded by traveler. */

import { Failure, service } from "tidewater";

import type { Checkout, Trip } from "./order.js";
import { recordName } from "./records.js";

const OPENING_BALANCE = 1000;

export const loyalty = service("loyalty");
const spent = loyalty.counter("spent");
const records = loyalty.table<{ traveler: string; points: number }>("records", { unchecked: true });

loyalty.handler("spend", async (state, trip: Trip): Promise<Trip> => {
  const { traveler, points } = trip;
  if (points > 0) {
    if (points > OPENING_BALANCE || !(await state.take(spent, points, { of: OPENING_BALANCE }))) {
      throw new Failure("not_enough_points");
    }
    state.set(records.at(recordName(state, trip.checkout)), { traveler, points: Number(points) });
  }
  return { ...trip, traveler: "" };
});

loyalty.handler("refund", async (state, checkout: Checkout): Promise<void> => {
  const row = records.at(recordName(state, checkout.id));
  const record = await state.get(row);
  if (!record) return;
  state.giveBack(spent, record.points);
  state.delete(row);
});

loyalty.handler("balance", { query: true }, async (state) => OPENING_BALANCE - Number(await state.used(spent)));
