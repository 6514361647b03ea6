# Failed operations before and after the fixes of the client's outages

Those fixes weaken three overload controls: [the deadline filter](bugs/deadline-filter-sustains-itself.md), [a server's limit](bugs/slow-client-throttles-idle-servers.md) and
[a client's window](bugs/longer-route-taken-for-congestion.md). These runs check that a real overload does not fail more operations for it.

Each scenario ran three times, alternating between 5295b29 and a build of about cd5c69b, with `GOMAXPROCS=2`. All nodes shared one machine, whose 32 cores had a load average of 25 to 100, so small differences mean nothing.

| Scenario | Reduced to | Failed at 5295b29 | Failed afterwards |
|---|---|---|---|
| `congestion` | | 27, 121, 119 | 62, 68, 47 |
| `finite-queue` | | 0, 0, 0 | 0, 0, 0 |
| `wide-area-bandwidth` | 200 clients, and a fifth of the rates and links | 1,077, 2,531, 1,627 | 52, 417, 16 |
| `wide-area-pause-3s` | The same | 0, 1, 53 | 0, 0, 0 |
| `open-loop`, near capacity | 24 clients, 4,500 operations/s, everything on two cores | 2,418, 12,674, 9,284 | 0, 0, 1 |
| `overload` | 8 clients, 60,000 operations/s | 551,959, 508,784, 499,267 | 419,205, 495,933, 560,928 |
| `overload-queue` | 8 clients, 1,024 outstanding | 269,306, 243,346, 565,860 | 214,380, 350,577, 572,199 |
| `kill-all` | 2,000 operations/s | 4,563, 4,656, 4,699 | 4,011, 5,026, 5,463 |

`overload-queue` offers twice the peak that each run measures, so its counts vary with the machine. Its sum is 5% higher afterwards, and that of `kill-all` 4%. Both differences are within the spread of the runs.

## `congestion` after the later fixes

Each build ran twelve times, beside the others, at a load average near 100. The two intermediate builds had [the further probes](bugs/lost-store-is-repeated-late.md) switched off.

| Build | Mean of failed operations | Range |
|---|---|---|
| 5295b29 | 71 | 20 to 165 |
| 6c97408 | 66 | 44 to 86 |
| 64f9f2f, which counts acknowledgements without a clock | 82 | 53 to 140 |
| bf36c3d | 85 | 56 to 145 |

The ranges overlap, but two other series also had a higher mean than 5295b29. Switching off the new rules of the window, the repetitions and the admission control did not lower it.

## At full size

Three alternated runs on 32 otherwise idle cores, and five concurrent ones of `congestion` in each. The table has the median and the range of the failed operations.

| Scenario | 5295b29 | 46d565f |
|---|---|---|
| `congestion` | 117 (72 to 163) | 78 (52 to 133) |
| `overload`, in millions | 7.06 (7.04 to 8.34) | 7.14 (7.09 to 7.17) |
| `overload-queue`, in millions | 2.75 (2.56 to 2.85) | 2.71 (2.60 to 2.82) |
| `kill-all` | 19,123 (18,275 to 19,165) | 17,939 (16,875 to 18,778) |

The median of `overload` is 1% higher, because the fixes cost 3% of its throughput: 226,000 operations/s instead of 232,000. Its sum is lower, because one run of 5295b29 fell to 111,000.

The same method gave these medians later. The last row, which is the case of a new map, ran at a400f97 with 24 servers, 2,000 clients and 3,300 operations/s for 45 s.

| Scenario | 5295b29 | d6734d9 |
|---|---|---|
| `congestion` | 136 (77 to 190) | 84 (56 to 131) |
| `overload`, in millions | 7.11 (6.94 to 8.45) | 7.18 (7.17 to 7.19) |
| `overload-queue`, in millions | 2.66 | 2.47 |
| `kill-all` | 17,258 (17,242 to 20,963) | 17,973 (17,773 to 18,685) |
| `contract-quarantine` | 0 | 0, with 12% more processor time |

The medians of `overload` and `kill-all` are 1% and 4% higher, and their sums are lower.
