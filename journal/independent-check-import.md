# Independent check of import

A model-run tester that wrote none of the code tried to break these promises of import, export and restore:

1. No chart mixes two people.
2. With correct maps, every entry arrives with no confirmation.
3. Only a complete resource replaces one.
4. No reader takes an incomplete list for a complete one.
5. Sources of earlier releases go on importing.
6. An import that exits with 0 leaves lists that follow the source, so a skipped export is refused.

It tested commits 48e0d1f and fb1a4e7, and found 13 faults. At b086a7b, six of them no longer showed. At 1eb6f2c, all 13 of its scripts passed in one run by the project.
[The known issues](../docs/known-issues.md) and the README say which are open now.

## Method

Every run used unchanged programs as separate processes: a `maskstore dev` cluster of ten servers, the commands and the gateway.
Release 0.4.0's own command wrote the old ledgers, to current servers.

The tester read the manual and the code, and ran about 45 scenarios that those suggested. Each find has a script with a control that omits the trigger.
Each script showed its fault in every run, at least twice, and each control passed. The scripts that do not need release 0.4.0 also showed their faults with `dev --ballots`.

In the load test, three sources imported complete and incremental exports into the same 40 charts, with deletions and redacted resources.
The allergies were derived from Synthea samples. One source had a wrong map for every second patient. Four clients read and patched the lists through the gateway.
Imports were killed at random and repeated. Groups of 1, 2, 4 or all 10 servers were killed and restarted, paused, or cut off.
Each run ended with an export, and a restore into a new cluster.

The tester's own checker compared each successful read with the recorded history. A read must have every entry that was confirmed or read before it,
unless a removal had begun. It must have no entry twice, none of another person, and none whose removal was confirmed.
At the end, every list must be readable in both clusters, and only the wrong map may have conflicts. The checker was not tested against a deliberately wrong history.

## Results under load

Each run took 120 s. Two ran at a time on three cores.

| Commit | Ballots | Reads | Confirmed patches | Finished imports | Killed imports | Server faults | Violations |
|---|---|---|---|---|---|---|---|
| 48e0d1f | No | 3,718 | 359 | 42 | 35 | 20 | 0 |
| 48e0d1f | Yes | 6,180 | 666 | 94 | 58 | 21 | 0 |
| fb1a4e7 | No | 5,310 | 551 | 57 | 51 | 22 | 0 |
| fb1a4e7 | Yes | 6,777 | 668 | 102 | 74 | 22 | 0 |

## Finds

The first needs one killed command. The others need no fault.

| ID | Promise | Symptom | Cause | At b086a7b |
|---|---|---|---|---|
| bindings-1 | 1 | An import that gives a patient's ID to another person is killed. The next incremental export stores the new person's allergy in the former person's chart. | A run records its period as imported before it stores its bindings. | Shows |
| bindings-2 | 4 | The undo of the import that completed an oversized list removes an active order again, and reads succeed. | An `out-of-date` conflict keeps a mark, but never sets one. | Passes |
| bindings-3 | 3 | A `SUBSETTED` resource without its optional subject removes the stored entry, with exit code 0. | Only resources with a patient are checked for the tag. | Passes |
| bindings-4 | 6 | An export of one group, of one patient or with a `_typeFilter` hides a skipped export. With `--complete`, it removes other patients' orders. | The request's path and filters count as the whole source. | Passes |
| bindings-5 | 5, 6 | If a source's first import after the upgrade is a correction or has one type, the next one can pass over a skipped export. | The period of the earlier imports is never stored by type. | Passes |
| bindings-6 | 4 | A patient's family name changes, so a new allergy is withheld. Reads of the list succeed, even after the confirmation. | An export that a chart has missed sets no mark. | Shows |
| bindings-7 | 1 | `restore --overwrite` returns an unbound patient's entries to another person's chart, until that source's next import. | `unbind` does not record a reassignment. | Shows |
| bindings-8 | 1 | The restore of another cluster's backup adds its lists to a chart that the target has bound to another person, with exit code 0. | Restore does not compare the backup's persons with the target's. | Shows |
| bindings-9 | 4, 5 | A list that release 0.4.0 left partial gets no mark from later imports. | That of bindings-2 | Passes |
| bindings-10 | 2, 5 | A client has added a nickname to a `Patient` that release 0.4.0 imported. The source's unchanged `Patient` is then blocked. | The person is recovered only from the list, and not from the export. | Shows |
| bindings-11 | 5 | An upgraded source exports each type separately. The second type is refused although it has no gap. | That of bindings-5 | Passes |
| bindings-12 | 1 | A chart's only exported `Patient` has `same_as`. Another source's wrong map fills the chart, with exit code 0. This is close to a stated limit. | That `Patient` is discarded, so the chart has no person. | Shows |
| bindings-13 | 1 | Release 0.4.0 moved a patient out of a chart that now has another person. The undo of that run returns the entries, and only then reports a conflict. | Undo looks for returns in the history of bindings, which such a run lacks. | Shows |

A client of release 0.4.0 reads a marked list without an error, so promise 4 holds only once the readers are upgraded.
The tester found no state that an operator cannot leave with the manual's commands.

## Leads

These were seen once, and have no script:

- A source's patient without a `Patient` is bound to a chart that another source has named. A second patient of the first source, with the matching name, joins it without `same_as`.
- After the upgrade, the undo of an earlier run that renamed a `Patient` leaves the undone name in the binding. The next correct export is blocked.
- After a wrong map under release 0.4.0, the chart's own source is blocked too, and stays blocked after the other patient is unbound.
- Until a source of release 0.4.0 has imported again, a client that replaces its `Patient` with another person lets that person's source fill the chart.
- A deletion marker that keeps its patient reference replaces the complete allergy. The manual counts only a resource without that reference as a marker.
- A first import of 6,000 resources reported 5,964 added entries and 111 lists that needed no change. A backup then had all 6,000 lists.

A backup that overlapped a confirmed swap of charts restored every list that was checked, in three runs. Some were in their former charts, because a backup is no snapshot.
The recovery through the `restored` conflict was not followed to its end.

Not tested: lying servers, lost disks and `recover` during imports; backups that release 0.4.0 wrote; ledgers of releases before 0.4.0; old ledgers after `cluster finish-upgrade`;
killed undos, unbinds and restores; and the Go client's handling of marked lists.
