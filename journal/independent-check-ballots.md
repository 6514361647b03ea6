# Independent check of writes in ballots

A model-run tester that wrote none of the code checked the write protocol on unchanged programs, each in its own process.
It tested the five promises and two more: a write takes effect at most once, also when its request ID is repeated, and a failed write never erases a later edit.
The check began at commit 0316527 and ended at 4c95282.

Random faults produced no violation under ballots. Schedules derived from reading the code produced four wrong results and one read outage.

## Method

Each load run had ten servers with b=2, or six with b=1, and two repair agents, two gateways and three client processes with 14 workers each.
The clusters ran in private network namespaces, without added delay. Several of them shared three cores, so the latencies below are no benchmark.

The workers used the Go client, HTTP and the command. They sent reads, plain and conditional puts and deletes, updates, and patches with and without a `test`.
Four fifths of the operations went to four contended records, one of which was replaced by a new key every 400 ms. One call in seven had a timeout of at most about 130 ms.
A request with an ID was usually repeated after a failure, and one in four also got a duplicate within 5 s. At the end, a new client edited and read every record.

Each value names the unconditional write that began it, and lists every edit since. The tester's own checker reports these violations:

- an order that contradicts real time, a forked list, or a value that no client wrote;
- a lost write, a write that took effect twice, or one that took effect despite a refusal or a false condition;
- copies of one request with different results, and one write with two ETags;
- a failed write that took effect after an edit which began later.

The checker detected each of five corruptions of a passing history: two stale reads, a duplicate, a lost edit and a false refusal.

## Load runs under ballots

| Commit | Runs | Calls | Violations |
|---|---|---|---|
| 0316527 | 6 | 207,307 | 0 |
| 7373c62 | 2 | 104,228 | 0 |
| 1d55897 | 2 | 69,216 | 0 |
| 44b24f2 | 1 | 25,971 | 0 |
| 4c95282 | 2 | 32,754 | 0 |

Of the 439,476 calls, 275,223 were writes. The others include each value that `Update` passed to its callback. 34,843 requests were sent more than once.
Every final edit and read succeeded, and no daemon crashed. The longest time without a successful read was 9.7 s, in a run whose faults at times left no quorum.

| Fault | Count |
|---|---|
| SIGKILL of one or two, of half, or of all correct servers | 39, 11 and 15 |
| Restart with an empty disk, or with an old one | 13 and 19 |
| One or two servers paused, or cut off | 16 and 14 |
| Clients, gateways and agents killed, or paused | 28 and 23 |
| Each client cut off from different servers | 62 |
| One client cut off from three to five servers for under a second | 150 |
| 15% of all packets to servers lost | 28 |
| One client with a bad link for 20 s | 6 |
| Replacement of a server during another fault | 33 |

In seven runs, b servers also lied, with a behavior drawn for each fault from 17 of the harness's, including all nine about ballots.

## Upgrade and directed checks

Two clusters were upgraded from 0.4.0 to 0316527 under load, with 34,989 calls. The programs of 0.4.0 were servers, agents and gateways.
The checker made 26 reports, all about requests from before the activation. In 22, an unchanged value got a new ETag, which matches the known issue gateway-7. The other four were writes-2.

These directed checks passed:

- 35 requests to a gateway of 0.4.0 were repeated after its upgrade, after the activation, and after eight disks were replaced. None took effect again.
- 1,500 patches of one record from 300 callers each applied once. A value of 4 MiB with a full request table survived `recover`.
- A patch was interrupted after it had reached one to seven servers. Its repetition applied once, both after a restart of only eight servers and after `recover` from four.

## Finds

Each of the first six was repeated, and passed with its trigger left out. writes-3, writes-5 and writes-6 also passed on a cluster without ballots.
"Fixed" means that the tester's script passed after that commit.

| ID | What happened | Cause | State at 4c95282 |
|---|---|---|---|
| writes-1 | A patch that was repeated with its ID after `settle` applied twice. | `settle` emptied the request table. | Fixed in 34ef959 |
| writes-2 | Before the activation, a patch with an ID was refused, and a later copy took effect. | The old protocol does not record refusals. | Open |
| writes-3 | A PUT whose caller had closed its connection erased a later conditional edit. | The gateway repeated an open proposal in a new ballot without its guard. | Fixed in c57ecc9 |
| writes-4 | A patch whose command had timed out and exited overwrote a later conditional edit. | Another writer used the announcements of its earlier turn in a new ballot. | Fixed in c57ecc9 |
| writes-5 | A failed `Put` replaced a later, acknowledged `Put`. The history is linearizable, but the later value was never visible. | A plain write accepts a replacement that was abandoned before it began. | Fixed in fb1a4e7, after this check |
| writes-6 | With three nearly full disks, a refused edit made a record with an interrupted write unreadable until space was freed. | A read's empty ballot could not use the reserve for write-backs. | Fixed in 44b24f2 |
| writes-7 | One client with 40% packet loss raised the p99 of the other clients from 0.24 s to between 4.2 and 6.8 s, in three periods at 1d55897. The old protocol was slower still. | Probably that client keeps its turns by renewals. This was not verified. | Not tested again |

## Leads that remain

- Power loss with unsynced data, wrong clocks, wide-area delay, key rotation and the limit of 1,000,000 promises were not tested. `settle` and `recover` ran only without load.
- A burst filled the 1,024 entries of a request table in about 2 s. That is the documented limit, but it is shorter than the 10 s after which a caller repeats a request.
- 1,100 refused patches of an absent record took 14 to 17 s, whereas as many puts took about 2 s. By the code, such refusals cannot share a batch.
- Single writes timed out "behind other writers" during faults, while other calls on the same record succeeded. The cause was not found.
- The fix of writes-4 changed how patches are announced. It has had only the last two load runs, and the tester has not read it.
