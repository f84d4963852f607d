/** Reads and writes values by an optional schema, and notices when the schema would lose something. */

import { isDeepStrictEqual } from "node:util";

import { atAnotherTime, atTime } from "./clock.js";
import { removeComputedDefaults } from "./computed-defaults.js";
import { canBeKept, gapsIn, partAt, type Path, replacedIn, unshared, withDatesAsText, withParts } from "./gaps.js";
import { isAlike, keptDifferences } from "./instances.js";
import { BadValue, copy, hasUndefined, type Json, UNDEFINED } from "./json.js";
import { NULL_DEFAULT_RULE, nullableGap } from "./null-defaults.js";

interface Issue {
  readonly message: string;
  readonly path?: readonly (PropertyKey | { readonly key: PropertyKey })[] | undefined;
}

/** Standard Schema has no codes, so these are what Zod, Valibot and ArkType say of a strict object's unknown fields. */
interface Details extends Issue {
  readonly code?: unknown;
  readonly expected?: unknown;
  readonly keys?: readonly string[];
  readonly errors?: readonly (readonly Issue[])[];
}

type Validated<T> = { readonly value: T; readonly issues?: undefined } | { readonly issues: readonly Issue[] };

// Otherwise Zod describes nothing of a schema that has one `bigint` in it.
const DESCRIBING = { target: "draft-2020-12", libraryOptions: { unrepresentable: "any" } } as const;

const NONSENSE = "\0 no variant";

const TIME = /^\d{4}-\d\d-\d\d([T ][\d:.,]+ ?([A-Z]{1,5}|[+-]\d\d(:?\d\d)?)?)?$/;

/** The part of Standard Schema that is used here. Zod, Valibot and ArkType all fit. It must validate synchronously. */
export interface Schema<T> {
  readonly "~standard": {
    readonly vendor?: string;
    readonly validate: (value: unknown) => Validated<T> | Promise<Validated<T>>;
    readonly jsonSchema?: {
      readonly input: (options: { target: "draft-2020-12"; libraryOptions: Record<string, unknown> }) => object;
    };
  };
}

/** Reading a value would drop a filled field or round an integer, so it needs other code. */
export class LossyValue extends BadValue {}

const retiredFields = new WeakMap<Schema<unknown>, ReadonlySet<string>>();

/** A schema that may drop these fields, which are named by dotted paths in which arrays are left out. */
export function retiring<T>(schema: Schema<T>, ...fields: string[]): Schema<T> {
  const wrapped = { "~standard": schema["~standard"] };
  retiredFields.set(wrapped, new Set([...(retiredFields.get(schema) ?? []), ...fields]));
  return wrapped;
}

/** Other languages have only one value for null and `undefined`, so a schema that takes only the other is given that. */
function attempt<T>(schema: Schema<T>, value: Json): Validated<T> {
  const result = attemptExactly(schema, value);
  if (!result.issues || !(value === null || hasUndefined(value))) return result;
  const other = attemptExactly(schema, value === null ? undefined : copy(value, null));
  return other.issues ? result : other;
}

function attemptExactly<T>(schema: Schema<T>, value: Json): Validated<T> {
  const result = schema["~standard"].validate(value);
  if (!(result instanceof Promise)) return result;
  result.catch(() => undefined);
  throw new BadValue("the schema must not be async");
}

function pathOf(issue: Issue | undefined): Path {
  return Array.from(issue?.path ?? [], (part) => (typeof part === "object" ? part.key : part));
}

function located(error: BadValue, path: Path): BadValue {
  return path.reduceRight((it, part) => it.at(part), error);
}

function unknownFields(issue: Details): Path[] {
  const path = pathOf(issue);
  if (issue.code === "unrecognized_keys") return (issue.keys ?? []).map((key) => [...path, key]);
  if (issue.code !== "invalid_union") return issue.expected === "never" || issue.expected === "removed" ? [path] : [];
  const members = (issue.errors ?? []).map((issues) => issues.map(unknownFields));
  const fitting = members.filter((fields) => fields.every((it) => it.length > 0)).map((fields) => fields.flat());
  const [best = []] = fitting.sort((one, other) => one.length - other.length);
  return best.map((inner) => [...path, ...inner]);
}

