# Independent check of history, erasure and investigations

A model-run tester that wrote none of the code tried to break the promises of [history](../docs/history.md), [erasure](../docs/erasure.md),
[investigations](../docs/investigations.md), compression and `restore --part`. It began at commit b36e34bd, and found 12 faults.
Three lost confirmed data from a record, and five left erased data readable. Each is fixed, or is a documented limit of `audit`.

## Method

Every run used unchanged programs as separate processes: a `maskstore dev` cluster of ten servers with one archive, the commands and up to four gateways.
The tester read the code, and wrote a script for each suspicion. Each find showed in at least two runs, and passed in a control without its trigger.
The Go client was tested only through the commands and the gateway.

## Finds

| ID | Steps | Result | Cause | Retest |
|---|---|---|---|---|
| H1 | A client writes 8 s before T. Restart the archive, and run `revert --since T`. | The revert undid that edit, and deleted a record that was created before T. | Events had the time of their confirmation, and a restarted archive reads the journals again. | Passes at 9ade0f52 |
| H6 | A client sends only patches that are refused, beside three other clients' patches. Revert it. | 24 of 699 records lost another client's confirmed patch. | A version whose only author was another client counted as the writer's own. | Passes at 9ade0f52 |
| H11 | Erase a key, write it again, and export. Empty all disks, then run `recover` and `restore`. | Restore exited with 0, and the new value was deleted. | The restored version was below the old tombstone, and so counted as erased data. | Passes at 4df49427 |
| H2 | A put reaches three servers and times out. Stop two of them, and erase the patient. | `get --version` returned the put's value. | Archives erased only the versions below the tombstone. | Passes at 9ade0f52 |
| H7 | Empty all disks, run `recover` and `restore`, and erase the patient. | All four earlier values stayed readable. | As H2, because the versions start lower again. | Passes at 9ade0f52 |
| H8 | Restore into a new cluster that has `erasures.json`. Start part 2 before part 1. | Three erased charts returned, and every command exited with 0. | Part 1 suspended the cluster before it shared the erasures. | Passes at 4df49427, also if part 1 is killed |
| H9 | As H2, but the put is the key's first. | `get --version` returned the value. | Erase skipped the keys that read as never written. | Passes for FHIR lists at 4df49427. The author's run of the script passes for all keys. |
| H12 | Import, undo, and erase the patients. | An archived ledger record kept the patients' bindings. | Erase finds a binding only in the current ledger. | The author's run of the script passes. |
| H3 | Read a record 3 s before and 3 s after T. | `audit --since T` listed nothing, and exited with 0. | The second read was merged into the first. | Passes at 9ade0f52 |
| H5 | Read `Patient/42/note`. | `audit --patient 42` omitted the read. | It covers only the FHIR lists. | A documented limit |
| H10 | Stop the archive, write 60,000 records once, and start it. | It lacked 29 and 41 of 300 sampled values, which were still current. | A full queue dropped the fetches. | Passes at 4df49427 |
| H4 | Write 60 versions of 1.1 MB. | `history` timed out. | Each page of 1 MB waited for the journals again. | Passes at 9ade0f52 |

## Load with faults

Fifteen clients sent puts, conditional puts, patches, deletions and reads of 13 records through three gateways, for 50 or 60 s.
One to three servers were killed, paused or cut off at a time. Four of the six runs also killed or paused the archive, and four had two lying servers.
Two runs used b36e34bd, and four used 424051e9. They made 41,957 calls. The load was not repeated after the last fixes.

The tester's checker read each whole history in pages. It compared that with the clients' log, and read 520 archived versions in each run.
It found no absent write, no invented author, no wrong writer, no refused write that was applied, no lost patch and no wrong value.
No history reported a gap, so the rules for gaps went unchecked. The checker was not tested against a deliberately wrong history.

Two runs failed the checker's rule that a write with an ETag is listed as `applied`, each for one write, with liars and kills of the archive.
One write was `uncertain`, which the manual allows. The other was `replaced`. Its cause is unknown, and it did not recur.

These checks also held:

- 145 values, from 511 bytes to 4 MiB and with five degrees of compressibility, returned unchanged from the servers and from the archive.
- `audit --patient` listed `get`, `inspect`, `history`, `delete`, a conditional put, a patch and an export.
- After an erasure that followed 15 imports, with and without undos, the last six archived versions of each ledger and undo record had none of the patient's clinical text. That search had no positive control.

## Leads that were not tested

The first four have since been [reproduced and fixed](history.md#the-testers-leads).

- Retention deletes the versions below an expired Commit. After a recovery from lost disks, those may include the current value.
- An archive that cannot read the journals during an erasure may store a failed write's value afterwards.
- A killed archive loses up to 5 s of values that it has already served.
- Two entries were `replaced` and had a value, although the manual says that no server keeps one.
- Two archives, membership changes, overflowing journals, servers that forge journal entries, and erased values in files after compaction.
