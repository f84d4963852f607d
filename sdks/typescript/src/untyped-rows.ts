/** Tells which rows declare no fields. Nothing shows whether code that rewrites one knows all of its fields. */

import { type Json, UNDEFINED } from "./json.js";

export const ADVICE =
  "Give it a schema with fields, or `{ unchecked: true }` if the code keeps the fields that it does not know";

const CONSTRAINTS = ["type", "enum", "const", "anyOf", "oneOf", "allOf", "$ref"];

/** Whether any JSON fits this JSON Schema, or the arrays, maps and unions in it. */
export function declaresNoFields(description: unknown): boolean {
  if (typeof description !== "object" || description === null) return description === true;
  if ("properties" in description) return false;
  if (!CONSTRAINTS.some((it) => it in description)) return true;
  const { items, additionalProperties, anyOf, prefixItems } = description as Record<string, unknown>;
  return [items, additionalProperties, anyOf, prefixItems].flat().some(declaresNoFields);
}

export function hasObject(value: Json): boolean {
  return Array.isArray(value)
    ? value.some(hasObject)
    : typeof value === "object" && value !== null && value !== UNDEFINED;
}
