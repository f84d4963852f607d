# A replica whose store took over five seconds for a write was never rebuilt

**Mended.** Hang.

## How it showed

By reading, and then in the simulator: with 7 s for each write, an empty replica began its copy again and again.

## Cause

A receiver asks for the next chunk only when its store has room. Both sides gave a transfer up after 5 s without a chunk, whatever it waited for.

## Fix

While the receiver waits for its own store, it tells the sender so twice a second, and neither counts that as a stall. A silent peer is given up as before.
If the store hangs, the sender keeps that transfer open. What it keeps for one is bounded already: the log by four times the usual, and the amendments by once.

## Test

`a_replica_is_rebuilt_though_each_write_to_its_store_takes_longer_than_a_transfer_may_stall`, in `crates/simulator/tests/rebuild_under_load.rs`.

## Cost

One more kind of message. A transfer to a hung store keeps its share of the sender's network, which slows the sender's other transfers.
