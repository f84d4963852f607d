# Encoding an application's values

Values were postcard, then CBOR through a mapping of our own, and [are now JSON](#json-after-all). The first three sections tell of the second choice.
The survey and the comparison of the last section have since given way to [a round trip](values-read-back.md).

**Problem.** Values were encoded with postcard, like the runtime's own messages. It writes neither names nor types, so a
field with `skip_serializing_if` shifted all those after it: an order of quantity 1 became one of 2, with a coupon. Tagged
enums and `serde_json::Value` compiled and then failed, and adding a field made stored rows unreadable. And inputs were
compared as bytes, so a retry that held a `HashMap` was a conflict.

What was wanted: whatever comes back the same from JSON does so here, fields can be added, Python and TypeScript can read
it, and two inputs can be compared by meaning, sets included.

## The candidates

Each encoded and decoded the twelve values of one chained checkout: the order, two `Checkout`s, five `Trip`s, the charge,
`Paid`, the booking and the ending. A time is the best of 300 batches, and the range is over three to five runs on a busy
host. The last column is from twelve types of the kinds in `sdks/rust/src/value/tests`.

| encoding | bytes | µs | JSON gives it back, and this does not |
|---|--:|--:|---|
| postcard 1.2 | 947 | 2.0 to 2.8 | Skipped and flattened fields, tagged and untagged enums, `serde_json::Value`. |
| `serde_json` | 2,015 | 6.7 to 10.3 | |
| MessagePack, `rmp-serde` 1.3, with names | 1,591 | 3.2 to 5.6 | An address inside a tagged enum. |
| the same, with readable forms | 1,591 | 4.8 to 5.2 | Nothing. |
| CBOR, `ciborium` 0.2 | 1,600 | 11.8 to 13.0 | That address, and `()` inside a tagged enum. |
| CBOR, `cbor4ii` 1.2 | 1,600 | 4.6 to 5.8 | Those, an untagged unit, and `serde_json::Value`. |
| CBOR, `minicbor-serde` 0.7 | 1,600 | 5.2 to 7.2 | The same four. |
| **CBOR, with our own mapping from serde** | 1,600 | 3.4 to 5.2 | Nothing. |

Speed does not decide it: a checkout costs hundreds of microseconds of CPU, and the spread is ten. The real price is the
650 bytes of names, which every candidate pays, and which are logged and replicated.

## Why not a library

- **Sets.** To serde a set is a sequence, so every library writes it as a list, and two equal `HashSet`s then differ. Only
  the serializer sees the collection's type. Ours marks a set with CBOR's registered tag 258.
- **`Some(None)`** came back as `None` from every library that describes itself. Postcard had kept it, and a
  row of such a type would have changed its meaning without a word.
- JSON also refuses maps with compound keys, and loses infinities.

MessagePack with readable forms was the runner-up, and fails only on these. CBOR has standard tags for both, and
`ciborium` reads all that we write in the tests. The cost is some 600 lines of our own.

## What was still imperfect

A set was known by its type's name, so one from another library counted as a list. The table was measured after the choice
was made, with a throwaway program, and the cost of the extra bytes on a whole cluster was not measured by itself.

## JSON after all

**Problem.** "Nothing" in the table's last row was a wrong guess. A fresh reader found five defects on real processes, all in
our mapping or in what it kept beyond JSON:

- Bytes in an untagged enum came back as text.
- A row with integer keys, read in the way that is usual for JSON, could not be read.
- A set inside a flattened enum lost its tag, so a retry was a conflict.
- So was a retry of `0.1` after an `f32` had become an `f64`.
- An infinite output reached its client as `null`, and a map with pairs as keys as a bare error.

Serde's attributes are written against `serde_json`, and any other mapping is a list of differences from it. Python and
TypeScript would have had to share each one. So a value is now `serde_json`'s text, and our encoder and decoder are gone.

**What JSON loses.** `serde_json` writes NaN as `null` without a word, and its `Formatter` cannot tell that from `None`.
Reading every value again cannot either, since values need not be `PartialEq`. So a *survey* walks the value first, and writes nothing.
It refuses what no type could get back, and counts what only some types can. A value with any such count is read again, and must have the same counts.

Twelve values shaped like one checkout's were encoded and decoded by a throwaway program, with short ids, so the bytes
are not those of the table above. A time is the best of 300 batches, and the range is over five runs on a busy host.

| | bytes | µs |
|---|--:|--:|
| before: CBOR, with our own mapping | 1,056 | 4.29 to 4.33 |
| `serde_json` alone | 1,471 | 5.99 to 6.04 |
| **with the survey** | 1,471 | 7.06 to 7.12 |
| with the survey, and every value read again | 1,471 | 10.67 to 10.77 |

So a checkout pays about 3 µs, and its values take 39% more bytes. What those bytes cost a cluster was not measured.
The last row would also catch a type whose own two halves disagree, which is not JSON's doing, and fails at its first reading.

**The same input.** This choice was wrong about order, and has been [undone](bugs/different-inputs-join.md). A false conflict tells a client to pick a new id, and so to pay twice. A false join only fails to
point out a client's mistake. So [any doubt joins](../docs/coding/values.md#the-same-input).

| option | verdict |
|---|---|
| Never compare | The simplest, but Skylark's contract demands 409 for another body. |
| Know sets by their types' names | It failed twice: for other libraries, and wherever serde buffers. |
| Read both, write both again, and compare | A field that the first build dropped, or whose default is random, makes a conflict. |
| Probe the type for which arrays are lists, as a replay does for an effect's input | A list that an application's route collects from a `HashMap` would make a retry a conflict. |
| **Ignore order, and trust only the parts that this build would write as they are** | It needs no knowledge of types. The price is that `[1, 2]` joins `[2, 1]`, even as a tuple. |

No comparison of values can know every retry. An `f32` has rounded what the next build's `f64` keeps, a default may be
the time, and the next build may not parse the body at all. So the generated routes also give the run a digest of the
body's JSON, taken before any type reads it, and an equal digest always joins. Keeping the body itself as the input was
rejected, since each replay would draw such a default anew. A body that does not parse starts nothing, but is answered 400 only once
the home has said that it is no retry. An application's own routes have no digest, and must give `Client::start` the same value each time.
