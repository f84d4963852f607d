/** A handler's view of its key's state. It answers from hints, and notes each use for the node to validate. */

import { Abandoned, defect, messageOf, shorten, type WireFailure } from "./failure.js";
import { BadValue, checkedText, copy, type Integer, type Json, narrowed, wholeKey } from "./json.js";
import { fallbackIn, LossyValue, read, readStable, type Schema, write } from "./schema.js";
import type { Handler } from "./task.js";
import { ADVICE, hasObject } from "./untyped-rows.js";

const LARGEST_AMOUNT = 2n ** 63n - 1n;
const LARGEST_ITEM = 2 ** 32 - 1;

/** A row as on the wire: `[value]`, or `[]` if there is none. */
type Found = [Json] | [];

export type Reply = ["done", Json] | ["failed", WireFailure] | ["unfit" | "again", string];

class Part {
  /** @internal Tells this apart from every other row of a key. No name has a slash. */
  readonly id: string;

  constructor(
    readonly service: string,
    readonly name: string,
    /** Its name under the key, or null if the key itself names it. */
    readonly row: string | null,
  ) {
    this.id = row === null ? name : `${name}/${checkedText(row)}`;
  }

  protected nested(row: string): string {
    if (this.row !== null) throw new TypeError(`\`${this.name}\` is indexed twice`);
    return checkedText(row);
  }
}

/** One value of a key's. It comes from `service.value`, or from `table.at`. */
export class Row<in out T> extends Part {
  constructor(
    service: string,
    name: string,
    row: string | null,
    readonly schema: Schema<T> | undefined,
    /** @internal */
    readonly takesObjects: () => boolean,
    /** @internal */
    readonly lifetimeSeconds: number | undefined,
  ) {
    super(service, name, row);
  }
}

/** Named rows that are nested under a key. */
export interface Table<T> {
  at(row: string): Row<T>;
}

/** How much of a key's stock is in use. Takes that fit do not depend on one another. */
export class Counter extends Part {
  readonly kind = "counter";

  /** Another counter, which is nested under the key by this name. */
  at(row: string): Counter {
    return new Counter(this.service, this.name, this.nested(row));
  }
}

/** Which of a key's numbered items are taken. Takes of different items do not depend on one another. */
export class Pool extends Part {
  readonly kind = "pool";

  /** Another pool, which is nested under the key by this name. */
  at(row: string): Pool {
    return new Pool(this.service, this.name, this.nested(row));
  }
}

export interface WireHints {
  rows?: Record<string, Found>;
  counters?: Record<string, Integer>;
  pools?: Record<string, number[]>;
}

/** What is known of one key's state: from the node, and from earlier steps of the same line. */
export interface Hints {
  sent: WireHints;
  left: Map<string, Found> | undefined;
}

function hinted<T>(part: Part, hints: Record<string, T> | undefined): T | undefined {
  return part.row === null && hints && Object.hasOwn(hints, part.name) ? hints[part.name] : undefined;
}

function within<T extends Integer>(value: T, largest: Integer): T {
  const isInteger = Number.isSafeInteger(value) || (typeof value === "bigint" && typeof largest === "bigint");
  if (isInteger && value >= 0 && value <= largest) return value;
  throw new RangeError(`expected an integer from 0 to ${largest}, and found ${value}`);
}

function add(one: Integer, other: Integer): Integer {
  const isExact = typeof one === "number" && typeof other === "number" && Number.isSafeInteger(one + other);
  return isExact ? one + other : narrowed(BigInt(one) + BigInt(other));
}

/** A promise that says when it is first awaited. */
class Watched<T> implements Promise<T> {
  declare readonly [Symbol.toStringTag]: string;
  readonly #promise: Promise<T>;
  #state: State | undefined;

  constructor(promise: Promise<T>, state: State) {
    this.#promise = promise;
    this.#state = state;
    state.unawaited++;
    // A read may fail before the code awaits it, which Node would take for an unhandled rejection.
    promise.catch(() => undefined);
  }

