/** A checkout's data, in the shapes that it takes on its way through the services. */

import type { Integer } from "tidewater";

/** A price may be past 2^53, so sums are made in `bigint`. */
export type Cents = Integer;

/** The input of the first step, and of every undo. These services read only this much of the order. */
export interface Checkout {
  id: string;
  order: { traveler: string };
}

/** A checkout that holds its seats. Every step logs and sends this, so the last to need a field empties it. */
export interface Trip {
  checkout: string;
  traveler: string;
  card: string;
  flight: string;
  seats: number[];
  hotel: string | null;
  car: string | null;
  points: Integer;
  /** The prices so far, before points. */
  subtotal: Cents;
}

export interface Charge {
  checkout: string;
  card: string;
  amount: Cents;
  flight: string;
  seats: number[];
}

export interface Paid {
  checkout: string;
  seats: number[];
  amount: Cents;
}

export interface Booking {
  code: string;
  seats: number[];
  amount: Cents;
}
