# Backups by files

**Problem.** At 1.8 million checkouts a backup took 30 s, even with nothing new, and a restore took 82 s.
The leader read every row on its shard's thread, 64 KiB to a round trip, and the command [compared them with the base's](backup-layers.md). A restore decoded every row four times: once to check it, and once for each replica, which compressed it anew.

## Options

| option | verdict |
|---|---|
| Keep the layers, and read the rows away from the shard's thread | Writes the least, under any leader. But the time stays in step with all the data, and a restore still builds every table |
| Keep the layers, and read only the runs that are newer than the base | A merge joins old rows with new ones, and drops the deletions between them. Nearly every daily backup would meet such a run, and fall back to reading everything |
| Files where the leader is the same, and rows where it is not | Two mechanisms, and no way back from rows to files but a whole backup |
| **The leader's files, named by their fingerprints** | Chosen. A restore is the rebuild that exists. The layers' writer is deleted |

**The price.** Each replica has files of its own, so a shard under another leader is read whole, and so is the result of each merge. The layers wrote only changed rows in both cases.
Leaders return to their preferred nodes, and a whole shard is now read many times as fast, so this costs space and uploads, and seldom time. Files of checkpoints are not compressed, so a young cluster's backup is larger.

## Details that mattered

- A file travels as the pieces of a rebuild. So tables of format 13 need no second path, and the receiving store checks every block.
- A chunk is named by its checksum, and cut at the same pieces each time. So a command that was killed in the middle of a file writes none of its chunks again.
- A restore installs each capture just as it was, and then amends it in the store. That removed the two copies of the logic that laid unsaved rows over stored ones.
- Checking the base is in step with all the data, at the speed of BLAKE3. It stays the default, since it is what keeps damage from passing to every later backup. `--trust-base` leaves it out.

## Figures

[`tools/limits/data`](../tools/limits/README.md), on three cores of a host whose load average was 100 to 200, with the files in the page cache. Both builds lack LTO, and each figure is one run. Backups on a base use `--hard-links`.

| seconds | 100,000 checkouts: before | after | 1,000,000: before | after |
|---|--:|--:|--:|--:|
| a whole backup | 2.1 | 0.68 | 22.5 | 1.8 |
| with nothing new | 2.3 | 0.30 | 19.6 | 0.19 |
| after 10,000 more checkouts | 3.0 | 0.30 | 22.5 | 0.42 |
| with nothing new, and `--trust-base` | | 0.12 | | 0.13 |
| a restore of three nodes | 14.1 | 0.73 | 83.2 | 3.6 |
| the backup's size, MB | 58 | 123 | 489 | 623 |

The restore wrote 494 to 577 MB a second, which is 39 to 41% of one synced file on the same disk.
