# Whose is a row?

## The problem

A row could have any name, and lived on the shard of whichever step wrote it. Steps for four users that claimed the name `admin` got one owner on
one shard, and four on four. A service has one shard on a laptop and several in production, so such code passed its author's tests.
[The first fix](bugs/split-doubles-shared-stock.md) watched for rows that two keys used, and refused to split. It could not see a row that was made on two shards. It also
looked every written row up in the store, which was most of why five minutes at 30,000 checkouts a second with random ids ended in a p99 of 86 s.

## The rule

| option | verdict |
|---|---|
| Go on watching, and compare shards afterwards | Finds the row once both users have their answers. |
| Put every row under its step's key, in silence | A lodge with ten beds and steps keyed by guest gives each guest ten beds, with no error. |
| Allow only the row that the key names | Right, but a flight has a record for each checkout, and a stream has events. |
| **That, or a table declared as nested** | Chosen. Code that named rows by their keys is unchanged, and its rows keep their bytes. Other code must say what it means. |

A breach pauses the run, and does not fail it: it is the build's fault, and a failure would run undos for a deploy that missed one table. It takes the path of a step that
a build lacks, so nothing is logged and no record is new. An effect's `record` runs after its call. Its answer is dropped and asked for again, as after a crash. Keeping
it in memory would have held up splits and kills for as long as the build is wrong.

## The stored key

    table, kind, name, 0xFF, slot, step key

That is two bytes and the step's key more than before. A row that its own key names [keeps the flat key](bugs/flat-after-nested.md), under either declaration.
The hard part was the old rows, which have a name and a slot and no key, so no migration can rewrite them.
A read falls back on the old row if its label is the step's slot. A `put` must not look for it. So the old row outlives its replacement, and a scan must hide it.

| option | verdict |
|---|---|
| The step's key first | The natural order, and it would compress well. But a scan that meets an old row could not find its replacement. |
| A hash of the key, in 8 bytes | Shorter than a UUID. But a scan could not say whose a row is, and clients choose keys, so they could choose collisions. |
| Each `put` also deletes the old name | Twice the writes for good, and it could delete another key's row. |
| The name first, and pages that run on until a name's rows are through | A name that a million keys use makes a page without bound. |
| **The name first, then the slot; an old row is listed just after the new rows of its name and slot** | Chosen. It is hidden if the row before it has that prefix. That holds across pages, and if it is replaced between two. |

The last costs a page one lookup for each byte of its cursor's name. A nested read that misses costs a second lookup, and so does a `delete`, which must take the old row too.
Neither is on a checkout's path: the payment's one read is of a row that is named by its key. Counters and pools stay in their old rows, since moving one would make takes depend on each other.

**A wrong guess:** that a row with its step's name needs nothing. A row that guests shared has the last guest's label. Once its steps are sent to its name it works on one shard,
and the next split takes it away with that guest, so the stock starts again from zero. Relabelling would break the rows that are now nested, and the store cannot tell the two kinds apart. `shared_tables` could not
either: it misses a row that one guest has used so far. So a split gives such a row to both sides if it parts the label from the name. That is half of the old rows with free names, and no row that was written since.

## Keys on the wire

A key in each `Hop` would allocate once for each remaining step at every hop, and admission copies hops freely. The keys lie end to end in one buffer beside the hops, and each
step drops its own. A key that is too long to have rows is cut to 1,025 bytes, so a chain stays small.

## The check

The simulator replays each service's surviving steps as if it had one shard, and compares every read. Generated workflows use the same few names under all keys, and some queries name another key's row.
`nested-rows-forget-their-key` and `any-key-may-name-a-row` in `crates/simulator/mutations` are the breaks that this must catch. The sweep first fails
at seeds 2 and 10. Steps now contend only within a key, so most seeds use few keys. Three older breaks of dependencies first fail at seeds 29, 61 and 70, where they failed at 32, 13 and 13.

What the missing lookup gains at the peak has not been measured here. The simulator shows only that a `put` makes none.
