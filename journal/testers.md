# Testers of release 0.4.0

Each tester was a new model instance with the code, [the promises](promises.md) and the known bugs. A find had to repeat on the unchanged programs, as separate processes, and to
disappear without its trigger. Its ID is the tester's name and a number, and it has a file `bug-*.md`.

| Tester | Commit | Part | Finds | What held |
|---|---|---|---|---|
| core1 | 5295b29 | The core, and histories | 3 | 142,140 recorded operations under liars, key rotations, quarantines, forks and disk faults |
| clients1 | 5295b29 | Clients and import | 17 | 207,206 calls under kills, pauses and partitions, whose callers reused buffers, canceled and panicked |
| tools1 | 5295b29 | The operator's commands | 18 | 438 random pairs of commands under 527,000 checked operations |
| storage2 | 2816b53 | Fixes of storage | 5 | Interrupted conversions; 35 rounds of faults with servers of two releases |
| tools2 | 2816b53 | Fixes of keys and backup | 9 | 35 seeds of backups that were restored in random order |
| core2 | 111bd7a | Fixes of `settle`, `recover` and membership | 8 | The runbook for lost disks, with three stale survivors |
| import2 | d360102 | Fixes of import | 14 | 115 seeds of a fuzzer of the real commands, 71 of them across an upgrade |
| gateway2 | 0cb8307 | Fixes of the gateway and patches | 10 | 3,354 answers to repeated requests under kills and pauses; 2,443 random patches |
| transport2 | 109df74 | Fixes of the transport | 4 | No failed call at 4 Mbit/s, or with 5% loss, beside two paused servers |
| agents3 | a7b6b56 | Later fixes of agents, membership, revocation and restore | 8 | `cluster reconcile` from either directory, also around a recovery |
| gateway3 | 63f1ab4 | Later fixes of the gateway | 4 | No lost write or wrong answer |
| core3 | 308d389 | Later fixes of `settle` and `recover` | 5 | A restore suspends a new cluster beside two liars. |
| core4 | 7a2ead1 | The core, and histories | 6 | 455,645 recorded operations beside liars, both releases, disk faults and `recover` |
| clients4 | 7a2ead1 | Clients and import | 18 | 30,815 operations of the gateway and the commands under faults |
| tools4 | 7a2ead1 | The operator's commands | 14 | 153,534 checked operations beside random commands; an upgrade under load |
| clock5 | ddeca26 | Inspections, and the confirmation of maps | 6 | 83,508 recorded operations beside liars and both releases |
| gateway5 | 47a4a27 | Request IDs and the audit log | 6 | 4,754 contended writes under kills and pauses |
| recovery5 | be2bb50 | Returned disks and suspensions | 7 | Agents restore the service after a failed `reconcile`. |
| import5 | 9c991ba | Disputed charts | 15 | 60 seeds of the fuzzer |
| keys5 | 9c991ba | Revocations and bundles | 6 | |
| transport5 | 46d565f | Dead connections and dials | 4 | 72 loads with both releases |
| gateway6 | 751800e | Fixes of gateway5 | 7 | |
| storage5 | 751800e | Fixes of core4 | 5 | 11,101 operations under random read errors |
| keys6 | 323aa3b | Fixes of clock5 and keys5 | 6 | A rebooted client uses every group that has a write quorum. |
| gateway7 | 128b951 | Fixes of gateway6 | 3 | 7,885 writes with repeated copies, beside liars, kills and pauses |
| import6 | 117993b | Fixes of import5 | 11 | 18 seeds of the fuzzer |
| recovery6 | 117993b | Fixes of recovery5 and storage5 | 7 | Three recoveries beside two liars |
| transport6 | 117993b | Fixes of transport5 | 3 | 819 reads under firewalls, outages, pauses and lies |
| history7 | 06ffc3d | Histories of reads, writes and patches | 0 | 205,218 recorded operations beside liars, faults and both releases |
| core8 | 8a8e6f4 | The core; fixes of recovery6 | 7 | 72,832 recorded operations beside two liars; 216 cases of damaged files |
| clients8 | 8a8e6f4 | Clients, and histories | 6 | 109,001 recorded operations under faults, beside exports, restores, imports, key rotations and revocations |
| tools8 | 8a8e6f4 | The operator's commands; fixes of keys6 | 5 | 89,715 checked operations beside both releases; 280 revocations |
| restore8 | 7433e1b | The fix of recovery6-7 | 4 | Eight orders of restores through three clusters |
| transport8 | 4bdf498 | Fixes of transport6 and of leads | 7 | 10,219 recorded operations; writes at a round trip of 3 s |
| import8 | 442d3f3 | Fixes of import5-1 and import6 | 9 | 891 writes beside killed importers and two liars |
| recovery8 | 5522915 | Fixes of core8 and of leads | 3 | 84,095 operations under ordinary faults; nine runs of the runbook for lost disks |
| gateway8 | 738b4c0 | Fixes of clients8, gateway7 and leads | 2 | 12,622 random patches and 13,801 recorded operations beside liars |
| returned8 | 36b8271 | Further fixes of core8 | 0 | Returned disks of members and former members after a power loss |
| restore9 | 738b4c0 | Fixes of restore8 and tools8 | 3 | The reproductions of restore8 |
| keys8 | 11684ce | Large revocation lists | 2 | 42 revocations beside both releases and restored directories |
| transport9 | 76b0fd3 | Fixes of transport8 | 2 | 8,100 recorded operations; 1,892 reads beside uploads under faults |
| upgrade9 | 76b0fd3 | The upgrade and the formats | 2 | 22,239 recorded operations during two upgrades with ten rollbacks; the data of three releases |
| recovery9 | fd517ca | Fixes of recovery8 | 0 | 15 single runs |
| core10 | f2be897 | The core; only nine runs | 2 | An agent detects nine old disks. |
| clients10 | f2be897 | Clients, and histories, with earlier testers' checkers | 0 | 159,505 requests behind nginx; 66,797 recorded operations beside liars and faults |
| tools10 | f2be897 | Import and restore; fixes of import8 and restore9 | 6 | 222 undos in 155 seeds; the fixed parts of KB12, KB13 and KB15 |
| recovery11 | About 807e65f | Fixes after f2be897; only read | 0 | |
| core12 | d6734d9 | The core; fixes after f2be897 | 5 | 205,948 operations in 36 recoveries, 18 changes of membership and a soak with two liars |
| clients12 | d6734d9 | The gateway and the commands; fixes of gateway8 | 5 | 60,184 operations and 247 faults of gateways behind nginx; 135,865 audited requests under disk faults; 12 memory cases |
| tools12 | d6734d9 | The operator's commands; fixes of tools10 and keys8 | 8 | 33,376 operations and 36 restored exports during upgrades; 26 revocations beside both releases |
| core13 | 805f7ed | Fixes of core10 and of simulator-22 to -37 | 2 | 74,138 operations in 21 recoveries and 120 revocations, beside liars, full disks and both releases |
| scripts13 | 805f7ed | The adapted reproductions, KB32 under Wine, the fix of keys-lead-11, and the README in a fresh clone | 2 | Each adapted copy shows its bug at 5295b29. Every secret got its restricted access list. |
| recovery14 | 38dcf1b | Fixes of core12, core13 and tools12 | 1 | 49,875 operations in 25 recoveries; 519 starts on damaged directories |
| import14 | e43cbcb | Fixes of disputed charts; stopped early | 5 | |
| gateway14 | About 38dcf1b | Fixes of clients12 and of revocations; stopped early | 2 | |
| core15 | 6ce0a5f | The core; fixes of core12-5c and recovery14 | 2 | 51,727 recorded operations beside two liars; 105,734 under disk faults, membership changes, `settle` and `recover` |
| clients15 | 6ce0a5f | The clients; fixes of clients12 | 6 | 80,496 operations and 99 faults of gateways behind nginx; 16,604 of the Go client and the commands |
| tools15 | 6ce0a5f | The operator's commands | 1, and a gap in the tests | 71,116 operations during five upgrades from 0.3.0; 47 restores; 28 revocations |
| keys16 | 1b110c4 | The fix of gateway14-1 | 5 | A revoked client got no answer after any recovery. |
| bulk17 | 8d300b8 | Fixes of import14 and core15 | 3 | 239 of 240 seeds of two fuzzers |
| bulk18 | 20dc01f | Fixes of bulk17 | 3 | Both fixes; 258 of 260 seeds |
| gateway17 | fb5591d | Fixes of clients15; only read | 0 | 17,706 operations behind nginx |
| history17 | 8d300b8 to 20dc01f | Histories; fixes of keys16 | 0 | 103,320 recorded operations beside two liars, and 8,391 in three recoveries |

