# Every run behind the published figures

[The manual's figures](../docs/reference/performance.md) are from `a1205f4b`, and lines marked `old` from `6f4629af`. No run was repeated or left out. The lines are those of `tools/scripts/measure-figures`:
row, p50, p99, refused, unanswered, CPU ms, memory MB, elections, stolen seconds, check. What was answered of 150,000 a second is the offer less the refusals, over 3 s.

The previous release was quicker at the median in eight of the nine pairs with 400 shards. We have not looked for the commit that costs the difference.

## The first machine

The ten minutes and the faults had 3 s of warm-up. In the ten minutes, the machine's cores waited 6.4 s in all for the host's. The summary line was lost, probably to the script's time limit, which is now longer. These are from the saved report.

    18001635 checkouts in 600 s; 0 refused and 0 unanswered; every answer was right
    to gateway  p50   p90   p99   p99.9 max    MB at the minute's end
    all         11.12 12.37 14.49 19.02 52.16
    0 s         11.51 12.66 14.57 17.87 34.17  2010
    60 s        11.26 12.41 14.57 19.41 33.02  2109
    120 s       11.17 12.48 14.80 19.18 39.42  2212
    180 s       11.28 12.47 14.69 19.79 38.81  2243
    240 s       11.33 12.54 14.63 19.66 34.02  2307
    300 s       10.83 11.92 14.03 17.49 52.16  2407
    360 s       11.30 12.57 14.70 18.75 33.02  2471
    420 s       10.88 12.18 14.35 20.85 39.45  2471
    480 s       10.82 11.94 14.13 18.25 39.07  2471
    540 s       10.73 11.86 14.10 19.38 31.21  2534
    mean ms to the charge: hops 0.83, flush 8.92, replication 0.15, barrier 0.08
    for each checkout: CPU 0.729 ms, bytes_flushed 11929.2, bytes_sent 10237.2, messages_sent 11.5, writes 3.4

Each fault's command succeeded, with under 2 s stolen. The kill's worst tenth of a second has misses, though none was refused in the span that is counted. We did not find out what they were.

    fault      late   anyway afterwards refused unresolved new leaders p99  worst 100 ms
    killed     42798  13385  72541      0       49         21          65   miss
    zone-lost  196084 28468  137995     4530    163        48          miss miss  serves again after 350 ms; all served 152, 1616
    two-killed 392219 229119 142002     32106   194        55          miss miss  serves again after 570 ms; all served 153, 3394
    power-cut  321330 274947 144704     36609   201        58          miss miss  serves again after 655 ms
    random     SKIPPED: it needs unshare, ip and nft, and leave to make namespaces

Runs of 1 s only tried the commands, and are in no table:

    80-nodes-10k 20.67 32.69 0 0 2.576 3874 0 0.0 answers-ok
    rust-10k 11.43 16.30 0 0 1.324 1139 0 0.0 answers-ok
    slow-fraud 61.47 64.42 0 0 4.510 658 0 0.1 answers-ok
    3-zones 15.91 22.37 0 0 0.671 1458 0 0.4 answers-ok
    old default 11.49 19.63 0 0 0.585 1910 0 0.1 answers-ok
    old 80-nodes-10k 19.60 31.10 0 0 2.535 3229 0 0.1 answers-ok
    at 100/s: restate-favourable 272.1 / 433.1, dbos-favourable 132.8 / 137.1, restate-python 291.2 / 462.1, dbos-python 163.5 / 218.1

## The second machine

The comparison's columns are best p50, best p99, p50 / p99 at 500 a second, highest rate, the p99 there and its limit, and least CPU. Tidewater's trials that were not sustained follow them.

Round 1. The comparison lost 9 s to the host.

    old default 12.20 18.85 0 0 0.590 2519 0 7.7 answers-ok
    default 12.09 17.58 0 0 0.663 1747 0 6.9 answers-ok
    baseline 85.38 92.99 0 0 0.679 1586 0 2.3 answers-ok
    old 12-nodes 21.65 40.19 0 0 0.674 4248 0 0.4 answers-ok
    12-nodes 29.04 48.51 0 0 0.658 4963 0 0.4 answers-ok
    old 24-nodes 27.63 58.02 0 0 0.849 6433 0 0.7 answers-ok
    24-nodes 25.58 60.54 0 0 0.876 6616 0 0.1 answers-ok
    old 80-nodes-10k 17.36 26.48 0 0 2.553 4056 0 0.0 answers-ok
    80-nodes-10k 19.04 30.70 0 0 2.560 5180 0 0.2 answers-ok
    old bursts 11.81 572.93 0 0 0.515 3430 0 0.2 answers-ok
    bursts 12.18 574.98 0 0 0.602 2872 0 0.4 answers-ok
    old 150k miss miss 269935 0 0.343 5302 0 0.1 answers-ok
    150k miss miss 289071 0 0.461 4838 0 0.1 answers-ok
    80-nodes 245.38 miss 21613 0 1.083 7904 0 0.5 answers-ok
    mixed-5k 11.38 16.85 0 0 1.970 1074 0 0.1 answers-ok
    rust-20k 18.59 56.80 0 0 0.723 1715 0 0.1 answers-ok
    restate-favourable | 82.5 | 83.8 | 309.5 / 467.2 | 6000/s | 717.4 (1000) | 3.03 ms
    dbos-favourable | 75.5 | 80.5 | 138.3 / 182.3 | 1500/s | 582.5 (1000) | 14.75 ms
    restate-python | 138.8 | 150.8 | 311.2 / 470.2 | 3000/s | 550.4 (1000) | 7.95 ms
    dbos-python | 91.5 | 96.4 | – | 250/s | 685.7 (1000) | 50.32 ms
    tidewater | 11.0 | 12.0 | 11.1 / 12.3 | 16000/s | 38.2 (50) | 1.10 ms
    tidewater-mixed-workers | 11.1 | 14.4 | 13.7 / 24.0 | 8000/s | 23.5 (50) | 2.98 ms
    tidewater at 32000/s: 27.2 / 337.2, 551 missed; at 24000/s: 15.9 / 60.8
    mixed-workers at 16000/s: 510.8 / 651.2, 26163 missed; at 12000/s: 27.8 / 133.7
    5-replicas 14.73 21.49 0 0 0.722 2822 0 0.3 answers-ok
    3-zones 14.76 17.77 0 0 0.667 1650 0 0.1 answers-ok
    rust-10k 11.30 17.07 0 0 1.342 1394 0 0.1 answers-ok
    one-flight 11.73 23.17 0 0 1.690 1201 0 0.0 answers-ok
    slow-fraud 61.15 64.09 0 0 4.455 787 0 0.1 answers-ok
    40k 14.02 19.38 0 0 0.527 1906 0 0.4 answers-ok

Round 2. The comparison lost 5 s.

    old default 11.02 13.65 0 0 0.589 2390 0 0.2 answers-ok
    default 11.45 14.34 0 0 0.669 1681 0 0.4 answers-ok
    baseline 84.29 89.86 0 0 0.677 1682 0 0.6 answers-ok
    old 12-nodes 20.14 33.25 0 0 0.653 4120 0 0.2 answers-ok
    12-nodes 24.78 38.78 0 0 0.642 4994 0 0.0 answers-ok
    old 24-nodes 22.51 34.05 0 0 0.855 6382 0 0.2 answers-ok
    24-nodes 26.77 44.06 0 0 0.868 6655 0 0.5 answers-ok
    old 80-nodes-10k 17.41 25.49 0 0 2.580 4087 0 0.1 answers-ok
    80-nodes-10k 19.18 29.86 0 0 2.600 5206 0 0.2 answers-ok
    old bursts 12.13 594.43 0 0 0.516 3386 0 0.4 answers-ok
    bursts 11.79 551.93 0 0 0.603 2840 0 0.2 answers-ok
    old 150k miss miss 297141 0 0.404 5098 0 0.0 answers-ok
    150k miss miss 293040 0 0.478 4270 0 0.0 answers-ok
    80-nodes 267.77 miss 26085 0 1.140 7881 0 0.3 answers-ok
    mixed-5k 11.24 19.28 0 0 1.961 1139 0 0.0 answers-ok
    rust-20k 20.24 49.15 0 0 0.727 1714 0 0.1 answers-ok
    restate-favourable | 83.1 | 88.5 | 308.7 / 463.9 | 6000/s | 715.3 (1000) | 3.03 ms
    dbos-favourable | 75.0 | 79.3 | 138.4 / 182.9 | 1500/s | 533.5 (1000) | 14.71 ms
    restate-python | 147.2 | 150.4 | 310.7 / 468.7 | 3000/s | 587.0 (1000) | 8.00 ms
    dbos-python | 93.5 | 105.6 | – | 250/s | 938.1 (1000) | 52.96 ms
    tidewater | 11.1 | 12.4 | 11.2 / 12.5 | 16000/s | 31.7 (50) | 1.15 ms
    tidewater-mixed-workers | 11.2 | 13.8 | 13.5 / 26.2 | 8000/s | 18.8 (50) | 2.98 ms
    tidewater at 32000/s: 24.7 / 341.9; at 24000/s: 15.0 / 64.9
    mixed-workers at 16000/s: 486.4 / 668.7, 25824 missed; at 12000/s: 27.8 / 50.8
    5-replicas 15.53 33.98 0 0 0.721 2888 0 0.1 answers-ok
    3-zones 15.49 20.24 0 0 0.669 1681 0 0.4 answers-ok
    rust-10k 11.18 16.03 0 0 1.351 1428 0 0.0 answers-ok
    one-flight 12.10 84.61 0 0 1.663 1266 0 0.0 answers-ok
    slow-fraud 60.99 65.73 0 0 4.480 851 0 0.0 answers-ok
    40k 13.03 17.63 0 0 0.532 1843 0 0.0 answers-ok

Round 3. The comparison lost 3 s. A time limit, set beforehand, ended the round before its last six rows.

    old default 11.28 13.72 0 0 0.588 2356 0 0.1 answers-ok
    default 10.86 13.30 0 0 0.669 1684 0 0.0 answers-ok
    baseline 83.52 88.77 0 0 0.677 1714 0 0.0 answers-ok
    old 12-nodes 22.61 31.18 0 0 0.647 4183 0 0.2 answers-ok
    12-nodes 29.60 75.71 0 0 0.653 5025 0 0.1 answers-ok
    old 24-nodes 22.51 39.13 0 0 0.862 6192 0 0.1 answers-ok
    24-nodes 25.73 41.73 0 0 0.873 7040 0 0.1 answers-ok
    old 80-nodes-10k 17.14 26.72 0 0 2.581 4095 0 0.0 answers-ok
    80-nodes-10k 18.35 27.10 0 0 2.595 5172 0 0.0 answers-ok
    old bursts 12.38 735.23 0 0 0.515 3460 0 0.1 answers-ok
    bursts 11.80 560.13 0 0 0.603 2679 0 0.1 answers-ok
    old 150k miss miss 288376 0 0.383 5544 0 0.0 answers-ok
    150k miss miss 298513 0 0.491 4395 0 0.1 answers-ok
    80-nodes 224.51 miss 17562 0 1.051 7966 0 0.1 answers-ok
    mixed-5k 11.18 17.50 0 0 1.967 1107 0 0.0 answers-ok
    rust-20k 19.90 46.66 0 0 0.723 1748 0 0.0 answers-ok
    restate-favourable | 86.3 | 88.4 | 314.6 / 473.7 | 6000/s | 691.4 (1000) | 3.08 ms
    dbos-favourable | 77.8 | 81.6 | 138.6 / 183.9 | 1500/s | 562.6 (1000) | 14.76 ms
    restate-python | 140.0 | 152.8 | 314.2 / 476.6 | 3000/s | 541.1 (1000) | 7.93 ms
    dbos-python | 95.5 | 101.4 | – | 187/s | 432.3 (1000) | 44.96 ms
    tidewater | 11.1 | 12.3 | 11.2 / 12.3 | 12000/s | 13.9 (50) | 1.39 ms
    tidewater-mixed-workers | 11.2 | 15.0 | 13.7 / 24.8 | 8000/s | 23.1 (50) | 2.98 ms
    tidewater at 16000/s: 11.8 / 50.7
    mixed-workers at 16000/s: 537.4 / 664.3, 25703 missed; at 12000/s: 37.2 / 170.8
