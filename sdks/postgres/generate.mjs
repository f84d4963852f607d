/** Prints the TypeScript SDK's copy of the SQL, as a module, since a bundler would leave a file of SQL behind. */

import console from "node:console";
import { readFileSync } from "node:fs";

const source = "python/src/tidewater/postgres.sql";
const text = readFileSync(new URL(`../${source}`, import.meta.url), "utf8");
console.log(`// Generated from sdks/${source} by sdks/postgres/generate.mjs.\nexport const SQL = {`);
for (const [, name, sql] of text.matchAll(/^-- name: (\w+)\n(.*?)\n(?=\n-- name:|(?!.))/gms)) {
  console.log(`  ${name}: ${JSON.stringify(sql.replace(/^ *--.*\n/gm, "").replace(/\n */g, " "))},`);
}
console.log("};");