  then<A = T, B = never>(succeeded?: Handler<T, A>, failed?: Handler<unknown, B>): Promise<A | B> {
    if (this.#state) this.#state.unawaited--;
    this.#state = undefined;
    return this.#promise.then(succeeded, failed);
  }

  catch<B = never>(failed?: Handler<unknown, B>): Promise<T | B> {
    return this.then(undefined, failed);
  }

  finally(settled?: (() => void) | null): Promise<T> {
    return this.then().finally(settled);
  }
}

/** What a handler reads and writes through. All that it does here is atomic, and belongs to its step's key. */
export class State {
  /** @internal */
  isOpen = true;
  /** @internal */
  uses: unknown[] = [];
  /** @internal The reply that a value which cannot be read forces, even if the code catches the exception. */
  verdict: Reply | undefined;
  /** @internal How many reads have not been awaited. A promise is truthy, so `if (state.take(…))` would always pass. */
  unawaited = 0;
  readonly #service: string;
  readonly #hints: Hints;
  readonly #send: (message: unknown) => void;
  #read: Map<string, Found> | undefined;
  #written: Map<string, Found> | undefined;
  /** By row, where its reading has a fallback in place of what is stored. */
  #fallbacks: Map<string, string> | undefined;
  #changes: Map<string, Integer> | undefined;
  #answers: { resolve(value: Json): void; reject(error: Error): void }[] | undefined;
  #lastAnswer: Promise<Json> | undefined;
  #aborter: AbortController | undefined;
  #isStopped = false;
  readonly #key: string;

  /** No other step in the cluster's life has this id. It is null in a query. */
  readonly stepId: string | null;

  /** @internal */
  constructor(send: (message: unknown) => void, service: string, key: string, stepId: string | null, hints: Hints) {
    this.#send = send;
    this.#service = service;
    this.#hints = hints;
    this.#key = key;
    this.stepId = stepId;
  }