The latest testers of import still found new bugs. No tester has aimed at the fixes of gateway14-2 and clients15; they ran only under general load.

## Final checks

The last change of the product is 20dc01f. Only that commit, in import, and fb5591d, in `recover` and `settle`, changed it after 8d300b8.
The checks shared 32 cores, mostly at a load average of 60 to 150.

| Check | Code | Result |
|---|---|---|
| An independent check of a history | 20dc01f | No violation in 25,458 operations during 92 s of faults, beside two liars. It cannot see unsynced data, failing disks, clocks, keys, the audit log, upgrades or forks. |
| The 30-minute `soak-conditional` | 8d300b8 | **Failed.** Its 15,403,000 operations were linearizable, but 18,374 failed, and one of 26 wiped servers was not active after three minutes. The overload is the probable cause. It has not run on an idle machine. |
| The 159 reproductions of 0.3.0 | 8d300b8 | 151 pass, edits-3 and gateway-2 show their bugs, and six stop at a step that needs adapting. Of the controls, 155 pass and four stop there. |
| A million new seeds | 6ce0a5f | Two stalls, and no violation of safety. A later range stopped at 838,000, with two more stalls. Neither has fb5591d. |
| Import's fuzzer of the real commands | 20dc01f | 322 seeds pass, and [one fails](bugs/dry-run-omits-an-update.md). The model test last ran 50,000 seeds at 649a390. |
| An upgrade from 0.3.0 under load | 1b110c4 | No violation |
| Gateways behind nginx | fb5591d | No violation in 17,706 operations and 23 faults |
| The gateway's 12 memory cases under `ulimit -d` of 512 MiB | 179b7f7 | All pass. clients12-lead-2 is open. |
| The README's commands in a fresh clone | 20dc01f | They work. |

