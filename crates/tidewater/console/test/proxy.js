// A reverse proxy on loopback that serves an ingress under path prefixes, and records what it is asked for.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";

export async function startProxy({ ingress, authority }, prefixes) {
  const requests = [];
  const server = http.createServer((request, response) => {
    const prefix = prefixes.find((it) => request.url.startsWith(`${it}/`));
    requests.push({ prefix, url: request.url, hasToken: "authorization" in request.headers });
    if (!prefix) return response.writeHead(404).end();
    const headers = { authorization: request.headers.authorization ?? "" };
    if (request.headers["content-type"]) headers["content-type"] = request.headers["content-type"];
    const options = { method: request.method, headers, ca: authority && readFileSync(authority) };
    const passedOn = (authority ? https : http)
      .request(ingress[0] + request.url.slice(prefix.length), options, (answer) => {
        answer.pipe(response.writeHead(answer.statusCode, answer.headers));
      })
      .on("error", () => response.destroy());
    request.pipe(passedOn);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  server.unref();
  return { origin: `http://127.0.0.1:${server.address().port}`, requests };
}
