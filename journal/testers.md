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

No tester has yet tried the fixes of the finds of storage2, import2, transport2, agents3, gateway3 and core3, or those of tools1-3, -14, -16, -18, -19 and core1-3.

## Seeds

Each range was new. Every failure has a file `bug-*.md`.

| First seed | Count | Code | Failures |
|---|---|---|---|
| 102000000 | 40,000 | 9226ddf | 0 |
| 103000000 | 30,000 | With generations | 3 stalls, 2 violations of safety |
| 104000000 | 30,000 | 0cb8307 | 1 unexpected error |
| 105000000 | 12,000 | With the agents' ballots | 0 |
| 106000000 | 42,000 | 787436c | 0 |
| 107000000 | 42,000 | With the fixes of core3 | 1 false suspect, still open (core3-2) |
| 108100000 | 84,000, of which 30,000 with `--patches` | 9802c28 | 0 |

From 106000000 on, a range consists of the first 6,000 or 7,000 of every 10,000 seeds.

A run of the mutations at 0fb4a9c was stopped after the first 89 of about 400. One was not caught: `marked-version-counts-in-a-listing`, probably because the epoch that `recover` now signs voids the marks.

## The reproductions of release 0.3.0

At 63f1ab4, 144 of the 159 unchanged reproductions passed in one run, without their controls. Five stopped in their set-up, because they need an adapted step.
Ten showed a bug that is open at least in part: edits-3, gateway-2, gateway-7, gateway-21, history-7, import-24, network-5, network-20, KB7 and KB8.

| Reproductions | Adapted step |
|---|---|
| Those that use a cluster after a lossy `recover` without a restore | Add `--accept-data-loss`, or do not wait for `status` before the restore. |
| edits-3 | Pass the version that `Get` returns for the absent record. |
| gateway-2 | Send `Maskstore-Request-Id`. |
| backup-9 | The repeated import may exit with 6. |
| tools1-9 | Reboot the workstation, and write first on the cluster's second day. |
| Import's fuzzer; the gateway's checker of audit entries | Accept a dry run's pending writes, and the `ETag` of a 404. |

## Leads that nobody has followed

They come from reading or from a single observation.

| Area | Lead |
|---|---|
| Recovery | `recover` with liars has not run on real processes. |
| Recovery | Any whole backup ends the suspension after `recover`, also an old or an empty one. |
| Recovery | A record that is undecided in an otherwise proven partition is not suspended, so a restore keeps its `settle --delete`. |
| Recovery | A request ID whose log was lost in `recover`, `settle` or a restore may get a false 412. |
| Recovery | `recover` can activate a member with a version above its result, which one liar could then spread. |
| Recovery | Three full disks in an unrelated group should block `settle`, and the end of a suspension. |
| Recovery | One failed read makes `restore` skip the suspension of a cluster that has only tombstones. |
| Membership | `cluster reconcile` can suspend partitions again that a restore has resumed. |
| Storage | One server exited with 1 at a restart in a soak with two releases, after a repaired segment. Release 0.3.0 may have refused its metadata. |
| Storage | A server that is restored from a memory image keeps its opening ID, so agents accept its falling position. |
| Agents | After the upgrade, agents complete every proposal that clients of release 0.3.0 have left open, however old. |
| Agents | Status replies with 512 open proposals may fill an agent's slow link. |
| Client | A value well above 120 KB on a dead connection misses the default deadline. |
| Client | A batch read returns no version for an absent record. |
| Client | A `change` of over 10 s holds its turn, and should make other writers' deadlines expire. |
| Client | A poll that dials a liar may exceed the four dials a minute. |
| Keys | After a restored directory has revoked an ID whose key it never had, `cert issue` accepts that key. |
| Keys | A failed revocation from a restored directory can leave a list that release 0.3.0 cannot parse, until it is repeated. |
| Keys | Servers of release 0.3.0 can lose a revocation that the admin directory and all answering servers lack. A failed `--site` revocation without any key entry does not spread. |
| Import | import2-5 and import2-13 remain for some ledgers that release 0.3.0 wrote. |
| Import | While `patient-replaced` is open, the other person's export still removes the chart's allergies. |
| Import | An undo that meets an unparsable list keeps the undone Medication's digest. |
| Gateway | An audit entry whose append times out still reaches the file, so a refused read may be logged as `ok`. |
