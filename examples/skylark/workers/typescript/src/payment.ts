/**
 * Step 8: charges the card. Sharded by checkout.
 *
 * This is the one step that cannot be rolled back, so it is an effect: the runtime has the gateway called at most once,
 * and only when all the steps before it are durable.
 */

import { Failure, type Service, service } from "tidewater";

import type { ChargeStatus, Gateway } from "./gateway.js";
import type { Cents, Charge, Paid } from "./order.js";
import { recordName } from "./records.js";

/** A resolve gives the gateway only the id, so its answer may be about an earlier checkout that had that id. */
type Answer = { ToCharge: ChargeStatus } | { ToResolve: ChargeStatus };

export function paymentThrough(gateway: Gateway): Service {
  const payment = service("payment");
  const records = payment.table<{ amount: Cents; status: ChargeStatus }>("records", { unchecked: true });

  payment.atMostOnce<Charge, Answer, Paid>("charge", {
    smallResults: true,
    call: async (charge, call) => ({ ToCharge: await gateway.charge(charge, call) }),
    resolve: async (charge, call) => ({ ToResolve: await gateway.resolve(charge, call.afterRestore, call) }),
    async record(state, { checkout, seats, amount }, answer) {
      // The first charge with each id is named by the id alone, so that a later one finds it with one read.
      const first = records.at(checkout);
      const isReused = (await state.get(first)) !== undefined;
      const status = "ToCharge" in answer ? answer.ToCharge : answer.ToResolve;
      if (isReused && "ToResolve" in answer && status !== "closed") {
        throw new Failure(
          "the charge got no answer, and the gateway cannot tell it from an earlier one with the same id",
        );
      }
      state.set(isReused ? records.at(recordName(state)) : first, { amount, status });
      if (status === "approved") return { checkout, seats, amount };
      throw new Failure(status === "declined" ? "declined" : "payment_unresolved", { keepWrites: true });
    },
  });
  return payment;
}
