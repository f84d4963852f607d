# The store at the peak

Measured as Skylark would meet it, the checkout at 30,000 a second failed in two ways that our benchmark hid. With random ids, `6f4629af` collapsed within five
minutes. With syncs that really take 8 ms, a quarter of the checkouts were refused. We guessed at the store for both.

## How it was measured

A virtual machine with 32 AMD EPYC cores and nothing else on it, with data on tmpfs. Each figure is one run of

    tools/scripts/measure-host --up 'FLAGS' --load '--answers-only --warm-up 3 --seconds 12'

with the flags that its row gives. Builds took turns, under one generator. Every answer was right, and the books were not read. Times are milliseconds to the gateway,
and *stolen* is `stolen_s`. No run is left out. These runs are short, so they show a trend only where it is large.

*Before* is `eeb8855c`, which has the fixes of wrong answers up to then but not the later ones, nor the suspension of voters. [The trial's patch](store-at-the-peak.patch) applies to it. It has the
generator, each change below behind a letter of `TW_ON`, and the scripts. A slow sync is a preloaded library that sleeps 8 ms in `fsync` and `fdatasync`, so it also covers the syncs inside `lsm-tree`.

## The generator

Ids now start with a hash, since ids that count upward let a read pass over every table by its range of keys. The rest of the id still names its order, so the checker needs no map.
The fault tests' gentle traffic keeps its ascending ids, because their limits were set for it.

## What the fixes of wrong answers cost

| | p50 | p99 | CPU ms | memory, MB | stolen | of 90,000/s for 6 s: answered a second | CPU ms | memory, MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `6f4629af` | 11.1 | 13.5 | 0.589 | 2,614 | 0.1 | 46,800 | 0.420 | 7,232 |
| | 10.7 | 13.2 | 0.578 | 2,518 | 0.1 | 46,300 | 0.413 | 6,246 |
| | 15.8 | 30.4 | 0.567 | 2,966 | 38.5 | 37,100 | 0.511 | 6,160 |
| before | 11.4 | 14.4 | 0.590 | 2,579 | 0.1 | 45,500 | 0.420 | 5,117 |
| | 11.4 | 14.1 | 0.584 | 2,612 | 0.1 | 46,400 | 0.409 | 5,174 |
| | 12.0 | 16.3 | 0.590 | 2,611 | 0.2 | 42,700 | 0.446 | 5,726 |

So together they cost about half a millisecond at the median and 1 ms at the p99, and about 7% more bytes in the store in the quiet runs. CPU at saturation is level: the lookup of a label that rows
no longer make seems to pay for reading values back and carrying keys. We did not time the three apart. That lookup costs little in a store that is 15 s old, so these runs understate what its removal gains.

## Checkpoints on a disk whose syncs take 8 ms

One thread saved all of a node's checkpoints. It synced after each 256 KB of a table, and four times more for each checkpoint: the table, the manifest, and their folder twice.
That is under 32 MB a second, and a node writes about 33. Here only the store's syncs are slow, for `--seconds 17`:

| | refused | p50 | p99 | memory, MB |
|---|--:|--:|--:|--:|
| before | 45%; 44%; 42% | 3,258; 2,814; 1,569 | | 7,271; 7,464; 6,364 |
| steps take at most half of a checkpoint's time (`s`) | 0 | 11.7; 11.0; 11.9 | 15.1; 13.9; 15.0 | 3,093; 2,996; 3,183 |
| four threads, each with its own shards (`t`) | 0 | 11.6; 11.3; 11.6 | 14.9; 14.1; 15.2 | 3,029; 3,060; 3,027 |
| **both** | 0 | 11.5; 11.0; 11.4 | 14.9; 14.1; 14.5 | 2,933; 2,867; 2,900 |

Either is enough here. We chose both, since the first does nothing for many small shards, and the second nothing for one large one. A fast disk still gets its steps of 256 KB,
and merges always do. What steps of about a megabyte cost the WAL on a real slow disk was not measured.

We wanted a few syncs for the whole node. But `lsm-tree` syncs each table and its folder itself, so that needs a table writer of our own, and one manifest for the node would end the
separate folders that keep damage to one shard.

## Filters sized from the node's memory (`m`)

Filters had 24 MB on any node, and no run of over two million rows kept its own. Now they have a sixteenth of the node's memory, of which large runs may take half, and the cache has a 512th.
`store_cost /dev/shm 900 43000`, six at once, in the last tenth of 36 million rows:

| | miss p50, µs | miss p99 | hit p50 | resident, MB |
|---|--:|--:|--:|--:|
| before | 13.1; 13.6; 12.9 | 36; 36; 35 | 18.9; 19.2; 18.9 | 109; 111; 103 |
| sized | 7.9; 7.0; 6.9 | 28; 29; 28 | 16.8; 17.9; 16.1 | 301; 319; 298 |

The price is memory that grows by 1.5 bytes a row until the budget is spent. A table's filter is resident or not from when it is written, so a node
that is given less memory keeps its old filters until they are merged.

## Space after deletes (`p`)

A tier merged only at sixteen runs, so 88 MB of rows that expire in order held 540 MB on average. A deletion is written only if it hides a row, so a table's count of them is a count of dead rows.
All of a shard's runs are now merged once a quarter of their entries are deletions. That keeps the entries under twice the live rows, which a test checks, and rewrites at most two live rows for each deleted one.

We did not take RocksDB's rule, which merges everything when the newer runs pass a share of the oldest. It would also rewrite a store that only grows, as Skylark's does for a week.
So overwritten rows still wait for their tier, and so do a few large deleted rows among many small ones. The merge needs room for the shard's live rows, since it is not split by key range.

## LZ4 (`z`): not taken yet

| | p50 | p99 | CPU ms | store, MB | stolen |
|---|--:|--:|--:|--:|--:|
| before | 11.7; 11.9; 11.4 | 15.4; 15.8; 14.6 | 0.594; 0.595; 0.588 | 1,379; 1,363; 1,365 | 0.8; 0.6; 0.1 |
| `z` | 11.9; 11.3; 11.7 | 16.9; 14.7; 16.1 | 0.600; 0.594; 0.599 | 628; 631; 631 | 1.1; 0.1; 0.9 |
| `mpst` | 12.1; 11.5; 11.3 | 19.8; 14.9; 14.1 | 0.593; 0.587; 0.588 | 1,368; 1,348; 1,358 | 2.1; 0.1; 0.1 |
| `mpstz`, on another machine | 11.7; 21.0; 11.9 | 14.9; 1.9% refused; 15.1 | 0.599; 0.609; 0.590 | 625; 603; 620 | 0.2; 0.1; 0.1 |

It makes the store 2.2 times smaller for 1% more CPU. But one quiet run with it refused checkouts, and we do not know why, nor that LZ4 was the cause. Two tests of damage would also need a new offset,
since their block shrinks. Compressing only merged runs, which are read less, is the next thing to try.

## Where that leaves the checkout

All with `mpst`.

| | flags | p50 | p99 | refused | CPU ms | memory, MB | stolen |
|---|---|--:|--:|--:|--:|--:|--:|
| five minutes, once | `--seconds 300`, and slow syncs in the store | 12.9 | by minute: 26.9, 20.9, 17.7, 22.5, 23.5 | 0 | 0.628 | 4,662 | 64 |
| 400 shards on 12 nodes | `--machines 12 --shards 40`, `--seconds 10` | 22.0; 23.9; 25.1 | 39; 163; 56 | 0 | 0.64 | 4,684 to 4,876 | 0.4; 0.5; 0.1 |
| bursts | `--bursts --seconds 10` | 13.3; 13.0; 21.3 | 657; 650; 1,201 | 0 | 0.51 | 3,766 to 3,826 | 0.1 |
| all syncs take 8 ms | `--flush-ms 0`, and slow syncs in the WAL too | 156; 128; 122 | miss; 382; 236 | 1.1%; 0; 0 | 0.44 to 0.47 | 3,846 to 4,176 | 0.2; 0.1; 0.1 |

The five minutes show no collapse and no trend, but miss 15 ms in every minute, on a noisy host. We made no such run without `mpst`, so we cannot say how much is due to the label's lookup being gone.
The store then held 3.5 KB a checkout.

## What is still not honest

- **`--flush-ms` waits before a WAL write, and those waits overlap,** while the node makes one real sync at a time. The last row above is what such a disk really gives.
  We had guessed that mending the store would bring it to the 17 ms of a serial WAL. It did not, so the WAL itself falls behind. Our next guess is its 4 MiB segments, of which a node fills 26 a second,
  each with syncs of its own and of the folder.
- **`--flush-ms` does not delay the store's syncs.** That now costs the checkout little, but a rebuilt replica makes about nine syncs in a row, and the tests with long flushes have not been run so.
- **A scan still steps over deletions without a limit,** though they are now at most a quarter of a shard's entries once its merge has ended.
- **A cold read still blocks its shard's thread,** and tmpfs has none.

[Tables of our own](tables.md) takes these up, and compression.
