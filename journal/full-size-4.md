# Where the time goes, after the third round

`d896e48a` and `e5918fb7` took turns, three runs each, on a virtual machine of 32 EPYC cores. The saturated row lasts a minute, and the others 6 to 10 s. Every answer was right, and the books were not read.

| every run, in order | `d896e48a` | now | the limit, on other days | goal |
|---|---|---|---|--:|
| µs a checkout, saturated on four cores | 222; 210; 248 | **203; 205; 222** | 45 | 150 |
| most answered a second on 27 cores, in thousands | 81; 68; 71 | 81; 82; 81 | 371 to 432 | 150 |
| their p99 in ms, with 4,000 in flight | 47; 52; 62 | 43; 42; 50 | | 100 |
| 3 nodes at 30,000 a second: p99 | 14.2; 22.4; 16.2 | 15.7; 13.1; 13.5 | 10.1 | 11.5 |
| at 100,000: refused, in thousands | 116; 147; 232 | 96; 154; 129 | | none |
| bursts: p99 | 153; 180; 259 | 160; 137; 150 | | 25 |
| 400 instances on 12 nodes: p99 | 15.3; 19.9; 18.5 | 14.4; 13.0; 17.8 | 10.1 | 12 |
| on 24 nodes | 27.0; 32.6; 44.7 | 15.4; 14.3; 18.1 | 10.4 | 12 |
| the same, logged once | | 16.8; 11.9; 19.7 | | 12 |
| **on 80 nodes** | 93; 101; 168 | **72; 67; 100** | 15 to 21 | 15 |
| the same, logged once | | 43; 44; 98 | | 15 |