/** Removes the field, and says whether it was filled. */
function remove(value: unknown, [first, ...rest]: Path): boolean {
  if (typeof value !== "object" || value === null || first === undefined || !Object.hasOwn(value, first)) return false;
  const field: unknown = Reflect.get(value, first);
  return rest.length ? remove(field, rest) : Reflect.deleteProperty(value, first) && field !== null;
}

/** A strict object's unknown fields are left out, so that they are judged as any other object's are. */
export function validate<T>(schema: Schema<T> | undefined, value: Json): T {
  if (!schema) return value as T;
  let [known, result] = [value, attempt(schema, value)];
  const unknown = result.issues && Array.from(result.issues).flatMap(unknownFields);
  if (unknown?.length) {
    known = copy(value);
    const [filled] = unknown.filter((path) => remove(known, path));
    result = attempt(schema, known);
    if (result.issues && filled) throw located(new LossyValue("the schema lacks this field"), filled);
  }
  if (!result.issues) return unshared(value, result.value, () => Reflect.get(attempt(schema, known), "value"));
  const [issue] = result.issues;
  throw located(new BadValue(issue?.message ?? "it does not fit the schema"), pathOf(issue));
}

/** The result may share parts with `value`. */
export function read<T>(schema: Schema<T> | undefined, value: Json): T {
  const result = validate(schema, value);
  if (!schema) return result;
  compare(value, result, "", retiredFields.get(schema), false);
  const gap = nullableGap(schema, value, result);
  if (gap) throw located(new LossyValue(`the field ${NULL_DEFAULT_RULE}`), gap);
  return result;
}

/** Gives a copy to send, having checked that it would be read back unchanged. */
export function write(schema: Schema<unknown> | undefined, value: unknown): Json {
  if (!schema) return copy(value, UNDEFINED);
  const checked = (written: Json): Json => {
    compare(written, validate(schema, written), "", retiredFields.get(schema), true);
    return hasUndefined(written) ? copy(written, UNDEFINED) : written;
  };
  const written = copy(value);
  try {
    return checked(written);
  } catch (error) {
    // A field that is `undefined` is written as null if the schema refuses to have it left out.
    const missed = Array.from(attempt(schema, written).issues ?? [], pathOf).filter((it) => isUndefinedAt(value, it));
    const withNulls = withParts(written, missed, () => null) as Json;
    if (!missed.length || attempt(schema, withNulls).issues) throw error;
    return checked(withNulls);
  }
}

function isUndefinedAt(value: unknown, path: Path): boolean {
  const holder = Object(partAt(value, path.slice(0, -1))) as object;
  return path.slice(-1).some((key) => Object.hasOwn(holder, key) && Reflect.get(holder, key) === undefined);
}

/** Gives `first` itself if the schema has filled nothing in. */
function secondReading(schema: Schema<unknown>, value: Json, first: unknown): unknown {
  return gapsIn(value, first).length ? readingAtAnotherTime(schema, value) : first;
}

function readingAtAnotherTime(schema: Schema<unknown>, value: Json): unknown {
  const second = attemptAtAnotherTime(schema, value);
  // A check against the clock may fail at that time, which says nothing of the defaults.
  return !second || second.issues ? validate(schema, value) : second.value;
}

/** Gives nothing if the schema throws then, as a maker of ids does that refuses a clock which goes back. */
function attemptAtAnotherTime(schema: Schema<unknown>, value: Json): Validated<unknown> | undefined {
  return unlessItThrows(() => atAnotherTime(() => attempt(schema, value)));
}

function unlessItThrows<T>(code: () => T): T | undefined {
  try {
    return code();
  } catch {
    return undefined;
  }
}

