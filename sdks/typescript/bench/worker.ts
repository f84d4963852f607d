/** Skylark's seat-hold step and checkout workflow, for `stand-in.ts` to load. With `zod` as its argument, it uses schemas. */

import { elsewhere, Failure, serve, service } from "tidewater";
import { z } from "zod";

const Order = z.object({
  traveler: z.string(),
  card: z.string(),
  flight: z.string(),
  seats: z.int(),
  hotel: z.string().nullable(),
  car: z.string().nullable(),
  points: z.int(),
});
const Checkout = z.object({ id: z.string(), order: Order });
const Trip = z.object({ checkout: Checkout, seats: z.array(z.int()), price: z.int() });
const Flight = z.object({ capacity: z.int(), price: z.int() });
const Booking = z.object({ seats: z.array(z.int()), amount: z.int(), booking: z.string() });
const chosen = <S>(schema: S): S | undefined => (process.argv[2] === "zod" ? schema : undefined);

const bench = service("bench");
const flight = bench.value("flights", chosen(Flight));
const seats = bench.pool("seats");
const holds = bench.table("records", chosen(z.array(z.int())));

const hold = bench.handler("hold", { input: chosen(Checkout), output: chosen(Trip) }, async (state, checkout) => {
  const onSale = await state.get(flight);
  if (!onSale) throw new Failure("unknown_flight");
  const taken = await state.takeAny(seats, checkout.order.seats, { of: onSale.capacity });
  if (!taken) throw new Failure("sold_out");
  state.set(holds.at(state.runId), taken);
  return { checkout, seats: taken, price: onSale.price };
});

bench.step("price", (order: z.infer<typeof Order>, each: number) => order.seats * each);

const other = elsewhere("other");
const record = other.step("record", { input: chosen(Checkout), output: chosen(Checkout) });
const [step, undo, confirm] = [
  other.step("step"),
  other.step("undo"),
  other.step("confirm", { output: chosen(Booking) }),
];

bench.workflow("checkout", { input: chosen(Order), output: chosen(Booking) }, (flow, order) =>
  flow
    .chain({ id: flow.id, order })
    .step(record, { key: order.traveler })
    .step(hold, { key: order.flight })
    .step(step, { key: order.flight })
    .step(step, { key: order.card })
    .step(step, { key: order.traveler, undo })
    .step(step, { key: order.hotel ?? flow.id, undo })
    .step(step, { key: order.car ?? flow.id, undo })
    .step(step, { key: flow.id })
    .step(confirm, { key: flow.id }),
);

await serve(bench);
