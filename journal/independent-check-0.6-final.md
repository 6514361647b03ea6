# Final independent check of release 0.6.0

A model-run tester that wrote none of the product tried to break [the promises](promises.md). It began with scoped tokens, the FHIR API, listings, watches and fleet updates, and went on to the last changes of import, restore and recovery.
Every run used unchanged programs as separate processes. It found nine wrong answers. Seven were fixed in the product and one in the manual, and one lies outside the fault model. No run under load within the fault model broke a promise.

## Finds

Each showed in at least two runs, and passed in a control without its trigger. At 6d8abd5c, the script of each fixed one passed.

| Takes | Steps | Wrong answer | State |
|---|---|---|---|
| Plain use | Create a prescription that references a source's Medication. Import another version of that Medication, or undo one. | The prescription named another drug, with no conflict. | [Refused](bugs/import-changes-the-drug-of-a-created-prescription.md) by the FHIR API. The record interfaces still accept such a reference. |
| Following the manual | Watch from the ETag of a PATCH that followed another client's edit. | The watch never showed that edit. | [The manual was corrected](bugs/watch-from-the-version-of-a-patch.md). The gateway still accepts that ETag. |
| Plain use | Run `restore --overwrite` where only the backup, or only the cluster, has a list's incomplete mark. | The list read as complete, or as empty. | [Fixed](bugs/restore-drops-an-incomplete-mark.md) |
| A concurrent read, or a kill | Run `revert` for the host that has imported a chart. | A known patient had no allergies. | Fixed in 06086bf5 |
| Plain use | Confirm a swap of two patients, of whom one has a redacted allergy, and then swap them back. | The same, with exit code 0 | Fixed in 3eda475a |
| A rare sequence | Move such a patient, restore the former chart, and unbind the patient. | The same, in the former chart | Fixed in 3eda475a |
| Plain use | Restore only the `Patient` of such a chart. | The same | Fixed in c9d4140b |
| A concurrent read | Undo or restore a chart whose `Patient` is redacted. | The same, while the command ran | Fixed in c9d4140b |
| Faults beyond the model | Four of six servers run on empty directories while one agent is paused, and get their volumes back while the other agent is paused. | A read returned the value from before the replacement. | **Not fixed.** It is a case of [KB9](fault-model-limits.md), whose text did not cover it. cde44df9 has it too. |

## Load under faults

[The tester's load](../test/independent/README.md) sends records' reads, writes, patches, watches and listings through three gateways and the command, beside FHIR edits, imports, undos and erasures.
Its faults are kills, pauses, two-way and one-way partitions, packet loss, empty, old and corrupt disks, key rotations, replaced servers and bursts of 200 writers. The liars change among 17 behaviors.
A run lasts 70 to 240 s on three or four shared cores. A batch, a listing or a backup counts as one call for each of its keys.

| Commit | b; liars in each run | Calls | Violations |
|---|---|---|---|
| d8c9b3e2, which adds only a refusal in `restore` to the next row | 2; 2 | 104,652 | 0 |
| **0456144b** | 2; 2, and 1; 1, and 1; 0 | 406,019 | 0 |
| 6d8abd5c | Twice 2; 2, twice 1; 1, and 1; 0, and 3; 3 | 691,836 | 0 |
| cde44df9, f6474ece, 049a56f8 and 7f08a8f8 | Eight runs with b of 1 or 2 | 985,284 | 0 |

One run at 6d8abd5c had its data on disk, and the others in memory. The load of [an earlier tester](independent-check-0.6-core.md) added Go clients, with delayed, duplicated and lost datagrams, under that tester's checkers:

| Commit | Faults | Calls | Violations |
|---|---|---|---|
| **0456144b** | Mixed faults and a liar, overloaded by 200 callers of one record | 93,305 | 0 |
| 6d8abd5c | The same; and b=2 with two liars | 158,254 | 0 |
| 6d8abd5c | Three lost disks of six, with a killed `recover` and its rerun | 32,387 | 0 |
| 6d8abd5c | Reads from only a server that has just caught up and a lagging one | 70,435 | 0 |
| 164b415b and 7f08a8f8 | Overload, `recover`, and mixed faults | 297,971 | 0 |

Many calls failed during the faults, which the promises allow. After each run of both loads, the checked records were readable. These runs measure no latency.

### The checker's own tests

- 38 pairs of a wrong history and its nearest correct one cover its rules. One pair showed that the rule for abandoned writes was too lax, and that rule was rewritten before any counted run but the first four.
- On 3,000 random small histories, its verdict equals that of a search of every order.
- It reported each of 500 wrong answers that were put into a real history: stale, forged and absent values, and lost and repeated elements.
- With three stale liars at b=1, it reported 852 violations of ten promises in 17,591 calls.

## Other runs

Their scripts are not in the repository.

| Subject | Runs | Result |
|---|---|---|
| Reinstatement: random sets of eight servers lose and regain their volumes under load | 63 runs, with 189 logged reinstatements; 31 more runs on six servers had none | One run had stale reads. It had paused the agents in turn, and led to the last find above. Records often stayed unavailable, as the manual says for several old disks. |
| Random imports, swaps, undos, unbindings, restores and erasures of two patients, with kills. No list may be empty, mix two persons or return after an erasure. | 241 seeds, the last 24 at d8c9b3e2 | Six seeds failed, all before 6d8abd5c. Four led to finds above, and two are the first lead below. |
| Blind Go writes beside an import that marks their lists, with pauses and packet loss | 660 lists | Each kept its mark. |
| 21 requests at the edges of a scope and of the FHIR search | Once | None passed its scope. |
| Renewal, four key rotations, a replaced private key, and hosts that were revoked by ID and by serial | Once | Each valid host fetched its keys, and no revoked one got any. `inspect --values` does not fetch a missing key, and says so. |

## Leads

- `restore --overwrite --key` of one list, from a backup in which its chart was vacant, deletes the list and leaves today's `Patient`. The patient then has no allergies. The operator asked for that value, so it is not counted, but the converse selection is refused.
- `revert` of a host that has imported can restore a source's lists but not its ledger, or the reverse. It names those records as conflicts, but opens no `restored` conflict. In one run the next import took the host's change of a prescription for a clinician's edit.
- A backup that overlaps a chart's first import can have its `Patient` without its lists. That was not run.
- Not run: power loss that drops unsynced data, wrong clocks, `settle`, upgrades, several sources in one chart, groups that differ between partitions under the full load, expiring tokens, and more than 5,000 records.
  The checker does not judge a history's authors, a watch's delay, the audit log, or the conditions `If-Match: *` and `If-None-Match: *`.