/** The value with its defaults filled in, if one of them is random or comes from the clock. Otherwise that very value. */
export function stabilized(schema: Schema<unknown> | undefined, value: Json, reading: unknown): Json {
  if (!schema || !gapsIn(value, reading).length) return value;
  const other = attemptAtAnotherTime(schema, value);
  // If the schema throws only at another time, any of its defaults may come from the clock.
  const second = other?.issues ? validate(schema, value) : other?.value;
  if (isDeepStrictEqual(reading, second)) return value;
  const isKeptBy = (other: unknown, path: Path): boolean =>
    isDeepStrictEqual(partAt(reading, path), partAt(other, path));
  const fill = (paths: Path[]): [filled: Json, reading: unknown] => {
    try {
      const filled = copy(withParts(value, paths, (path) => withDatesAsText(partAt(reading, path))));
      return [filled, read(schema, filled)];
    } catch {
      // No JSON could have filled these fields.
      return [value, second];
    }
  };
  // A schema that transforms a default would do so again if that were filled in, so each filling is read back.
  const gaps = gapsIn(value, reading);
  const [whole, wholeReading] = fill(gaps);
  if (isKeptBy(wholeReading, [])) return whole;
  const changing = gaps.filter((path) => !isKeptBy(second, path));
  const [, partReading] = fill(changing);
  const kept = changing.filter((path) => isKeptBy(partReading, path));
  return kept.length ? fill(kept)[0] : value;
}

/** The filled-in parts of a reading that would differ the next time. Refuses the value if no journal can keep one. */
export function keptChanges(schema: Schema<unknown> | undefined, value: Json, reading: unknown): Path[] {
  const second = schema ? secondReading(schema, value, reading) : reading;
  if (!schema || second === reading) return [];
  return gapsIn(value, reading).flatMap((gap) => {
    const [one, other] = [partAt(reading, gap), partAt(second, gap)];
    const kept = keptDifferences(one, other);
    if (!kept && !isAlike(one, other)) refuseDefaults(schema, value, [gap]);
    return (kept ?? []).map((path) => [...gap, ...path]);
  });
}

/**
 * Refuses a value that the schema would fill in differently at the next reading: a row, or an effect's input.
 * With `fillsTimes`, a default may be a time.
 */
export function readStable<T>(schema: Schema<T> | undefined, value: Json, { fillsTimes = false } = {}): T {
  const first = read(schema, value);
  if (!schema) return first;
  const second = secondReading(schema, value, first);
  if (isAlike(first, second)) return first;
  const isTime = (part: unknown): boolean => typeof part !== "string" || TIME.test(part);
  const names = gapsIn(value, first).filter((path) => {
    const part = partAt(first, path);
    return !isAlike(part, partAt(second, path)) && !(fillsTimes && isTime(part));
  });
  refuseDefaults(schema, value, names);
  return first;
}

/** If it makes no difference what is sent in these gaps, they are no defaults, but the work of a transform. */
function refuseDefaults(schema: Schema<unknown>, value: Json, gaps: Path[]): void {
  if (readAlikeAtOnce(schema, value, withParts(value, gaps, () => [[true]]) as Json)) return;
  throw located(new LossyValue("it is missing, and its default would differ at each reading"), gaps[0] ?? []);
}

function readAlikeAtOnce(schema: Schema<unknown>, one: Json, other: Json): boolean {
  try {
    return atTime(Date.now(), () => isAlike(validate(schema, one), validate(schema, other)));
  } catch {
    return false;
  }
}

/** The path of a stored part that the schema does not know, and has read as it would read any nonsense there. */
export function fallbackIn(schema: Schema<unknown> | undefined, stored: Json, reading: unknown): string | undefined {
  if (!schema) return undefined;
  // The items of an array share one probe.
  const probes = new Map<string, { fallback: unknown } | undefined>();
  for (const path of replacedIn(stored, reading)) {
    const name = path.filter((_, at) => !Array.isArray(partAt(stored, path.slice(0, at)))).join(".");
    if (retiredFields.get(schema)?.has(name)) continue;
    if (!probes.has(name)) {
      const other = unlessItThrows(() => attempt(schema, withParts(stored, [path], () => NONSENSE) as Json));
      probes.set(name, other && !other.issues ? { fallback: partAt(other.value, path) } : undefined);
    }
    if (isDeepStrictEqual(probes.get(name), { fallback: partAt(reading, path) })) return name;
  }
  return undefined;
}

