/** Reads and writes values by an optional schema, and notices when the schema would lose something. */

import { BadValue, copy, type Json } from "./json.js";

interface Issue {
  readonly message: string;
  readonly path?: readonly (PropertyKey | { readonly key: PropertyKey })[] | undefined;
}

type Validated<T> = { readonly value: T; readonly issues?: undefined } | { readonly issues: readonly Issue[] };

// Otherwise Zod describes nothing of a schema that has one `bigint` in it.
const DESCRIBING = { target: "draft-2020-12", libraryOptions: { unrepresentable: "any" } } as const;

/** The part of Standard Schema that is used here. Zod, Valibot and ArkType all fit. It must validate synchronously. */
export interface Schema<T> {
  readonly "~standard": {
    readonly validate: (value: unknown) => Validated<T> | Promise<Validated<T>>;
    readonly jsonSchema?: { readonly input: (options: typeof DESCRIBING) => object };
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

export function validate<T>(schema: Schema<T> | undefined, value: Json): T {
  if (!schema) return value as T;
  const result = schema["~standard"].validate(value);
  if (result instanceof Promise) {
    result.catch(() => undefined);
    throw new BadValue("the schema must not be async");
  }
  if (!result.issues) return result.value;
  const [issue] = result.issues;
  const error = new BadValue(issue?.message ?? "it does not fit the schema");
  for (const part of [...(issue?.path ?? [])].reverse()) error.at(typeof part === "object" ? part.key : part);
  throw error;
}

/** The result may share parts with `value`. */
export function read<T>(schema: Schema<T> | undefined, value: Json): T {
  const result = validate(schema, value);
  if (schema) compare(value, result, "", retiredFields.get(schema), false);
  return result;
}

/** Gives a copy, having checked that it would be read back unchanged. Nothing at all is written as null. */
export function write(schema: Schema<unknown> | undefined, value: unknown): Json {
  const written = copy(value ?? null);
  if (schema) compare(written, validate(schema, written), "", retiredFields.get(schema), true);
  return written;
}

function compare(
  before: Json,
  after: unknown,
  path: string,
  retired: ReadonlySet<string> | undefined,
  isWriting: boolean,
): void {
  if (before === after || before === null) return;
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

/** A schema that cannot describe itself allows anything at the ingress, and is still checked in the worker. */
export function describe(schema: Schema<unknown> | undefined): object {
  try {
    return schema?.["~standard"].jsonSchema?.input(DESCRIBING) ?? {};
  } catch {
    return {};
  }
}
