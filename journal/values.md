# Encoding an application's values

**Problem.** Values were encoded with postcard, like the runtime's own messages. It writes neither names nor types, so a
field with `skip_serializing_if` shifted all those after it: an order of quantity 1 became one of 2, with a coupon. Tagged
enums and `serde_json::Value` compiled and then failed, and adding a field made stored rows unreadable. And inputs were
compared as bytes, so a retry that held a `HashMap` was a conflict.

What was wanted: whatever comes back the same from JSON does so here, fields can be added, Python and TypeScript can read
it, and two inputs can be compared by meaning, sets included.

## The candidates

Each encoded and decoded the twelve values of one chained checkout: the order, two `Checkout`s, five `Trip`s, the charge,
`Paid`, the booking and the ending. A time is the best of 300 batches, and the range is over three to five runs on a busy
host. The last column is from twelve types of the kinds in `crates/protocol/src/value/tests.rs`.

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

## What is still imperfect

A set is known by its type's name, so one from another library counts as a list, and a retry that holds it may be a
conflict. [docs/values.md](../docs/values.md) says so. The table was measured after the choice was made, with a throwaway
program, and the cost of the extra bytes on a whole cluster was not measured by itself.
