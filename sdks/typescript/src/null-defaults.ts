/**
 * Finds a field that may be null, but has another default.
 *
 * A build that lacks a field drops its null. That is harmless only if the field then reads as null again.
 */

import { gapsIn, partAt, type Path, withParts } from "./gaps.js";
import type { Json } from "./json.js";
import type { Schema } from "./schema.js";

export const NULL_DEFAULT_RULE =
  "may be null, so its default must be null: a build that lacks the field leaves a null out. " +
  "Keep the default or the null, but not both";

interface ZodPart {
  zodSchema: { _zod: { def: { shape?: Record<string, Schema<unknown>> } } };
}

/** Only Zod shows its fields' own schemas. Any other library's are judged as values are read. */
function showsFields(schema: Schema<unknown>): boolean {
  return schema["~standard"].vendor === "zod" && Boolean(schema["~standard"].jsonSchema);
}

/** Gives nothing if the schema refuses the value. */
function readingOf(schema: Schema<unknown>, value: unknown): unknown {
  try {
    const result = schema["~standard"].validate(value);
    if (!(result instanceof Promise)) return result.issues ? undefined : result.value;
    result.catch(() => undefined);
    return undefined;
  } catch {
    return undefined;
  }
}

/** `owner` is the row, step or workflow that has the schema. */
export function checkNullDefaults(owner: string, schema: Schema<unknown> | undefined): void {
  if (!schema || !showsFields(schema)) return;
  const fields: [string, Schema<unknown>][] = [];
  const override = ({ zodSchema }: ZodPart): unknown => fields.push(...Object.entries(zodSchema._zod.def.shape ?? {}));
  try {
    const libraryOptions = { unrepresentable: "any", override };
    schema["~standard"].jsonSchema?.input({ target: "draft-2020-12", libraryOptions });
  } catch {
    // A default that throws here fails its readings too.
  }
  const [name] =
    fields.find(([, it]) => readingOf(it, null) === null && (readingOf(it, undefined) ?? null) !== null) ?? [];
  if (name !== undefined) throw new TypeError(`\`${name}\`, a field in \`${owner}\`, ${NULL_DEFAULT_RULE}`);
}

/** A field that `value` lacks, that `reading` has filled in, and that would have kept a null. */
export function nullableGap(schema: Schema<unknown>, value: Json, reading: unknown): Path | undefined {
  if (showsFields(schema)) return undefined;
  const gaps = gapsIn(value, reading).filter((path) => path.length && partAt(value, path) === undefined);
  // One item of an array stands for all.
  const distinct = new Map(gaps.map((path) => [path.join(".").replaceAll(/\d+\./g, ""), path]));
  const withNull = (path: Path): unknown => withParts(value, [path], () => null);
  return [...distinct.values()].find((path) => partAt(readingOf(schema, withNull(path)), path) === null);
}
