/** A first service and workflow: greet a visitor, and count their visits. */

import { serve, service } from "tidewater";

const guestbook = service("guestbook");
const visits = guestbook.value<number>("visits"); // one for each key

const visit = guestbook.handler("visit", async (state) => {
  const count = ((await state.get(visits)) ?? 0) + 1;
  state.set(visits, count);
  return count;
});

guestbook.workflow("greet", { expose: true }, async (flow, name: string) => {
  const count = await flow.call(visit, { key: name });
  return `Hello, ${name}! This is visit ${count}.`;
});

await serve(guestbook);