## Seeds

Each range was new. Every failure has a file `bug-*.md`.

| First seed | Count | Code | Failures |
|---|---|---|---|
| 102000000 | 40,000 | 9226ddf | 0 |
| 103000000 | 30,000 | With generations | 3 stalls, 2 violations of safety |
| 104000000 | 30,000 | 0cb8307 | 1 unexpected error |
| 105000000 | 12,000 | With the agents' ballots | 0 |
| 106000000 | 42,000 | 787436c | 0 |
| 107000000 | 42,000 | With the fixes of core3 | 1 false suspect |
| 108100000 | 84,000, of which 30,000 with `--patches` | 9802c28 | 0 |
| 109000000 | 25,500 | With inspections and stopped clocks | 0 |
| 109300000 | 120,000, of which 56,000 with `--patches` | 69dbded | 1 stall |
| 109500000 | 44,000, of which 20,000 with `--patches` | f297ae4 | 1 refused map |
| 109700000 | 48,000 | 0384e63 | 0 |
| 110000000 | 28,000, of which 14,000 lose a group | With the fixes of core3 and tools4 | 5 stalls, and 5 [verdicts of the checker that were changed](simulation-campaigns.md) |
| 112000000 | 10,000 with `--patches` | With request IDs | 1 stall |
| 114000000 | 44,000 | With the fixes of core4 | 1 stall, and 2 violations by a fix of gateway-7 that was undone |
| 115000000 | 12,000, of which 6,500 lose a group | 8b139c2 | 0 |
| 113000000, 116000000 | 13,000 | With the fixes of the transport | 0 |
| 118000000 | 12,000 | With the fixes of storage5 | 0 |
| 121000000 | 302,000, half with `--patches` | 8a8e6f4 | 3 refused changes, 1 refused map, 2 stalls, and 1 [verdict of the checker that was changed](simulation-campaigns.md) |
| 122000000 | 38,000, of which 4,000 lose a group | c64d49b to 7ab4055 | 1 false suspect |
| 123000000, 125000000 | 32,100 | With the later fixes of the transport and of patches | 1 refused map and 1 refused change, which pass with the fixes of simulator-2 and simulator-3 |
| 126000000 | 9,000 | With the fixes of core8 | 0 |
| 130000000 | 338,000, half with `--patches` | 738b4c0 | 1 stall |
| 131000000 | 646,000, half with `--patches` | 76b0fd3 | 3 violations of safety, 1 false suspect and 4 stalls |
| 132000000 | 16,000 | With the fixes of recovery8 | 0 |
| 133000000 | 40,000 that lose a group, half with `--patches` | f2be897 | 2 histories that were not linearizable and 1 false suspect, with the causes of simulator-20, -21 and -30 |
| 135000000 | 7,968 such seeds | With the fixes of simulator-30 and -33 | 1 history that was not linearizable, which passes with the fixes of simulator-20 and -21 |
| 138000000 | 16,000 such seeds | 807e65f with the fixes of simulator-20 and -21 | 1 false suspect and 1 stall |
| 136000000, 139000000 | 21,500 | Up to 622d9d8 | 0 |
| 141000000 to 143000000 | 28,500 | With the fixes of core10 and of simulator-22 to -37 | 0 |
| 140000000 | 206,000, half with `--patches` | 805f7ed | 0 |
| 144000000, 146000000 | 12,800 | With the fixes of core12 and core13 | 0 |
| 150000000 | 142,000, half with `--patches` | 38dcf1b | 0 |
| 152000000 | 1,000,000, half with `--patches` | 6ce0a5f | 2 stalls, both open |
| 154000000 | 838,000, half with `--patches` | 1b110c4 | 2 stalls, both open |