  /** The key that the step was sent to. It throws if that has over 1,024 bytes. */
  get key(): string {
    return wholeKey(this.#key);
  }

  /** No other run in the cluster's life has this id. A step and its undo share it. */
  get runId(): string {
    if (this.stepId === null) throw new Error("a query belongs to no run");
    return this.stepId.slice(0, this.stepId.lastIndexOf("/"));
  }

  /** Aborted if the node gives this attempt up. Pass it to slow reads from outside. */
  get signal(): AbortSignal {
    this.#aborter ??= new AbortController();
    if (this.#isStopped) this.#aborter.abort(new Abandoned("this step was given up"));
    return this.#aborter.signal;
  }

  /** Reads a copy of a row, or gives `undefined` if there is none. */
  get<T>(row: Row<T>): Promise<T | undefined> {
    return this.#counted(async () => {
      const own = this.#own(row);
      let found = this.#written?.get(own.id) ?? this.#read?.get(own.id);
      if (!found) {
        found = this.#hints.left?.get(own.id) ?? hinted(own, this.#hints.sent.rows);
        if (found) this.uses.push(["get", own.name, own.row]);
        else found = (await this.#ask(["get", own.name, own.row])) as Found;
        (this.#read ??= new Map()).set(own.id, found);
      }
      if (!found.length) return undefined;
      const reading = this.#decode("a row", own.name, row.schema, copy(found[0]), true);
      const fallback = fallbackIn(row.schema, found[0], reading);
      if (fallback !== undefined) (this.#fallbacks ??= new Map()).set(own.id, fallback);
      return reading;
    });
  }

  /** Writes a copy of the value. `undefined` removes the row, and so is what `get` then gives. */
  set<T>(row: Row<T>, value: NoInfer<T>): void {
    if (value === undefined) {
      this.delete(row);
      return;
    }
    const own = this.#own(row);
    const written = write(row.schema, value);
    if (hasObject(written) && !row.takesObjects()) {
      this.#wait(`\`${own.name}\` declares no fields, and cannot hold an object. ${ADVICE}`);
    }
    const fallback = this.#fallbacks?.get(own.id);
    if (fallback !== undefined) {
      this.#wait(
        `cannot rewrite a row of \`${own.name}\`: the schema's fallback would replace what is stored${fallback && ` at \`${fallback}\``}. If that is meant, write \`retiring(schema, "${fallback}")\``,
      );
    }
    (this.#written ??= new Map()).set(own.id, [written]);
    if (row.lifetimeSeconds) this.uses.push(["lifetime", own.name, own.row, row.lifetimeSeconds]);
    this.uses.push(["set", own.name, own.row, written]);
  }

  /** Removes a row, if there is one. */
  delete<T>(row: Row<T>): void {
    const own = this.#own(row);
    (this.#written ??= new Map()).set(own.id, []);
    this.uses.push(["delete", own.name, own.row]);
  }

  /** Adds `amount` to what is in use, unless that would pass the limit `of`. */
  take(counter: Counter, amount: Integer, { of }: { of: Integer }): Promise<boolean> {
    return this.#counted(async () => {
      const own = this.#own(counter);
      const use = ["take", own.name, own.row, within(amount, LARGEST_AMOUNT), within(of, LARGEST_AMOUNT)];
      const total = this.#total(own);
      if (total === undefined) return (await this.#ask(use)) as boolean;
      const fits = add(total, amount) <= of;
      if (fits) this.#change(own, amount);
      this.uses.push([...use, fits]);
      return fits;
    });
  }

  /** Subtracts `amount` from what is in use, which may go below zero. */
  giveBack(counter: Counter, amount: Integer): void {
    const own = this.#own(counter);
    this.uses.push(["give-back", own.name, own.row, within(amount, LARGEST_AMOUNT)]);
    this.#change(own, -BigInt(amount));
  }

  /** The exact amount in use. This depends on every unsaved take, so it suits queries best. */
  used(counter: Counter): Promise<Integer> {
    return this.#counted(async () => {
      const own = this.#own(counter);
      const total = this.#total(own);
      if (total === undefined) return (await this.#ask(["used", own.name, own.row])) as Integer;
      this.uses.push(["used", own.name, own.row, total]);
      return total;
    });
  }

  /** Takes `count` free items from 1 to `of`, all or none. They need not be the lowest. */
  takeAny(pool: Pool, count: number, { of }: { of: number }): Promise<number[] | undefined> {
    return this.#counted(async () => {
      const own = this.#own(pool);
      const use = ["take-any", own.name, own.row, within(count, LARGEST_ITEM), within(of, LARGEST_ITEM)];
      const offer = hinted(own, this.#hints.sent.pools) ?? [];
      const items = offer.filter((item) => item >= 1 && item <= of).slice(0, count);
      if (items.length < count) return ((await this.#ask(use)) as number[] | null) ?? undefined;
      for (const item of items) offer.splice(offer.indexOf(item), 1);
      this.uses.push([...use, [...items]]);
      return items;
    });
  }

  /** Takes exactly these items, all or none. */
  takeThese(pool: Pool, items: Iterable<number>): Promise<boolean> {
    return this.#counted(async () => {
      const own = this.#own(pool);
      const wanted = Array.from(items, (item) => within(item, LARGEST_ITEM));
      const use = ["take-these", own.name, own.row, wanted];
      const offer = hinted(own, this.#hints.sent.pools) ?? [];
      if (offer.filter((item) => wanted.includes(item)).length < wanted.length)
        return (await this.#ask(use)) as boolean;
      for (const item of wanted) offer.splice(offer.indexOf(item), 1);
      this.uses.push([...use, true]);
      return true;
    });
  }

  /** Frees those of the items that are taken. */
  putBack(pool: Pool, items: Iterable<number>): void {
    const own = this.#own(pool);
    this.uses.push(["put-back", own.name, own.row, Array.from(items, (item) => within(item, LARGEST_ITEM))]);
  }

  /** How many items are taken. This depends on every unsaved take, so it suits queries best. */
  taken(pool: Pool): Promise<number> {
    return this.#counted(async () => {
      const own = this.#own(pool);
      return (await this.#ask(["taken", own.name, own.row])) as number;
    });
  }

  /** @internal */
  decode<T>(what: string, owner: string, schema: Schema<T> | undefined, value: Json): T {
    return this.#decode(what, owner, schema, value, false);
  }

  #decode<T>(what: string, owner: string, schema: Schema<T> | undefined, value: Json, isStored: boolean): T {
    try {
      return isStored ? readStable(schema, value) : read(schema, value);
    } catch (error) {
      const why = shorten(`cannot read ${what} of \`${owner}\`: ${messageOf(error)}`);
      // Some build has written a stored value, and so can read it.
      this.verdict ??= isStored || error instanceof LossyValue ? ["unfit", why] : ["failed", defect(why)];
      throw error;
    }
  }

