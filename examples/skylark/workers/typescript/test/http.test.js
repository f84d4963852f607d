import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { HttpClient, parseResponse } from "../src/http.ts";

test("a response is given only once it is whole, however its length is told", () => {
  for (const text of [
    "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello",
    "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200\r\ncontent-length:5\r\n\r\nhello",
    "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nhe\r\n3\r\nllo\r\n0\r\nTrailer: 1\r\n\r\n",
  ]) {
    for (let end = 0; end < text.length; end++) assert.equal(parseResponse(text.slice(0, end), true), undefined);
    assert.deepEqual(parseResponse(text, false), { code: 200, body: "hello", keepsConnection: true });
    assert.equal(parseResponse(text + "more", false).keepsConnection, false);
  }
  const untilClosed = "HTTP/1.0 200 OK\r\n\r\nhello";
  assert.equal(parseResponse(untilClosed, false), undefined);
  assert.deepEqual(parseResponse(untilClosed, true), { code: 200, body: "hello", keepsConnection: false });
  assert.throws(() => parseResponse("SSH-2.0\r\n\r\n", false));
});

test("a connection is used again, and a request that is cut off or unanswered fails and is not repeated", async (t) => {
  const seen = [];
  const server = createServer((request, response) => {
    seen.push([request.url, request.socket.remotePort]);
    if (request.url === "/drop") request.socket.destroy();
    else if (request.url === "/echo") request.pipe(response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const client = new HttpClient(new URL(`http://127.0.0.1:${server.address().port}`));
  const post = async (...request) => client.postJson(await client.connection(), ...request);
  t.mock.method(performance, "now", () => 0);

  assert.equal((await post("/echo", '"é"', 60_000)).body, Buffer.from('"é"').toString("latin1"));
  await assert.rejects(post("/drop", "", 60_000));
  assert.equal((await post("/echo", "1", 60_000)).body, "1");
  assert.deepEqual(
    seen.map(([path, port]) => [path, port === seen[0][1]]),
    [
      ["/echo", true],
      ["/drop", true],
      ["/echo", false],
    ],
  );
  await assert.rejects(post("/hang", "", 1), /in time/);
});