From 106000000 on, a range has gaps.

All 531 mutations ran at 49f9860, and 530 were caught. For `queued-stores-start-no-limit`, the limit of its test was then lowered from 1 s to 0.75 s.

## The reproductions of release 0.3.0

These reproductions need an adapted step. The adapted copies of the six that stop, and their controls, passed at 82cb6dd.

| Reproductions | Adapted step |
|---|---|
| Those that use a cluster after a lossy `recover` without a restore | Add `--accept-data-loss`, or do not wait for `status` before the restore. |
| edits-3 | Pass the version that `Get` returns for the absent record. |
| gateway-2 | Send `Maskstore-Request-Id`. |
| backup-9 | The repeated import may exit with 6. |
| Import's undo of an accepted `other-person` | Pass that line to `--confirm-identity`, and require that conflict after the undo. |
| tools1-9 | Reboot the workstation. |
| The gateway's checker of audit entries | Accept the `ETag` of a 404. |
| agents3's second recovery | An older backup no longer ends the suspension, so add `--accept-data-loss`. |

## Leads that nobody has followed

They come from reading or from a single observation.

| Area | Lead |
|---|---|
| Membership | `cluster apply` of release 0.3.0 can delete a returned disk's copies. A server that returns to that release during a suspension does not protect them. |
| Agents | The limit on refills counts records, not bytes. |
| Agents | A fleet's start may evict confirmations from an agent's 1,024 connections. It has not been measured with the new confirmation. |
| Storage | A supervisor that restarts a server resets its 5 minutes of waiting for a manifest. |
| Import | Nobody has tried disputes under faults of servers, or an importer of release 0.3.0 after a confirmation or writes with request IDs. |
| Recovery | `recover --ignore` records nothing if no partition is affected. A second recovery, a reverted change or a return on release 0.3.0 may end an ignored server's minimum epoch. |
| Recovery | The allowance for long round trips may fail if one server is near. `HasSpaceForMap` ignores hidden quotas. |
| Recovery | `cluster apply` stalls beside an undecided record without naming `settle`. A loss of disks during an import left up to 355 IDs to settle. |
| Recovery | After a lossy `recover`, the runbook's default choice may reject the decided value of a paused writer of release 0.3.0. A segment with an unreadable tail gets no check of its fingerprint. |
| Restore | A clock that is set back may hide an unfinished restore. |
| Import | A chain of moves into a disputed chart, or confirming only one of two swapped charts, may leave a resource in no chart while a conflict is open. |
| Keys | Deltas have not run beside liars. |
| Keys | `settle --delete` succeeds although it cannot download the survivors' lists. Nobody has tried a revoked administrator afterwards. |
| Gateway | Evicted HTTPS callers that do not read may delay new requests. A clock that steps back may make a restart drop the newest entries of the audit spool. |
| Import | If only the second source has `other-person`, the first still fills the chart, and its deletion of the Patient closes that conflict. |
| Commands | 182 record commands exited with 1 under faults, for reasons that nobody examined. |