  /** @internal The last read that the node has yet to answer. */
  get openRead(): Promise<unknown> | undefined {
    return this.isOpen && this.#answers?.length ? this.#lastAnswer : undefined;
  }

  /** @internal */
  hear(value: Json): void {
    const answer = this.#answers?.shift();
    if (!answer) throw new Error("a value came that no read had asked for");
    answer.resolve(value);
  }

  /** @internal */
  close(isStopped: boolean): void {
    this.isOpen = false;
    this.#isStopped = isStopped;
    this.#answers?.forEach((answer) => {
      answer.reject(new Abandoned("this step is over"));
    });
    if (isStopped) this.#aborter?.abort(new Abandoned("this step was given up"));
  }

  /** @internal Hands what this step knows to the next of its line. */
  leave(keepsWrites: boolean): void {
    const left = (this.#hints.left ??= new Map());
    this.#read?.forEach((found, id) => left.set(id, found));
    if (!keepsWrites) return;
    this.#written?.forEach((found, id) => left.set(id, found));
    const counters = this.#hints.sent.counters ?? {};
    this.#changes?.forEach((change, name) => {
      if (Object.hasOwn(counters, name)) counters[name] = add(counters[name] ?? 0, change);
    });
  }

  #wait(why: string): never {
    this.verdict ??= ["unfit", why];
    throw new BadValue(why);
  }

  #counted<T>(read: () => Promise<T>): Promise<T> {
    return new Watched(read(), this);
  }

  /** Checks that the step may use the part. One that the key names gets a single spelling, for the caches. */
  #own(part: Part): Part {
    if (!this.isOpen) throw new Abandoned("this step is over, and its state cannot be used");
    if (part.service !== this.#service) {
      if (!(part instanceof Part))
        throw new TypeError("pass what `value`, `counter`, `pool` or a table's `at` returned");
      throw new Error(`\`${part.name}\` belongs to \`${part.service}\`, and this step to \`${this.#service}\``);
    }
    return part.row === this.#key ? new Part(part.service, part.name, null) : part;
  }

  #total(counter: Part): Integer | undefined {
    const total = hinted(counter, this.#hints.sent.counters);
    return total === undefined ? undefined : add(total, this.#changes?.get(counter.id) ?? 0);
  }

  #change(counter: Part, amount: Integer): void {
    (this.#changes ??= new Map()).set(counter.id, add(this.#changes.get(counter.id) ?? 0, amount));
  }

  #ask(question: unknown[]): Promise<Json> {
    this.#send(["read", this.uses, question]);
    this.uses = [];
    this.#hints.sent = {};
    this.#hints.left = undefined;
    this.#lastAnswer = new Promise((resolve, reject) => (this.#answers ??= []).push({ resolve, reject }));
    return this.#lastAnswer;
  }
}
