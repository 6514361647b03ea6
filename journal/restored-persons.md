# A restore marks each list whose person it cannot prove

## Problem

A backup is no snapshot, and a recovery keeps a random part of a chart. Restore skipped a chart when it found evidence of another person, and otherwise wrote it.
Both choices failed without evidence: a skipped list read as empty once the same patient returned, and a written `Patient` joined another person's surviving list.

## Rule

Missing evidence gives an incomplete mark, never an empty list or a mixed chart.

1. A record that restore skips as `other-person` is marked if the cluster has lost it, or has an older value. An absent list becomes an empty Bundle, which any later backup replaces.
2. Before restore adds a chart's `Patient`, it marks each list that may not belong beside it:
   - After a recovery, a survivor that has changed since the backup, if the `Patient` and the chart's shard are lost, and a survivor that has lost its imported entries.
     One witness that the patient has stayed spares them: the binding, the source's state without an unbind, confirmation or undo, or a list that keeps an imported entry.
   - In a backup that overlapped a source's import, a list that this source has emptied, if it wrote that list or the `Patient` within a day of the export.
   After a recovery, restore also skips a list that a departure has emptied, if the surviving `Patient` has an entry of that source again. It gets the restore's own mark, because the ledger may have lost the return.
3. A list that only imports have written gets its sources' marks. The `restored` conflict makes their imports visit it, and they decide. Any other list gets the mark of the invalid source name `\xferestore`, which only a restore of that list or `restore --keep-stored` removes.

No record then reads as absent, so such a restore ends the suspension. It still exits with 1.

No clock orders a backup and a change of person. `Chart.ReassignedAt` only rises, and restore compares the cluster's with the backup's copy. Export starts again if the version of the command lock has changed.

## Options

| Option | Result |
|---|---|
| Name the skipped lists in the `Patient`'s list types | An import that creates the list again would hide the clients' lost entries. |
| Mark nothing if the chart provably has another person | A clinician's entries are often about the person who got the chart. Only another cluster's backup is exempt, because the target has lost nothing. |
| Copy the chart's last reassignment into each list that import writes | It misses the lists that clients create, and all data of release 0.6.0. |
| Write a tombstone with the reassignment to all 69 lists | It makes the loss of the evidence unlikely, but not impossible, and misses that data too. |
| Skip the whole chart beside an unproven list | New lists are common, so it would withhold many charts for each one that it protects. |

## Cost

These are counts; the time was not measured.

- Every restore reads the file once more. After a recovery it keeps about 100 bytes for each chart.
- A chart that has lost all five witnesses has its newer lists marked although its person has not changed. Those that clients wrote need `--keep-stored`.
- A list that an overlapping import has rightly emptied is incomplete until that source's `restored` conflict is resolved.
- An undo during an export makes that start again, even if it changed no binding.
- Format: one more owner of an incomplete mark, which every release preserves. The counts of a restore and of a part's receipt have `marked`.

## Limits

- Two hosts' clocks still decide which charts changed their persons during an export that an earlier release wrote.
- A stale survivor counts as a witness if it is as new as the backup.
- Nothing marks a chart that the backup has without a `Patient`, or without a source's patient.
