# One codegen unit

**Problem.** A checkout's path is long and flat, and much of its time goes on calls and on code that has left the cache. The compiler can remove some of that, and the price is the build's time.

**The release profile now has one codegen unit, with thin link-time optimisation as before. That takes 6% off a saturated checkout.**

Each build of `d896e48a` ran beside the plain one, as two clusters on the same four cores, for 12 s. The host was busy, so only the ratios count. The three builds were made at once, beside other work.

| | µs a checkout: plain; this | ratio | code, MB | build: seconds; minutes of CPU |
|---|---|--:|--:|---|
| plain: thin, 16 units | | | 44.6 | 136 on a quiet host, and 314 for all programs on this one |
| **thin, one unit** | 168; 158 | 0.94 | 37.3 | 552; 28 |
| fat, one unit | 212; 194, and 219; 203 | 0.92 | 35.2 | 903; 26 |
| fat, one unit, optimised for size | 198; 193 | 0.97 | 21.3 | 626; 17 |

Fat optimisation gains 2% more, but does its last step on one core, for each program. Code of half the size was our guess for the cold caches, and lost to the inlining that it gave up. It was not tried on light nodes.

An application that links Tidewater has its own profile, and gets this only by setting `lto = "thin"` and `codegen-units = 1` there.
