/**
 * Keeps a row's null fields that the code's schema lacks, when the code rewrites that row.
 *
 * A build that has such a field may give it another default, which it would read if the field were left out.
 */

import { isDeepStrictEqual } from "node:util";

import { withDatesAsText } from "./gaps.js";
import { copy, type Json, stringify, UNDEFINED } from "./json.js";
import { LossyValue, read, type Schema, validate } from "./schema.js";

export type Fields = Record<string, Json>;

/** An object of a row. Its path leaves arrays out. */
interface Shape {
  path: string;
  fields: string[];
  unknownNulls: string[];
  object: Fields;
}

export function isObject(value: Json): value is Fields {
  return typeof value === "object" && value !== null && value !== UNDEFINED && !Array.isArray(value);
}

export function hasNullField(value: Json): boolean {
  if (Array.isArray(value)) return value.some(hasNullField);
  return isObject(value) && Object.values(value).some((item) => item === null || hasNullField(item));
}

export function unknownNulls(stored: Fields, known: Fields): string[] {
  return Object.keys(stored).filter((key) => stored[key] === null && !Object.hasOwn(known, key));
}

/** `known` is what the schema keeps of `stored`. */
function shapesIn(stored: Json, known: Json, path: string): Shape[] {
  if (Array.isArray(stored) && Array.isArray(known)) return known.flatMap((it, at) => shapesIn(stored[at], it, path));
  if (!isObject(stored) || !isObject(known)) return [];
  const fields = Object.keys(known);
  const inner = fields.flatMap((key) => shapesIn(stored[key], known[key], `${path}.${key}`));
  return [{ path, fields, unknownNulls: unknownNulls(stored, known), object: stored }, ...inner];
}

function mayBecome(one: Shape, other: Shape): boolean {
  const [few, many] = one.fields.length < other.fields.length ? [one, other] : [other, one];
  const isAlike = few.fields.every((key) => many.fields.includes(key));
  return one.path === other.path || (isAlike && !few.fields.length === !many.fields.length);
}

/** Is the same for equal values, in whatever order the code has written their fields. */
export function textOf(value: Json): string {
  if (Array.isArray(value)) return `[${value.map(textOf).join()}]`;
  if (!isObject(value)) return stringify(value);
  const fields = Object.entries(value).map(([key, item]) => `${stringify(key)}:${textOf(item)}`);
  return `{${fields.sort().join()}}`;
}

/** An item is known by its value. A changed one is known by its place, if no other has moved. */
function originsOf(stored: Json[], known: Json[], written: Json[]): (number | undefined)[] {
  const [before, after] = [known.map(textOf), written.map(textOf)];
  const places = new Map<string, number[]>(before.map((text) => [text, []]));
  before.forEach((text, place) => places.get(text)?.push(place));
  const byValue = after.map((text) => places.get(text)?.shift());
  if (written.length !== known.length || !byValue.includes(undefined)) return byValue;
  const changed = [...after.keys()].filter((place) => after[place] !== before[place]);
  const displaced = new Set(changed.map((place) => before[place]));
  const hasMoved = changed.some((place) => displaced.has(after[place]));
  // Changed items may have swapped places, which matters only if their nulls differ.
  const nulls = changed.map((place) => {
    const shapes = shapesIn(stored[place], known[place], "");
    return stringify([...new Set(shapes.flatMap((it) => it.unknownNulls.map((key) => `${it.path}.${key}`)))].sort());
  });
  return hasMoved || new Set(nulls).size > 1 ? byValue : [...after.keys()];
}

/** Pairs the objects of a stored row with those of the new, and notes those that have no partner. */
class Rewrite {
  readonly #gone: Shape[] = [];
  readonly #new: Shape[] = [];

  constructor(readonly traced = new Set<Json>()) {}

  get unpaired(): Fields[] {
    return this.#new.map((it) => it.object);
  }

  get doubtful(): Shape[] {
    return this.#gone.filter((old) => old.unknownNulls.length && this.#new.some((it) => mayBecome(old, it)));
  }

  restore(stored: Json, known: Json, written: Json, path: string): Json {
    if (isObject(stored) && isObject(known) && isObject(written)) {
      const restored = (key: string): Json => this.restore(stored[key], known[key], written[key], `${path}.${key}`);
      for (const key of Object.keys(known)) if (!Object.hasOwn(written, key)) restored(key);
      const own = Object.keys(written).map((key) => [key, restored(key)] as const);
      return Object.fromEntries<Json>([...unknownNulls(stored, known).map((key) => [key, null] as const), ...own]);
    }
    if (Array.isArray(stored) && Array.isArray(known) && Array.isArray(written)) {
      const origins = originsOf(stored, known, written);
      const kept = new Set(origins);
      for (const place of known.keys()) if (!kept.has(place)) this.restore(stored[place], known[place], null, path);
      return origins.map((origin = -1, place) => this.restore(stored[origin], known[origin], written[place], path));
    }
    for (const shape of shapesIn(stored, known, path)) if (!this.traced.has(shape.object)) this.#gone.push(shape);
    for (const shape of shapesIn(written, written, path)) if (!this.traced.has(shape.object)) this.#new.push(shape);
    return written;
  }
}

/** A schema that has retired a filled field reads it, and one that knows the field reads or refuses its value. */
export function lacks(schema: Schema<unknown>, whole: Json, object: Fields, key: string): boolean {
  object[key] = 0;
  try {
    read(schema, copy(whole));
    return false;
  } catch (error) {
    return error instanceof LossyValue;
  } finally {
    object[key] = null;
  }
}

/** What the schema keeps of a row, or `undefined` if that is not JSON. */
export function knownOf(schema: Schema<unknown>, stored: Json): Json {
  try {
    return copy(withDatesAsText(validate(schema, copy(stored))), UNDEFINED);
  } catch {
    return undefined;
  }
}

/** In a union, a field may change which member is read, or be refused by that member. */
export function readsAlike(schema: Schema<unknown>, one: Json, other: Json): boolean {
  try {
    return isDeepStrictEqual(validate(schema, copy(one)), validate(schema, copy(other)));
  } catch {
    return false;
  }
}

/** The objects of `written` that take the place of none in `stored`. */
export function unpairedObjects(schema: Schema<unknown>, stored: Json, written: Json): Fields[] {
  const rewrite = new Rewrite();
  rewrite.restore(stored, stored && knownOf(schema, stored), written, "");
  return rewrite.unpaired;
}

/**
 * Throws `LossyValue` if there is no telling which part of `written` such a null belongs to.
 *
 * `traced` has the objects, on both sides, whose nulls the caller takes care of.
 */
export function withUnknownNulls(schema: Schema<unknown>, stored: Json, written: Json, traced?: Set<Json>): Json {
  if (!hasNullField(stored)) return written;
  const [known, rewrite] = [knownOf(schema, stored), new Rewrite(traced)];
  if (known === undefined || isDeepStrictEqual(known, stored)) return written;
  const restored = rewrite.restore(stored, known, written, "");
  const holders = new Map<string, [Fields, string]>();
  for (const { path, object, unknownNulls } of rewrite.doubtful) {
    for (const key of unknownNulls) holders.set(`${path}.${key}`.slice(1), [object, key]);
  }
  for (const [name, [object, key]] of holders) {
    if (!lacks(schema, stored, object, key)) continue;
    throw new LossyValue(`the schema lacks \`${name}\`, which is null in a part that may have been moved`);
  }
  return readsAlike(schema, restored, written) ? restored : written;
}
