# Checking values by a round trip

**Problem.** `Value` asked only for serde's traits, so the runtime could not compare two values. It found out what JSON loses, and whether two inputs were the same, by
experiments on serde: two serializers of our own, arrays given an item too many, and hashes hidden in white space. That was 1,767 lines, and was still wrong in five ways, each with a test:

- A flattened `None`, and an untagged tuple that skips a default, [came back changed](bugs/skipped-field-comes-back.md).
- A client's field with `skip_serializing`, or with two names, never reached the workflow.
- `{"amount": 100, "payee": "bob"}` [joined](bugs/skipped-field-joins.md) the run of `{"amount": 100}` from the build before `payee`.
- In a rolling restart, the old build ignored a new discount and debited 100 for 70. It also erased a confirmed credit from a row.
- An integer of 30 digits in a `serde_json::Value` was rounded, with a 200.

## Writing, and the same input

`Value` now needs `PartialEq`. A value is refused unless `decode(encode(v)) == v`, and two inputs are the same if this build reads them as equal.

| option | verdict |
|---|---|
| A value is its JSON | It only renames the loss: every use decodes from the bytes. |
| Write it twice, and compare the bytes | Both odd values give the same bytes again. |
| The same input is the same canonical JSON | 18 of 66 tests of inputs and upgrades failed. A `HashSet` in another order is a conflict, with no upgrade at all. |
| **`==`** | 6 of those failed, and none by a wrong join. Filling a new field needs a patch. |

The reason for a refusal is poorer, since a comparison cannot say where two values differ. It lists the usual causes.

## Reading: a dropped field

| option | verdict |
|---|---|
| `deny_unknown_fields` | The application must remember it, it refuses a `null` too, it does not work with `flatten`, and its error looks like any other. |
| Watch what the `Deserialize` ignores, as `serde_ignored` does | Not tried. Serde buffers tagged enums and flattened fields first, so it would see nothing inside them. |
| Keep unknown fields of a row, and write them back | The old build would still act without the discount. |
| **Write the value again, and compare the texts** | One more serialization. It works for every shape. |

The texts are nearly always the same bytes. If a hash map has moved its entries, a sum of the hashes of the pieces between commas still agrees. Only then are both parsed.
A field that is missing from the second may have been read under an alias, or skipped at its default, so it is replaced by a marker and the value is read again. If the value is still equal, the
field was dropped. That keeps the rule exact, at one reading for each missing name, and only across builds. A type with a default such as the time is never equal twice, which hid a misspelt field in the first
test on real processes. For such a type the marker counts as read only if it is written again. The same comparison finds an integer that has become a nearby float.

**What is filled.** The first plan was to let `0`, `false`, `""` and `[]` go, so that a new `#[serde(default)]` field would hold up nothing. But the old build cannot tell those from `Some(0)`,
or from a flag that defaults to true, and a limit of zero would come back as no limit. Only the writer knows, and telling the reader would take marks in the text again. So only `null` is not filled.
The price is time: a plain new field makes the old build wait, unless it is skipped at its default.

**Declaring a removal.** A list of names in the `Application` would have to reach `State`, `Flow` and the `Client`, and would excuse that name in every type. A field of the type `Removed` needs no
plumbing, and is exact in its place. It notices the marker, and so counts as read.

**A client's body** follows the same rule, with a 400. An old ingress that ignored a new field would debit 100 for 70 just as an old handler did.

## A name that occurs twice

The comparison above was not exact after all. It took three short cuts, and each let one field vouch for another of its name: the sum of pieces ignored nesting, a field counted as moved if its name and scalar
stood anywhere in the written text, and all fields of a name were replaced at once. So `{"debit":{"amount":100,"gratuity":5},"gratuity":5}` lost the inner field in silence, if the outer was an alias.

Now the hash follows the nesting, and each field that may be missing is tried by itself. The difficulty is the cost, since a list of 2,000 items with an alias would be read 2,000 times.

| option | verdict |
|---|---|
| Group by path | The variants of an enum in one list share a path. |
| Try each field in the whole value, and refuse past a budget | Exact, but a rename by alias would stop every long list. |
| Wrap the deserializer, to learn each item's type and read the item alone | It sees nothing inside a tagged enum, and takes seven wrapper types. |
| **Try each field in an excerpt:** the value with its long lists emptied, but for one item | Linear, and needs nothing of serde. |

An excerpt counts only if the type writes nothing for it that it does not write for the whole. Otherwise the whole is used, and past 256 readings the value is refused, with a message that says so.
An untagged enum of lists can still read one item as an earlier variant, which reads a field and does not write it. So the first 16 missing names are also tried once each in the whole value.
That is no proof: it takes a type to read an item the same way whatever the other items are, or else to differ in the first field of that name.

## Digests

Journals past 4 MiB and idempotency keys hold a digest of an input's meaning, and old folders must go on matching.

| option | verdict |
|---|---|
| Keep the probing, frozen, to read old digests, and hash new inputs in order | 470 lines stay. Every new run with a hash set past 4 MiB pauses at its first replay. |
| Search for the sets and defaults that give the stored digest | Unsound: a swapped pair, sorted, is the first pair half the time. |
| **Get the same digest from `==`** | 120 lines. An array is a set if rotating it changes nothing, and the canonical text must read back equal, so no swap can pass. |

A throwaway program compared both on random lists of five types: a struct with sets, lists, maps and defaults, and four enums made to put a set and a list under one name.

| items in the list | the struct: digests that differ from the old | the enums |
|--:|--:|--:|
| 1, 3 and 10 | 63 of 6,000 | 0 of 24,000 |
| 300 | 0 of 100 | 400 of 400 |

The struct's example that was looked at is a quirk of the old code: it dropped required fields of a struct that was all zeros without being its default. The enums have too many arrays to try one by one, and names
cannot tell their places apart. Either matters only if the bytes differ too, as a hash set makes them, and then pauses the run with nothing lost. Trying each empty field
alone was a wrong guess: the old code dropped a place's empty values all or none, and 1,321 of 2,000 lists of ten differed.

## Cost

A throwaway program, in a release build on one core of a busy host. A time is the best of 500 batches, and the range is over three runs. The checkout is twelve of Skylark's values written
and read, and eight rows written.

| | before | after |
|---|--:|--:|
| writing a `Trip` | 0.27 to 0.38 µs | 0.47 to 0.70 µs |
| reading it | 0.33 to 0.42 µs | 0.50 to 0.72 µs |
| **a checkout** | 7.9 to 8.1 µs | 12.3 to 12.6 µs |
| reading 800 KB with hash sets, once | 4.2 ms | 7.9 ms |
| its digest, once | 1.4 s | 2.2 s |

So a checkout pays about 4.5 µs, of the millisecond or more of CPU that it takes in all. It sends and logs no more bytes, and a body's digest is 9 bytes shorter.
