# Eighty machines, with shared shards and chains logged once

**The question.** One host cannot show what a real network and starved processors do to the new data path. At 30,000 checkouts a second on 80 machines:

1. How far is the median from 8 ms and a bare relay's eleven hops, in turn with `499d1cdc`? The goal is twice that.
2. How often do leaders change with no fault? The goal is 5 times a minute.
3. Does logging once pay, where a hop takes milliseconds?
4. What is the highest rate with even keys, and what gives way?
5. Do the books balance across eight generators?

The target names 80 machines, and the first two answers depend on their number, so no smaller cluster will do. The layout is that of [the first table](full-size.md).
