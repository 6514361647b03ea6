# Testers of the fixes since cde44df9

Each tester was a model that had written none of the code. Their scripts are not in the project; each find has a file in [bugs/](bugs) and a Go test.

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

Every tester of fixes found bugs. **No tester has tried** the fixes of s1erase, s1chart, s1write, s1fhir, s1disk-1, s1core-1, s1core-2, s1ops-4, or of 0.6 cluster-7, cluster-10, reports-12 and reports-5 to -8.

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

At d8e55802, 158 of 163 controls passed. Those of core-6, fhir-15, fhir-16, restore-13 and review-5 fail for the reasons above.

## Untried leads

- **Revocation:** wiped servers may satisfy an archive's request for the list. An indexed host without a record is skipped. A liar that has just joined may block `cluster apply`.
- **Writes:** a correct member with a very long pending list may be asked without end. `settle` may date evicted IDs too early. Slow readers may exhaust a server's budget for replies.
- **Disks:** A server on a full disk keeps its table of positions only in memory. No tester has tried [the order of directories](directory-order.md) or [missed writes](missed-writes.md).
- **History:** the three leads were real: [old archive volumes](bugs/outdated-archive-served-the-former-chart.md), [slow clocks](bugs/wrong-server-clocks-misdated-a-version.md) and [a soak's missing values](bugs/map-change-beside-a-silent-server-lost-values.md).
- **Import and restore:** an undo or a move during an export; `--part` with `abandon`; pinned Medications beside restore, revert and erase; every import was once refused after a killed confirmation and lost disks.