## The core of release 0.5.0

A model-run tester examined request IDs, recovery, several agents, transitions and fleet updates. Each run had three agents and 10 or 17 servers on five shared cores, and lasted about three minutes.
The data was in memory, so no run tested fsync.

Editors incremented their own counters in shared records, with patches and conditional writes. They repeated requests concurrently, after timeouts and minutes later, through six Go clients and a gateway.
Each read had to contain every acknowledged edit once, and no refused one. A second checker tested blind writes for linearizability. Only that second checker was tested with faulty histories.
The runs with `settle` had no liar, and chose the first candidate. "Merged" is cc8757c5 with the division among agents and two changes of the writers' queue, before they reached main.

| Commit | Faults | Recorded calls, none with a violation |
|---|---|---|
| 91d4ff37, 73038db5 | Kills, pauses, partitions, wiped disks and paused agents, beside one liar | 197,162 |
| 91d4ff37 | Transitions to random servers, regions and owners, killed and given another target, beside one liar | 99,750 |
| 73038db5 | Outages that left 16 records undecided, and `settle`, sometimes killed | 124,234 |
| 73038db5 | Five losses of 5 to 7 disks, each with a killed `recover`, its rerun and a restore | 46,740 |
| 73038db5 | Three losses of six disks during a transition | 75,066 |
| Merged | The faults of the first row, snapshots of up to three disks, and restarts of all agents | 93,537 |
| Merged | The transitions of the second row | 76,007 |

These cases passed in one run each:

- A record with 131,060 request IDs and 4 MiB kept its value when 131 of those requests were repeated after a restart, two refills, a transition and a restore.
- A client that lacked the active value key fetched it under 600 concurrent writers, and no write failed.
- Two of three agents could not reach a restarted server. The third activated it in 7 s, also beside a liar.

Both finds repeated in two of two runs at 73038db5, and their controls passed. The tester has not checked a fix.

| ID | Promises | Steps and result | Cause |
|---|---|---|---|
| fleet-1 | X10, R3 | Run `fleet publish` in a new cluster, and interrupt a whole restore. The remaining records read as not found, and `status` exits with 0. | `HasValue` counts the hosts' records, so the restore suspends nothing. |
| fleet-2 | K18 | Run `key add`, `fleet publish`, `cert issue` for a host's new private key, and `key activate`. The activation succeeds, and that host cannot write. | `CheckActivation` compared the key IDs, and not the recipients. Fixed: it reads each host's record. |

| Area | Lead |
|---|---|
| Request IDs | 400 writers filled a record's table in 85 s. Further blind writes with IDs then fail until those expire. They got `ErrOutcomeUnknown`, although the manual says 503. |
| Restore | A skipped record with an equal value does not get the backup's request IDs. |
| Export | Backups include the hosts' records, so the checksums of two clusters may differ for equal patient data. |
| Fleet updates | The encryption of an announcement fetches a key without the call's deadline. |
| Agents | An agent that a restarted server has not admitted, which may be revoked, can mark its disk as old. |
| Not run | The expiry of IDs after 15 minutes; two liars; liars during `settle` or `recover`; a quarantine or fork during a transition; delivery of renewals; the certificate index; upgrades. |
