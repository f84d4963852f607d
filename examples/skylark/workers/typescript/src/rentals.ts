/** Steps 6 and 7: hold one room and one car, if the order names them. Sharded by hotel, and by car. */

import { Failure, type Service, service, type State } from "tidewater";

import type { Cents, Charge, Checkout, Trip } from "./order.js";
import { recordName } from "./records.js";

interface Stock {
  capacity: number;
  price: Cents;
}

/** Holds one of the step's key for a checkout, and gives its price. */
type Hold = (state: State, checkout: string) => Promise<bigint>;

/** Declares what the two services have in common: a priced stock of things that are all alike. */
function declareStock(owner: Service, refusals: { unknown: string; allHeld: string }): Hold {
  const stock = owner.value<Stock>("stock", { unchecked: true });
  const held = owner.counter("held");
  const records = owner.table<Record<string, string>>("records", { unchecked: true });
  // A change that was given up may still arrive after later ones. So each takes a turn, and is dropped if overtaken.
  const turns = owner.value<{ given: number; used: number }>("turns", { unchecked: true });

  owner.handler("take-turn", async (state): Promise<number> => {
    const { given = 0, used = 0 } = (await state.get(turns)) ?? {};
    state.set(turns, { given: given + 1, used });
    return given + 1;
  });

  owner.handler("stock", async (state, [, wanted, turn]: [string, Stock, number]): Promise<void> => {
    const current = await state.get(stock);
    if (current && current.capacity !== wanted.capacity) throw new Failure("capacity_is_fixed");
    const { given = 0, used = 0 } = (await state.get(turns)) ?? {};
    if (turn <= used) return;
    state.set(turns, { given, used: turn });
    state.set(stock, wanted);
  });

  owner.handler("show", { query: true }, async (state) => {
    const current = await state.get(stock);
    return current ? { ...current, held: await state.used(held) } : null;
  });

  owner.handler("release", async (state, checkout: Checkout): Promise<void> => {
    const row = records.at(recordName(state, checkout.id));
    if (!(await state.get(row))) return;
    state.giveBack(held, 1);
    state.delete(row);
  });

  return async (state, checkout) => {
    const current = await state.get(stock);
    if (!current) throw new Failure(refusals.unknown);
    if (!(await state.take(held, 1, { of: current.capacity }))) throw new Failure(refusals.allHeld);
    state.set(records.at(recordName(state, checkout)), { [owner.name]: state.key });
    return BigInt(current.price);
  };
}

export const hotel = service("hotel");
const holdRoom = declareStock(hotel, { unknown: "unknown_hotel", allHeld: "no_room" });

hotel.handler("hold", async (state, trip: Trip): Promise<Trip> => {
  if (!trip.hotel) return trip;
  return { ...trip, hotel: null, subtotal: BigInt(trip.subtotal) + (await holdRoom(state, trip.checkout)) };
});

export const car = service("car");
const holdCar = declareStock(car, { unknown: "unknown_car", allHeld: "no_car" });

// The car's is the last price, so this step's result is what there is to pay.
car.handler("hold", async (state, trip: Trip): Promise<Charge> => {
  const { checkout, card, flight, seats } = trip;
  const due = BigInt(trip.subtotal) + (trip.car ? await holdCar(state, checkout) : 0n) - BigInt(trip.points);
  return { checkout, card, amount: due > 0n ? due : 0, flight, seats };
});