function compare(
  before: Json,
  after: unknown,
  path: string,
  retired: ReadonlySet<string> | undefined,
  isWriting: boolean,
): void {
  if (before === after || before === null || before === undefined) return;
  if (typeof before !== "object") {
    const isEqual = (typeof before === "bigint" || typeof after === "bigint") && typeof after !== "string";
    // Only loose equality compares a bigint with a number exactly.
    if (isEqual && before == after) return;
    if (typeof before === "bigint" && typeof after === "number") throw new LossyValue("a number would round this");
    if (isWriting) throw new BadValue("the schema would read this back as another value");
    return;
  }
  const isArray = Array.isArray(before);
  for (const key of Object.keys(before)) {
    const item = (before as Record<string, Json>)[key] ?? null;
    const isKept = typeof after === "object" && after !== null && Object.hasOwn(after, key);
    const inner = isArray || !retired ? path : path ? `${path}.${key}` : key;
    try {
      if (isKept) compare(item, (after as Record<string, unknown>)[key], inner, retired, isWriting);
      else if (item !== null && !retired?.has(inner)) throw new LossyValue("the schema would drop this field");
    } catch (error) {
      throw error instanceof BadValue ? error.at(key) : error;
    }
  }
}

interface Description {
  properties?: Record<string, { default?: unknown; cannotBeKept?: true } | null>;
  required?: string[];
}

/** Zod calls this for each part of a schema that it describes. */
function markUnkeptDefault({ zodSchema, jsonSchema }: { zodSchema: Schema<unknown>; jsonSchema: object }): void {
  try {
    const filled = "default" in jsonSchema && attemptExactly(zodSchema, undefined);
    if (filled && !filled.issues && !canBeKept(filled.value)) Object.assign(jsonSchema, { cannotBeKept: true });
  } catch {
    // Every reading of this default fails too.
  }
}

const MARKING = { ...DESCRIBING, libraryOptions: { ...DESCRIBING.libraryOptions, override: markUnkeptDefault } };

/**
 * Removes each default that differs between two descriptions of one schema. If the second marks it as one that no
 * journal can keep, the ingress demands the field.
 */
function removeUnstableDefaults(one: unknown, other: unknown): void {
  if (typeof one !== "object" || one === null || typeof other !== "object" || other === null) return;
  const description = one as Description;
  for (const [name, field] of Object.entries(description.properties ?? {})) {
    const twin = (other as Description).properties?.[name];
    if (!field || isDeepStrictEqual(field.default, twin?.default)) continue;
    delete field.default;
    if (twin?.cannotBeKept) (description.required ??= []).push(name);
  }
  for (const [key, part] of Object.entries(one)) removeUnstableDefaults(part, Reflect.get(other, key));
}

/** Gives nothing if the schema cannot describe itself. */
export function bareDescription(schema: Schema<unknown>): object | undefined {
  return unlessItThrows(() => schema["~standard"].jsonSchema?.input(DESCRIBING));
}

/** A schema that cannot describe itself allows anything at the ingress, and is still checked in the worker. */
export function describe(schema: Schema<unknown> | undefined): object {
  try {
    const described = (options = DESCRIBING): object => schema?.["~standard"].jsonSchema?.input(options) ?? {};
    const description = described();
    const marked = (): object => described(MARKING);
    removeUnstableDefaults(description, unlessItThrows(() => atAnotherTime(marked)) ?? marked());
    removeComputedDefaults(description);
    const isOptional =
      schema && unlessItThrows(() => attemptExactly(schema, null).issues && !attempt(schema, null).issues);
    if (!isOptional) return description;
    const { $schema, $defs, ...rest } = description as Record<string, unknown>;
    return { $schema, $defs, anyOf: [rest, { type: "null" }] };
  } catch {
    return {};
  }
}
