# Testers of the fixes since cde44df9

Each tester was a model that had written none of the code. Their scripts are not in the project; each find has a file in [bugs/](bugs), and all but a few have a Go test.

| IDs | Part | Commit | Finds |
|---|---|---|---|
| s1core | The core, with a check of 143,998 calls against the promises | f6e8a327 | 3 |
| s1client | Clients, the gateway and import | f6e8a327 | 19 |
| s1ops | The operator's tools | f6e8a327 | 12 |
| s1access | The fixes of revocation, membership and fleet updates | e5a10ca1 | 8 |
| s1erase | Those of erasure, history and revert | 4aaee54b | 9 |
| s1chart | Those of import and restore | 99763dfe | 8 |
| s1write | Those of the write protocol and of memory, and an upgrade from cde44df9 under load | 03036874 | 3 |
| s1fhir | Those of the FHIR API and of import's new finds | fc1e0a9f | 11 |
| s1disk | Those of old disks and of the archive | fc1e0a9f | 4 |
| s2core | The core, with a check of 205,009 calls against the promises | d8e55802 | 7 |
| s2client | Clients, the gateway and import | d8e55802 | 19 |
| s2ops | The operator's tools | d8e55802 | 18 |
| s2disk | The fixes of old disks, `recover` and clocks | d66b7441 | 7 |
| s2chart | Those of empty lists, identity, doses and restore | e43c5656 | 16 |
| s2access | Those of membership, keys and the archive | 3608b307 | 4 |
| s2write | Those of directories, stamps and writers' turns | b8bbdde9 | 4 |
| s2import | Those of s2client, s2ops and s2chart | Shortly before c8ba65f8 | 14 |
| s3core | The core, with a check of 738,478 calls against the promises | 5085f192 | 3 |
| s3client | Clients, the gateway and import | 5085f192 | 22 |
| s3ops | The operator's tools | 5085f192 | 8 |
| s3write | The fixes of request IDs, moves and unordered disks, and upgrades from cde44df9 under load | ac7424c7 | 5 |
| s3erase | Those of the archive, departures, membership and keys | 42ced6f6 | 5 |
| s3chart | Those of empty lists, merges and identity | 6348bef5 and earlier | 14 |
| s3move | Those of s3ops and s3core | 42ced6f6 | 6 |
| s3spool | Those of the transport | 24f18eb8 | 2 |
| s3late | Those of traces, writers' queues, revert and searches | 857addd9 and later | 3 |
| s4core | The core, with a check of 323,659 calls against the promises | 451e203b | 2 |
| s4client | Clients, the gateway and import | 451e203b | 15 |
| s4ops | The operator's tools | 451e203b | 8 |
| s4gate | The fixes of moves, downloads, uploads and erasure | a48fbbc0 | 7 |
| s4chart | Those of persons, empty lists, restore and revert | 44c5920a | 5 |
| s4stamp | The first fix of s4core, which had caused all four | ecbab3ab | 4 |
| s4erase | The fixes of s4ops | 062c68a9 | 7 |
| s4gap | Those of s4client, which had caused most | 096252b6 | 13 |
| s4raise | The second fix of s4core, and those of s4gate | 7d0d004a | 5 |
| s4final | [The promises](last-checks-0.7.md#the-promises), and the fixes of s4gap | 4e83b03d | 2 |

Every tester of fixes found bugs, and import's rules have the most. **No tester was given** the fixes of s4chart, s4erase and s4gap-12, of s3write, s3move, s3erase-1 and -3, s3chart-3 to -5, -9 and -12 to -14, s3late-1, inactive-filter and uncommitted-catch-up, although s4ops and s4client covered their parts. None has run those of 0.6 cluster-7, reports-5 and s1erase-7 to -9.

## The scripts of 0.6

At fc1e0a9f, 151 of 163 passed unchanged, in one run without the controls.

| Scripts | Why they do not pass |
|---|---|
| cluster-9, regressions-2, user-16 | The bug was open. |
| cluster-10 | It needs `reconcile --inventory`. |
| core-6 | It faked a wait with a client's clock. It passes with `--wait`. |
| fhir-15, fhir-16 | Their set-up needs a create that the API now refuses. |
| promises-7 | Its own kill now causes a gap. |
| restore-2, restore-4 | They need `abandon` after the refusal. |
| restore-13 | It needs `erase --allow-unknown`. |
| review-5 | Its test file now replaces the project's file of that name, which has that test. |

Copies of the eight with a changed step pass. The scripts of archive-2, archive-5 and access-5 shift only the agent's clock, which no longer causes an expiry, so their passes prove little.

At b7cc98aa, 154 of 163 controls passed. Those of core-6, fhir-15, fhir-16, restore-13 and review-5 fail for the reasons above, and those of reports-4, -9, -10 and -14 need `--complete` for their first import.

At c8ba65f8, 148 of 163 scripts passed unchanged. regressions-2 and user-16 now pass. The others are those of the table, and these:

| Scripts | Why they do not pass |
|---|---|
| cluster-9 | It needs `cluster apply --stopped`. A copy with that flag passes. |
| reports-4, -9, -10, -14 | Their first import needs `--complete`. |
| user-4 | Import now blocks the wrong map of its set-up. |

At 451e203b, new copies of all 15 scripts pass, each with only that step changed. All but core-6 also pass their controls, and still show their bugs at cde44df9. Those two runs of core-6, of 20 minutes each, were not made.
In the copies of fhir-15 and fhir-16, a patch of the record stores the refused reference. That of user-4 confirms the wrong identity. A first run of core-6 failed its set-up, because its load did not fill the record on busy cores.
Nine of the copies passed again at a48fbbc0: those of fhir, reports and user, restore-2 and restore-4.
A model-run second reader found that each copy changes only a step that a fix has rightly changed, and still reaches its trigger, which for restore-2 and restore-4 is now refused; the patch of fhir-15 and fhir-16 also shows both bugs at cde44df9.

The script of repair-5 and its control pass at 451e203b. It reads only the records that nobody was writing, so it does not show [what remains](bugs/restart-on-full-disks-stops-reads.md).

## The scripts of 0.3 and 0.4

They ran once at 451e203b, on four cores beside other work, without their controls. One showed its bug, twice: `catch-up-stall-on-slow-link`, which is [s4checks-1](bugs/catch-up-on-a-slow-link-exceeds-two-minutes.md).

| Scripts | Pass unchanged | Set-up fails |
|---|---|---|
| 159 of 0.3 | 152 | 6 |
| 24 of 0.4 | 22 | 2 |

| Scripts | Why their set-up fails | Their copies |
|---|---|---|
| `restored-list-misses-repeated-resolution`, `separate-resolutions-share-one-run`, `undo-reverts-resolution-of-another-run` | An appended note no longer causes a conflict. | The client edits the dose. |
| `entry-moved-after-patient-merge-goes-stale` | The lists of an open merge are marked, so its client cannot read them. | It asks for incomplete lists. |
| `undo-after-restore-leaves-wrong-entries` | Its own timeout of 230 s ended it after seven of ten attempts, each with a correct refusal. | It has 400 s. |
| `failed-conditional-delete-applies-minutes-later` | No deletion gets an unknown outcome, probably because a client now fetches the revocation list first. | The cut comes one round trip later. |
| `oversized-conflict-multiplies`, `oversized-list-becomes-partial` | A source's first import needs a period. | It passes `--complete`. |

All copies pass. The first four also pass their controls. `restore-leaves-entry-in-wrong-chart` first failed its set-up, which needs two imports within one export of 24 s, while those cores were overloaded. It passed unchanged in a second run, which the table counts.
`readme-record-blocks-import` and `removed-site-keeps-access` pass on the manual's text alone, and start no cluster.

## The loads of 0.6

Each ran with new random choices. The testers ran the first five.

| Load | Commit | Result |
|---|---|---|
| `cluster/random-operations.py` | 5085f192 | 8 seeds, 305,913 calls, no violation |
| `access/role-matrix.py` | 5085f192 | 3,048 of 3,049 checks. The other expects a behavior that was changed on purpose. |
| `archive/history-soak.py` | 5085f192 and later | 4 seeds, no violation. A copy accepts `audit`'s exit code 1 for an ID that was never issued. |
| `fhir/load-with-faults.py` | 5085f192 | A copy that sends `Maskstore-Key`: 4 seeds without a violation. A fifth had lasting 409s, probably from s3client-22. |
| `stress/load-with-faults.py` | 24f18eb8 | 48,848 requests, no violation |
| `promises/soak.py`, `ballots/soak.py`, `core/soak.py`, `repair/random-faults.py`, `restore/import_load.py` | a97c09b8 | One run of 60 to 120 s each, no violation |
| `restore/twin_fuzzer.py` | 857addd9 | [Its differences](twin-fuzzer-differences.md) are no wrong answers. Its moves abort at a documented refusal. |

No second reader has checked the two copies.

## Untried leads

- **Revocation and membership:** wiped servers may satisfy a command's first request for the list, as they did an archive's. A liar that has just joined may block `cluster apply`.
  `reconcile` may not end a fork during a replacement of stopped servers. With five stopped and two restarted members only `recover` sets the floors, which the runbook does not say. `cluster apply` and `quarantine` may count empty directories.
  `canSaveMap` makes one attempt of 3 s, perhaps behind uploads of a list.
- **Writes:** Two load processes exited once beside liars, without logs; seven further runs did not show it. A writer's fast clock may date a move's refusal ahead.
  `TestContendingEditsBesideFaultsBlockNoReads` misses its limit with 1 of 12 other seeds. 24 more bytes in a Query's reply [make two pinned tests fail](bugs/plain-write-dropped-the-stamp.md).
- **Disks:** `settle` shows no trace of a missed write. Two liars may keep `status` failing. `recover` can name a server that was down for under 5 s of a listing.
- **Erasure:** A power loss during an archive's flush; repeating erasures one at a time can double the list.
- **Import and restore:** `--part` with `abandon`; pinned Medications beside restore, revert and erase; an outdated log of erasures beside a surviving erased value.
  `appendReachableMedications` is quadratic in a chain of ingredients.
- **Leads of the latest testers:** One run of an operator's model read a stale value after restore had warned of an unknown history; 451e203b did too, and four short attempts did not repeat it. A list from after a departure was once withheld after the loss of all disks.
  `--keep-stored` of a redacted `Patient` may read as empty. A suspended writer may date the patches that it batches for others too early. A forward step of the wall clock may shorten the retries of an unreadable manifest.
  Nobody has run imports beside liars and wrong clocks, the restore of format 5, or stamps beside servers of release 0.6.0 or a change of membership.
