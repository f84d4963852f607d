/** Asks for a map, and reads its failures. The node divides the items, bounds them and paces them. */

import { type Failure, fromWire } from "./failure.js";
import type { Retry } from "./flow.js";
import { checkedText } from "./json.js";
import type { PlainStep } from "./plain.js";
import type { Step, Workflow } from "./service.js";

export interface MapOptions {
  /** The most items that run at once, up to 1,000. */
  concurrency: number;
  /** For each item's step. For a plain step it replaces the step's own. A workflow takes none. */
  retry?: Retry | undefined;
}

export interface KeyedMapOptions<Item> extends MapOptions {
  /** Whose state an item's step uses. */
  key: (item: Item) => string;
}

/** An item of a map that has failed. */
export interface FailedItem<Item> {
  /** Its place among the items, from 0. */
  index: number;
  item: Item;
  failure: Failure;
}

export type Mappable<Item> = Step<Item, unknown> | Workflow<Item, unknown> | PlainStep<[Item], unknown>;

interface Batch {
  declared: Step<never, unknown> | Workflow<never, unknown>;
  inputs: unknown[];
  keys: string[];
  retry: Retry | undefined;
  deadlineMs?: number | undefined;
}

/** Also refuses wrong use, for callers whom no compiler checks. */
export function batchOf<Item>(step: Mappable<Item>, items: Item[], options?: Partial<KeyedMapOptions<Item>>): Batch {
  const { key, retry, concurrency } = options ?? {};
  const [{ name }, kind] = [step, typeof step === "function" ? "declared" in step && "plain" : step.kind];
  if (!kind) throw new TypeError("this is no step or workflow. Declare it in a service, as with `service.step`");
  if (concurrency === undefined)
    throw new TypeError(`a map of \`${name}\` needs a bound, as in \`{ concurrency: 50 }\``);
  if (kind === "step" && typeof key !== "function") {
    throw new TypeError(`\`${name}\` needs a key for each item. Write \`{ key: (item) => ... }\``);
  }
  if (kind !== "step" && key) throw new TypeError(`\`${name}\` is no handler or effect, so leave \`key\` out`);
  if (typeof step === "function") {
    const { retry: own, undo, deadlineMs, parameters } = step.calling;
    if (parameters > 1)
      throw new TypeError(`a map gives \`${name}\` one item as its one argument. Have it take an object`);
    if (undo) throw new TypeError(`a map runs no undos, and \`${name}\` has one. Map a workflow that calls it`);
    return { declared: step.declared, inputs: items.map((item) => [item]), keys: [], retry: retry ?? own, deadlineMs };
  }
  if (kind !== "step" && retry) throw new TypeError(`a map cannot retry the workflow \`${name}\`. Retry inside that`);
  const keys: unknown[] = key ? items.map((item) => key(item)) : [];
  if (!keys.every((it) => typeof it === "string")) {
    throw new TypeError(`the \`key\` of a map of \`${name}\` must give a string`);
  }
  return { declared: step, inputs: items, keys: keys.map((it) => checkedText(it)), retry };
}

export function failedItems<Item>(result: unknown, items: Item[]): FailedItem<Item>[] {
  return (result as [Parameters<typeof fromWire>[0], number[]][])
    .flatMap(([wire, indexes]) =>
      indexes.map((index) => ({ index, item: items[index] as Item, failure: fromWire(wire) })),
    )
    .sort((left, right) => left.index - right.index);
}
