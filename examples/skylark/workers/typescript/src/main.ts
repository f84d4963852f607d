/** One worker of one service: `node worker.js SERVICE --cluster FILE [--machine NAME] [--gateway URL] [--poll-ms N]`. */

import { parseArgs } from "node:util";

import { serve } from "tidewater";

import { cart } from "./cart.js";
import { confirmation } from "./confirmation.js";
import { Gateway } from "./gateway.js";
import { loyalty } from "./loyalty.js";
import { paymentThrough } from "./payment.js";
import { car, hotel } from "./rentals.js";

const { positionals, values } = parseArgs({
  allowPositionals: true,
  options: {
    cluster: { type: "string" },
    machine: { type: "string" },
    gateway: { type: "string" },
    "poll-ms": { type: "string" },
  },
});
const { gateway, "poll-ms": poll, ...options } = values;

const services = [cart, loyalty, hotel, car, confirmation];
if (gateway !== undefined) services.push(paymentThrough(new Gateway(new URL(gateway))));

const chosen = services.find((it) => it.name === positionals.join(" "));
if (chosen) {
  // A slow gateway keeps thousands of charges open.
  await serve(chosen, { ...options, window: 4096, pollMs: poll === undefined ? undefined : Number(poll) });
} else {
  console.error("error: name one of cart, loyalty, hotel, car and confirmation, or payment with --gateway URL");
  process.exitCode = 2;
}
