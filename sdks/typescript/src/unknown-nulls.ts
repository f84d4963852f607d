/**
 * Keeps a row's null fields that the code's schema lacks, when the code rewrites that row.
 *
 * A build that has such a field may give it another default, which it would read if the field were left out.
 */

import { isDeepStrictEqual } from "node:util";

import { copy, type Json, stringify, UNDEFINED } from "./json.js";
import { type Schema, validate } from "./schema.js";

function isObject(value: Json): value is Record<string, Json> {
  return typeof value === "object" && value !== null && value !== UNDEFINED && !Array.isArray(value);
}

function nullsIn(value: Json, path = "", found = new Set<string>()): Set<string> {
  if (Array.isArray(value)) for (const item of value) nullsIn(item, path, found);
  for (const [key, item] of isObject(value) ? Object.entries(value) : []) {
    if (item === null) found.add(`${path}.${key}`);
    else if (typeof item === "object") nullsIn(item, `${path}.${key}`, found);
  }
  return found;
}

/** `known` is what the schema keeps of `stored`. */
function restore(stored: Json, known: Json, written: Json): Json {
  if (isObject(stored) && isObject(known) && isObject(written)) {
    const unknown = Object.entries(stored).filter(([key, item]) => item === null && !Object.hasOwn(known, key));
    const own = Object.entries(written).map(([key, item]) => [key, restore(stored[key], known[key], item)] as const);
    return Object.fromEntries([...unknown, ...own]);
  }
  if (!Array.isArray(stored) || !Array.isArray(known) || !Array.isArray(written)) return written;
  // An item is known by its value, or if it has been changed, by its place in an array of the same length.
  const places = new Map<string, number[]>(known.map((item) => [stringify(item), []]));
  known.forEach((item, place) => places.get(stringify(item))?.push(place));
  const origins = written.map((item) => places.get(stringify(item))?.shift());
  const changed = new Set(written.length === known.length ? [...places.values()].flat() : []);
  return written.map((item, place) => {
    const origin = origins[place] ?? (changed.has(place) ? place : undefined);
    return origin === undefined ? item : restore(stored[origin], known[origin], item);
  });
}

export function withUnknownNulls(schema: Schema<unknown>, stored: Json, written: Json): Json {
  const nulls = nullsIn(stored);
  if (nulls.size > 0) for (const path of nullsIn(written)) nulls.delete(path);
  if (nulls.size === 0) return written;
  try {
    const reading = (value: Json): unknown => validate(schema, copy(value));
    const restored = restore(stored, copy(reading(stored), UNDEFINED), written);
    // In a union, a field may change which member is read.
    return isDeepStrictEqual(reading(restored), reading(written)) ? restored : written;
  } catch {
    // What the schema makes of the row is not JSON, or it refuses the field in this member.
    return written;
  }
}
