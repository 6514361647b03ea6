# Independent check of the servers, the protocol and repair in release 0.6.0

A model-run tester, which wrote none of the code, looked for lost writes and wrong answers in the changes since release 0.5.0. It found none in about 1.29 million recorded calls.

## Method

The tester read the sketches, the replay, bulk copies, the lifecycle, prior inspections, paced and early-delivered writes, the flat first round and the upgrade code.
It then ran unchanged programs of 12d4e844, 7f8d06fd and 9ade0f52 as separate processes, on five shared cores. A run lasted one to four minutes. The data was in memory, except in the run with ext4.

Go clients sent reads, plain writes, writes with request IDs, conditional writes and deletions, with values of up to 200 kB. They used 3,000 to 30,000 records in 2 to 32 partitions, so that sketches and listings had several sizes and pages.
Up to 150 callers shared one hot record, and bursts of 600 or 1,500 calls went through one client. In some runs a relay gave each flow its own delay, and lost, duplicated or held back 0.6% of the datagrams.

Two checkers judged each history. A new one compares the returned versions with real time and with each write's condition. An earlier tester's uses only values and times, on the records that were never deleted.
Five runs also had that tester's load of patches and repeated requests. The disk faults and the direct upgrade had their own loads and checks.

Two controls show that the checkers work. Both reported stale reads that were added to a history. Both also reported a build that omits one record from each sketch's selection, in the run of the seventh row.

## Results

"Mixed faults" are kills of some or all servers, pauses, partitions, wiped, restored and corrupted disks, interrupted refills and killed agents. The liars changed among 15 behaviors.

| Faults | b; n | Runs | Calls, none with a violation |
|---|---|---|---|
| Mixed faults, b liars, round trips of 2 to 32 ms | 1; 6 and 2; 10 | 2 | 139,003 |
| Mixed faults, one liar, round trips of up to 900 ms | 1; 6 | 2 | 52,388 |
| Mixed faults, one liar, 300 clients | 1; 6 | 1 | 104,093 |
| Servers upgraded from 0.5.0 under load, then mixed faults. The clients, the liar and one of two agents stayed on 0.5.0. | 1; 6 | 2 | 185,377 |
| 14 killed and repeated runs of `cluster apply`, beside restarts, wiped disks and b liars | 1; 6 and 2; 10 | 2 | 219,124 |
| The same without a liar, under the race detector, which reported nothing | 0; 4 | 1 | 39,569 |
| After a catch-up, every record is read from only that server and a lagging one, so no vote masks an omission | 0; 4 | 2 | 424,981 |
| Four losses of three disks, each with a killed `recover` and its rerun | 1; 6 | 1 | 62,489 |
| Write errors and full disks; power losses on ext4 | 1; 6 | 2 | 53,065 |
| Release 0.4.0 killed during edits and opened directly, with refills, repeated requests, `finish-upgrade` and `delete-registers` | 1; 6 | 1 | 5,450 |

These reports were the tester's errors:

- The new checker first rejected the zero version, which `Write` may return for a replaced request. That affected one run of the first row.
- A repeated PATCH without an ETag applied twice across the upgrade from 0.4.0. That release documents that it ignores such a request's ID. The table has the run with ETags.
- A group of three at b=0 stalled after a wiped disk and a restart of all members, which exceeds its progress limit.
- A run of the seventh kind stalled because it corrupted a disk while the agents were paused. Neither stalled run is counted.

## Leads

| Area | Lead |
|---|---|
| Refill | At round trips of up to 900 ms, under overload, beside a forger and with restarted agents, a refill of 3,000 records took 54 s once and was at 737 records after 60 s once. In the second run, six records failed three final reads of 5 s. Release 0.5.0 took 26 s in one run, and left 177 records undecided. Without load, this release took 12 to 23 s in twelve refills, and 0.5.0 took 16 to 31 s in twelve. The cause was not traced; the copy window may stay at its minimum. |
| Upgrade | The runbook's first step for 0.4.0 does not say that its gateways ignore the ID of a PATCH without an ETag, so such a request must not be repeated across the upgrade. |
| Not confirmed | No metric was read to confirm that the loads reached paced writes, the flat first round or a busy server's batching. |
| Not run | Stopped clocks, which prior inspections matter for; liars that forge sketches, listing digests or batches on purpose; liars during `recover`; read errors; several old disks at once; the purge of segments; more than 30,000 records. |
