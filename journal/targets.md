# Targets

The current figure of each line under "Done when", by issue. Misses are bold. The methods are in [Scale](../docs/scale.md), [Patches](../docs/patches.md#figures),
[Simulation](../docs/simulation.md#result) and [the campaigns](simulation-campaigns.md).

## 9: wrong answers, lost writes and endless outages

| Line | Figure |
|---|---|
| 1 | Every example is a test: [release-faults.md](release-faults.md). |
| 2 | Of 3,000,000 seeds at 2b28a0a, none gave a wrong answer or a stall, but **seed 70429355 of the default campaign fails** with a false accusation (see below). `mutate` caught 181 of 182; the last one's script was then made stricter, and catches it. |
| 3 | `restarts-two-silent` passes at full size, and in CI with the schedule that db49126 had loosened. |
| 4 | `four-wiped` passes at full size, and 12 of 12 times on starved cores. The flipped bits are a test. |
| 5 | The fixtures of 4429eea open whole. |

## 10: hot records and overload

No line was measured on the wide-area bed since the client's redesign. [The figures of 0.2.0](../docs/scale.md#hot-records-and-congestion) **miss lines 1 and 2**.
On one busy machine, `wide-area-pause-3s` took **8 s** to recover, against 3. Lines 4 and 5 were not measured again. Line 6 is line 2 of issue 9.

## 11: conditional writes and imports that merge

| Line | Figure |
|---|---|
| 1 | All histories of 3,000,000 seeds are linearizable, and 1,500,905 of them have conditional writes. Each mutation is caught. The soak checked 15.4 million operations with no violation. **It reports a failure:** four writes to hot records timed out, at a load average near 60. It ran before the last changes to writes, and **has yet to pass on an idle machine.** |
| 2 | 200 clients: at most 2.2 s, against 5. Sixteen at 2 to 30 ms: at most 2.6 s, against 10. Each is the worst of 15 bursts. |
| 3 | At 83e3550, `PutIf` takes 2.97 to 3.15 times a `Put`, against 3.5. The longer version costs 2.4% ± 1.4% in 34 pairs, so the estimate is under 3% and its interval is not. |
| 4 | Every row gives its result. E3, and E2 after a complete export, need `--exported-at` if no resource has a date, because H4 is the same input. |
| 5 | 9,046 to 9,391 records/s in three runs at 5c901fa, against 8,000, in at most 402 MiB, against 512. |

## 12: the whole contract

| Line | Figure |
|---|---|
| 1 | **Not run for ten minutes.** 240 s with one site forging had no wrong answer or failure. |
| 2 | **Missed.** At full size the read p99 was 32.7 to 41.0 ms during operator actions, where the fifth reply to a bare probe took 21.5. Two forging sites and loss were run only at one fifth. |
| 3 | Normal 9 s after a power loss at one fifth, against 15. **Not run at full size, nor after an overload.** |
| 4 | No failure at one fifth. **Not run at full size.** |
| 5 | 172 MiB and 49 descriptors, against 300 and 1,000. |
| 6 | **Not run.** |

## 14 and 20

Neither is begun, except for the parts of the manual and the package that other changes touched. The one-machine figures in [Performance](../docs/performance.md) are those of 0.2.0.

## 17: the wrong answers of 10a8415

| Line | Figure |
|---|---|
| 1 | G1 to G7 and H1 to H8 are tests. H7's stray entry is reported, not removed. |
| 2 | **One of the default campaign's 1,000,000 seeds fails**, as in issue 9. Scripts or seeds catch the reversal of G4 to G6. |
| 3 | **Seed 22044623 fails at 48b67d8, and is not diagnosed:** after a blind write that drops fields, a list has both the old and the new version of an entry, and import exits with 0. It is the only one of about 48,000. Two earlier campaigns of 50,000 had 2 and 4 failures, which are fixed: [import-review.md](import-review.md). |
| 4 | The fixtures of 10a8415 open whole, and writers of both releases are linearizable on one record. |
| 5 | As line 5 of issue 11 |

## 18: a simpler client

| Line | Figure |
|---|---|
| 1 | At most 1.42 times the healthy packets, against 1.5, and 3.1 dials a minute, against 4. 1,000,000 seeds pass with the production transport. |
| 2 | No failure. The worst second has 33 to 118 ms at one fifth, and 38 to 141 at full size, against 250. |
| 3 | No failure after 13 days, nor within five minutes without cookies. All at once: **not normal within 190 s**, against 180, because the load machines are saturated. With twice their cores it takes 53 s. See [fleet-events.md](fleet-events.md). |
| 4 | No failure, in one run of an early build |
| 5 | Two sites forge: read p99 30.8 and write p99 60.5, against 36.9 and 73. The hottest record: 41.6 and **46.2** in two runs, against 41.9, with writes at 74 and **87**, against 76. Loss: 41.5 and 124, against 46 and 149. Blocked UDP: **about 40 after 27 s**, against 36, and a write p99 of **212** with the first 5 s, against 136. The hot scenario is not known to be the baseline's, and 10a8415 was not run beside it. I1: the median equals that of TLS, but **the write that discovers a short queue takes 1.8 to 7.7 times as long**, against 2. I2 to I8 are tests. |
| 6 | 8,188 lines, against 8,190; without comments and imports, 5,806 against 5,860. `internal/cluster` gained 27 lines for the deferred save. [All 165 thresholds](client-thresholds.md) have a test or a measurement. |

## 19: 200 clinicians

| Line | Entries of 100 B | 1 KB |
|---|---|---|
| 1 | 200 clients: at most 0.63 s, against 2. 1,000: at most 2.5 s. | 1.4 s. 1,000: 8.6 s, 8.8 s and one timeout. |
| 2 | 10.5 and 11.1 times etcd, against 4. A third run on a starved host gave no ratio, and 1.6 in another placement. | 6.1 to 6.4 |
| 3 | p99 of 459 to 469 ms, against 750. The record's reads take 1.06 times their limit, and others' 1.00. | 625 to 747 ms; 3.0 and 1.07 |
| 4 | 1.00 to 1.02 times an `Update`. Each of ten contenders gets 8.9 to 10.3%. | |
| 5 | **Not met: seed 62894778 with `--patches` still fails**, with a false accusation. Another 1,000,000 pass at 2b28a0a, under [an eased progress check](changed-fault-tests.md). Each mutation is caught. Five minutes on real processes, with 83 faults and beside 10a8415, pass. [The review](patch-review.md) found seven faults, of which two remain below. | |

## Noticed and left

Beyond the fault model:

- **A `Patch` or `Update` with a deadline over 11 s can apply twice if it lasts through a whole `recover`.** The default deadline is safe. No seed can show it. See [patch-review.md](patch-review.md).
- **An agent can accuse a correct server after a `recover` during a membership change** (seed 62894778 with `--patches`, also at 751ed8b). The new member reports a committed version that the recovery dropped, probably from its copy ahead.
- **A membership change can blame a correct new member during a `recover`** (seed 70429355 at 2b28a0a). The probable cause is that `waitForNewMembers` takes records that the recovery left undecided for a failed catch-up.
- `recover` can leave a record's conditional writes refused without listing it as undecided (seed 60632560). `settle --key` ends that.

Speed and availability:

- 200 contending `Update` calls at 20 ms: 66 finish, against 85 before the queue. `Patch` is the answer to that case.
- No deadline interrupts the application of a patch, and the worst one takes 2.6 s. One client can fill a server's queue of tickets.
- During a quarantine at one fifth, admission control delays the bursts' writers by 400 ms.
- If UDP is blocked to every member and the first b+1 checks meet stopped servers, the next check is a minute later.
- A workstation without cookies dials 68 times a minute in a silent outage.
- From reading: the timeout for a silent connection allows for one copy of a large value, although n copies share the link. A revocation list too large for datagrams may reach a slow client only with the daily confirmation.
- Watching the credential files takes 10% of a load process's CPU time.
- The simulator's `closure` repeats the arguments of `HandleClose`, and its connection repeats part of `tlsConnection`. The fixtures of `transport/client` and `transport/server` each build the same credentials.
- `simulate` ignores SIGTERM while a seed hangs. The client's Windows code has never run on Windows.
