# Copysets, against scattered replicas

**Problem.** A node leads many shards. If they all have the same two followers, their entries share writes. But a dead
machine's leaders then land on those two, and only those two can rebuild its replicas.

`a2562f1` has both. There `TIDEWATER_SCATTER_WIDTH` says over how many others a node's followers are spread, when a cluster is first laid out.

Ten [real machines](scaling-shared-nodes.md#real-machines), 40 shards a service, 30,000 checkouts a second, every answer and the books
checked. One run of 15 s without a crash, and one of 35 s in which the hot machine's node is killed for good, with
`--replace-after-s 10`. The machines lost up to a quarter of their time to their hosts, so **trust the counts more than the times**, which are in ms.

| | **copysets of three** | groups of five | scattered over all ten |
|---|--:|--:|--:|
| writes for a checkout | 7.1 | 6.4 | 8.9 |
| messages, and CPU | 31, 0.85 | 29, 0.82 | 30, 0.84 |
| to the gateway, p50 / p99 | 49 / 165 | 58 / 96 | 56 / 98 |
| the network's floor, p50 | 34 | 38 | 40 |
| *after the crash:* most leaders on a machine, from 40 | 81 | 61 | 50 |
| cores of the busiest fellow, before and after | 2.7, 3.1 | 2.8, 3.0 | 2.6, 2.8 |
| p50 / p99 of the median tenth of a second, before | 54 / 97 | 56 / 78 | 64 / 94 |
| the same, after | 49 / 73 | 55 / 78 | 65 / 95 |
| the same, while rebuilding | 59 / 88 | 74 / 128 | 87 / 151 |
| seconds to rebuild 121 replicas | 5 | 5 | 7 |
| rewound, and payments unresolved | 33, 96 | 10, 72 | 16, 57 |

A shorter run of copysets, just before that build, gave 7.2 writes and 46 / 97.

**Choice: copysets, narrowly.** Scattering took a quarter more writes, and bought nothing that a client saw. Groups of five
cannot be told from copysets by these runs, so the simpler stays. It also has the fewest sets of three machines whose loss together loses data.
Since these runs, an unwell machine's leaders are [shared between its two fellows](gray-failure.md): 21 and 20 on the same layout.

## Wrong guesses

- **That the fellows would be swamped.** Twice the leaders cost one of them 14% more CPU. It was following those shards already. A cluster near its limit was not tried, and may differ.
- **That scattered replicas rebuild sooner.** The coordinator allows only so many moves at once, and each replica was small. With gigabytes
  in each, two sources would be the limit.
- **That batching would show in the CPU.** Among ten machines, chains keep every link busy, and entries ride along. Among 80 they would not, so we
  expect a wider gap there, but have no figure.
