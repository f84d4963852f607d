/** Mistakes that the compiler must refuse. */

import { service, signal } from "tidewater";

const desk = service("desk");
const count = desk.value<number>("count");
const measure = desk.handler("measure", (_, word: string) => word.length);
const double = desk.handler("double", (_, amount: number) => 2 * amount);
const read = desk.handler("read", (state) => state.get(count));
const approve = signal<boolean>("approve");

desk.handler("write", (state) => {
  // @ts-expect-error: the row holds numbers
  state.set(count, "one");
});

desk.workflow("mistaken", async (flow) => {
  const key = flow.id;
  // @ts-expect-error: the input is missing
  await flow.call(measure, { key });
  // @ts-expect-error: the input has another type
  await flow.call(measure, 1, { key });
  // @ts-expect-error: a step's input is the output of the one before
  await flow.chain(1).step(double, { key }).step(measure, { key });
  // @ts-expect-error: an undo is given the chain's first input
  await flow.chain("word").step(measure, { key }).step(double, { key, undo: double });
  // @ts-expect-error: the flow could not tell which waits to withdraw
  await flow.race(flow.sleep(1), Promise.all([flow.signal(approve)]));
  // @ts-expect-error: the handler's `undefined` does not arrive as null
  const stored: number | null = await flow.call(read, { key });
  await flow.call(double, stored ?? 0, { key });

  const first: number | boolean = await flow.race(flow.chain(1).step(double, { key }), () => flow.signal(approve));
  return first;
});
