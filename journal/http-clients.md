# HTTP as clients speak it

A trial of Tidewater with ordinary HTTP tools met four faults. A gzip body got a 400 that named no cause. No web page could call the cluster. A client that half-closed got no answer.
And the trace exporter knew three `OTEL_` variables, so it could reach no collector that wants credentials, TLS or protobuf.

## Half-closes

TCP shows a half-close and a close alike, so answering the one means carrying on for a while after the other.

| option | result |
|---|---|
| hyper's `half_close(true)` | Rejected on reading its source. It stops reading during a request, so not even a reset frees a route that waits. `Line` also relies on that read to learn that the socket is empty. Without it, every signal over 32 KiB would get an unasked `100 Continue`, on which Node's `fetch` fails. |
| That option, and a peek at the socket | It finds the socket empty while hyper holds an unread body, which reopens [a wrong answer](bugs/hung-up-order-acts.md). |
| Tell the two apart with a `100 Continue` | A proxy passes a close on as a half-close, and would acknowledge it. |
| **Hold the end of the stream back from hyper** | Chosen. hyper reads just as before. The end is passed on when the answer is written, after 10 s without progress, or at once if it cuts a body short. |

Three things were missed in the first draft:

- The operator's commands and changes to schedules were safe from a client that had given up only because hyper dropped them. They now look for a hang-up themselves.
- With TLS the stream can end before the socket does, so that look must ask about both.
- A body that was cut short would have waited out the 10 s. Only its reader knows that, so `RequestBody` reports it.

The price: a start whose HTTP/1 client has left is now carried out, and holds its connection until it is answered.

## Gzip

tower-http's layers were the first choice. CORS uses its layer as it is.

- **Requests** use flate2 directly. By its source, the layer reads only a file's first member and drops what follows in the same chunk, refuses `GZIP`, and sends an empty 415.
  It also makes a decoder before the token is checked. The ingress's budget counts bytes on the wire, so a compressed body is charged 128 KiB more.
- **Responses** use the layer, but whole and on a blocking thread. As a stream, an answer has no length for the budget, and each client that stops reading keeps an encoder.
  Prometheus accepts gzip, so each scrape would also have held up a thread that serves checkouts. `/metrics` of a small cluster goes from 34,743 bytes to 4,341.

## Traces

The SDK makes the spans, with the timelines' own times, and `opentelemetry-otlp` sends them. Its clients would have added reqwest or a second TLS setup to every application, so it is given the ureq agent that backups use.
gRPC would add tonic, and is left out. The sampler runs when the request comes, ahead of the rate limit. Left to the SDK, a ratio would have applied only to what the limit let through.

## Costs

A node's CPU for a checkout that validation refuses, so that only HTTP is timed. Release builds ran in turn, with 15 rounds of 30,000 pipelined HTTP/1.1 requests each, on reserved cores of a busy host.

| µs a request: best, median, worst | before | after |
|---|---|---|
| plain | 10.19, 11.35, 14.73 | 10.32, 11.53, 15.37 |
| with `Accept-Encoding: gzip` | 11.21, 11.79, 16.58 | 10.35, 11.75, 15.93 |

The differences are within the noise. A small request enters no layer: it pays three header lookups, and saves the one for `traceparent` when nothing is traced.

A cold unoptimised build of the `tidewater` crate's dependencies, with two jobs, went from 206 to 222 s of CPU, and from 106 to 114 s by the clock. That is one run of each, side by side on a busy host.
