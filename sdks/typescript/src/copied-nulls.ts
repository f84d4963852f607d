/**
 * Keeps the null fields that the code's schema lacks, when a step stores an object of its input or of another row.
 *
 * The very object that was read takes its nulls along, however the code has changed it. So does an equal copy of a part
 * of the input. A new object that equals one in another row may be its copy or not, so the step waits.
 */

import { withDatesAsText } from "./gaps.js";
import { copy, type Json, UNDEFINED } from "./json.js";
import { LossyValue, type Schema } from "./schema.js";
import {
  type Fields,
  hasNullField,
  isObject,
  knownOf,
  lacks,
  readsAlike,
  textOf,
  unknownNulls,
  unpairedObjects,
  withUnknownNulls,
} from "./unknown-nulls.js";

/** Each costs a reading of the whole row. */
const MOST_TRIED_NULLS = 64;

/** Where an object was read. */
interface Origin {
  /** Null stands for the input. */
  row: string | null;
  whole: Json;
  stored: Fields;
  nulls: string[];
  /** Is false of a null that the schema has retired, or that it knows and leaves out. */
  isLacked: (key: string) => boolean;
}

/** Each object of `written`, with what it was made from, and with what stands in its place in `beside`. */
function objectsIn(value: unknown, written: Json, beside: Json): [unknown, Fields, Fields][] {
  const inner = (key: string | number, item: Json, other: Json) =>
    objectsIn(Reflect.get(Object(value) as object, key), item, other);
  if (Array.isArray(written) && Array.isArray(beside) && written.length === beside.length) {
    return written.flatMap((item, place) => inner(place, item, beside[place]));
  }
  if (!isObject(written) || !isObject(beside)) return [];
  return [[value, written, beside], ...Object.keys(written).flatMap((key) => inner(key, written[key], beside[key]))];
}

function withNulls(value: Json, nulls: Map<Json, string[]>): Json {
  if (Array.isArray(value)) return value.map((item) => withNulls(item, nulls));
  if (!isObject(value)) return value;
  const own = Object.entries(value).map(([key, item]) => [key, withNulls(item, nulls)] as const);
  return Object.fromEntries<Json>([...(nulls.get(value) ?? []).map((key) => [key, null] as const), ...own]);
}

/** For a value from outside the cluster, whose unknown nulls are no other build's, and in a row would make steps wait. */
export function withoutUnknownNulls(schema: Schema<unknown> | undefined, written: Json): Json {
  if (!schema || !hasNullField(written)) return written;
  const shorter = copy(written, UNDEFINED);
  for (const [, known, object] of objectsIn(null, knownOf(schema, written), shorter)) {
    for (const key of unknownNulls(object, known)) Reflect.deleteProperty(object, key);
  }
  return readsAlike(schema, shorter, written) ? shorter : written;
}

/** The objects of those values that one step has read which have an unknown null. */
export class Origins {
  readonly #byIdentity = new Map<unknown, Origin>();
  readonly #byValue = new Map<string, Origin[]>();

  /** `strays` names the nulls that no build has. */
  note(row: string | null, schema: Schema<unknown>, whole: Json, reading: unknown, strays: string[] = []): void {
    if (!hasNullField(whole)) return;
    let objects;
    try {
      objects = objectsIn(reading, copy(withDatesAsText(reading), UNDEFINED), whole);
    } catch {
      // What the schema makes of the value is not JSON.
      return;
    }
    if (!objects.some(([, known, stored]) => unknownNulls(stored, known).length)) return;
    // Each verdict costs a reading of the whole value, so objects with the same fields share it.
    const verdicts = new Map<string, boolean>();
    for (const [part, known, stored] of objects) {
      const isLacked = (key: string): boolean => {
        const kind = JSON.stringify([key, Object.keys(known)]);
        if (!verdicts.has(kind)) verdicts.set(kind, lacks(schema, whole, stored, key));
        return verdicts.get(kind) === true;
      };
      const nulls = unknownNulls(stored, known).filter((key) => !strays.includes(key));
      const [origin, text] = [{ row, whole, stored, nulls, isLacked }, textOf(known)];
      this.#byIdentity.set(part, origin);
      if (!origin.nulls.length || !Object.keys(known).length) continue;
      if (!this.#byValue.get(text)?.push(origin)) this.#byValue.set(text, [origin]);
    }
  }

  /** `written` is the JSON of `value`. Throws `LossyValue` if there is no telling whether an object has such a null. */
  restore(row: string, schema: Schema<unknown>, stored: Json, value: unknown, written: Json): Json {
    if (!this.#byIdentity.size) return withUnknownNulls(schema, stored, written);
    const [nulls, own] = [new Map<Json, string[]>(), new Set<Json>()];
    for (const [part, object] of objectsIn(value, written, written)) {
      const origin = this.#byIdentity.get(part);
      if (!origin) continue;
      if (origin.whole === stored) own.add(object).add(origin.stored);
      nulls.set(object, own.has(object) ? origin.nulls : origin.nulls.filter(origin.isLacked));
    }
    for (const object of unpairedObjects(schema, stored, written)) {
      const given = nulls.has(object) ? [] : this.#nullsOfEquals(row, object);
      if (given.length) nulls.set(object, given);
    }
    const restored = withUnknownNulls(schema, stored, written, new Set([...own, ...nulls.keys()]));
    for (const [, object, kept] of objectsIn(null, written, restored)) {
      if (!own.has(object)) nulls.set(object, [...(nulls.get(object) ?? []), ...unknownNulls(kept, object)]);
    }
    const copied = withNulls(written, nulls);
    if (readsAlike(schema, copied, written)) return copied;
    // The row's schema may know one of these fields, and must not cost the others their nulls.
    const [names, kept] = [[...new Set([...nulls.values()].flat())], new Set<string>()];
    const keeping = (): Json =>
      withNulls(written, new Map(Array.from(nulls, ([object, keys]) => [object, keys.filter((it) => kept.has(it))])));
    const misread = names.filter((key, place) => {
      if (place >= MOST_TRIED_NULLS) return true;
      kept.add(key);
      return !readsAlike(schema, keeping(), written) && kept.delete(key);
    });
    // The row's own nulls have been judged already.
    for (const [, object, other] of objectsIn(null, written, restored)) {
      if (unknownNulls(other, object).some((key) => misread.includes(key))) return restored;
    }
    return keeping();
  }

  #nullsOfEquals(row: string, written: Fields): string[] {
    const equals = this.#byValue.get(textOf(written))?.filter((it) => it.row !== row) ?? [];
    for (const it of equals) {
      const key = it.row && it.nulls.find(it.isLacked);
      if (!key) continue;
      throw new LossyValue(`the schema of \`${it.row}\` lacks \`${key}\`, which is null in what may have been copied`);
    }
    const given = equals.filter((it) => it.row === null).map((it) => it.nulls.filter(it.isLacked));
    return given[0]?.filter((key) => given.every((it) => it.includes(key))) ?? [];
  }
}
