# Large backups

**Problem.** One planned restart failed a backup and threw its copy away. Every backup was whole, and had to go to a local folder.
A restore needed every machine that the cluster had ever had: nine, for a cluster of three.

## A change of leader

A capture is in one leader's memory, and is consistent only with the others of its cut.

| option | verdict |
|---|---|
| Let a former leader go on serving its capture | Covers a handover, but not the restart that follows it, nor a crash. Not built |
| Log the capture, so that every replica pins one | Needs a new log item, and a rolling restart still ends all three copies. Not built |
| **Cut again, and keep the rows that were written** | Chosen. It covers every cause. The price is that all shards are read again |

Two backups that both try again would undo each other for ever, so a leader now says when a later one has taken the shard.

## Only what is new

| option | verdict |
|---|---|
| Copy the store's table files | Each replica merges its tables by itself, so a new leader would make all of them new. Not built |
| Chunks cut by content, and named by hash | The first plan. But run ids are random: with 1,000 rows in a chunk and 1% of rows new, only 0.99^1000 of the chunks, or 4 in 100,000, stay as they were. Not built |
| A version in every row, so that leaders send only newer ones | The only one that also saves reading. It costs bytes on the checkout's path, and deletions would have to be kept. Not built |
| **Compare rows with the base's, and write the differences as a layer** | Chosen |

The comparison is exact whatever the base holds. That was not the aim, but it made resuming, a lost cut and a damaged base the same case.

Backups could have shared one pool of chunks. That needs a collector, which races with backups, and a bucket's expiry rules would break it.
So each backup has all its files, by hard link or by a copy within the server. The price is that a bucket stores each in full.

`rusty-s3` only signs URLs. The AWS SDK and `object_store` would bring a second HTTP client, and look for keys at a cloud's metadata address by default.

## Other machines

Stored runs name shards, and hardly ever nodes. An intent names its caller, but a restored cluster never had that process's memory either.
So a restore plans a new cluster with as many shards, and gives each old shard id those nodes. Growing the old layout `without` its machines was
the other way, but their nodes would have stayed in the layout and the cluster file for good.

## Figures

One shard with 300 MB in rows of 2 KB that do not compress, on tmpfs.

| backup | written | took |
|---|---|---|
| whole | 302.2 MB | 4.8 s |
| with a base, after 1% of the rows were rewritten | 3.0 MB | 4.8 s |
| whole, through a planned restart of its leader, which cost two cuts | 302.2 MB | 9.1 s |

That is the lightly optimised `ci` build, with three nodes on eight cores, and one run of each. Restoring onto three nodes took 6.9 s.
A shard is still read in parts of 64 KiB, one round trip each, which is the thing to change next. Three shards are now read at once; what that gains was not measured.
