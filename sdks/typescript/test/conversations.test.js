/** Plays the protocol's example conversations over loopback sockets. */

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { shop } from "../build/examples/shop.js";
import { LIMIT, node, parseExactly, running } from "./stand-in.js";

const FOLDER = new URL("../../protocol/conversations/", import.meta.url);

const conversations = readdirSync(FOLDER).flatMap((file) => {
  const text = readFileSync(new URL(file, FOLDER), "utf8").replace(/\n +/g, " ");
  return text
    .split(/^== /m)
    .slice(1)
    .map((it) => `${file}: ${it}`.split("\n").filter((line) => line && !line.startsWith("#")));
});

function matches(pattern, value) {
  if (pattern === "*") return true;
  if (pattern === "?") return value === null;
  if (typeof pattern === "string" && pattern.startsWith("~")) {
    return typeof value === "string" && value.includes(pattern.slice(1));
  }
  if (typeof pattern !== "object" || pattern === null) return pattern === value;
  if (typeof value !== "object" || value === null || Array.isArray(pattern) !== Array.isArray(value)) return false;
  const keys = Object.keys(pattern).filter((it) => pattern[it] !== "?" || Object.hasOwn(value, it));
  return (
    keys.length === Object.keys(value).length &&
    keys.every((it) => Object.hasOwn(value, it) && matches(pattern[it], value[it]))
  );
}

test("the conversations are found", () => {
  assert.ok(conversations.length > 50);
});

for (const [title, ...lines] of conversations) {
  test(title, LIMIT, async (t) => {
    const standIn = await node(t);
    const { worker } = running(t, shop, { cluster: standIn.cluster, graceMs: 30_000 });
    let link = await standIn.endpoint();
    for (const line of lines) {
      const [, mark, word, text] = /^(\S) (\S+) ?(.*)$/.exec(line);
      if (mark === ">") {
        link.sendText(Number(word), text);
      } else if (mark === "<" || word === "manifest") {
        const sent = mark === "<" ? await link.next(Number(word)) : link.manifest;
        assert.ok(matches(parseExactly(text), sent), `${line}\nbut the worker sent ${JSON.stringify(sent)}`);
      } else if (word === "bytes") {
        link.socket.write(Buffer.from(text, "hex"));
        await sleep(10);
      } else if (word === "stop") {
        worker.stop();
      } else if (word === "closed") {
        // The worker closes a silent connection anyway, after ten seconds.
        assert.notEqual(await Promise.race([link.closed, sleep(8000, "open", { ref: false })]), "open");
        link = undefined;
      } else {
        assert.equal(word, "reconnected");
        link?.socket.destroy();
        link = await (await standIn.accept()).welcome();
      }
    }
    await link?.assertQuiet();
  });
}
