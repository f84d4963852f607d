/** Temporary folders and certificates. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

export function folder(t) {
  const made = mkdtempSync(join(tmpdir(), "tidewater-"));
  t.after(() => rmSync(made, { recursive: true }));
  return made;
}

export function certificate(t, address) {
  const [file, key] = ["node.pem", "node.key"].map((name) => join(folder(t), name));
  const command = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node -addext".split(" ");
  execFileSync("openssl", [...command, `subjectAltName=IP:${address}`, "-out", file, "-keyout", key], {
    stdio: "pipe",
  });
  return { file, cert: readFileSync(file), key: readFileSync(key) };
}
