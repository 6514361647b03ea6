# Which limits of erasure, history and revert are necessary

Release 0.6.0 documented several bugs as limits. This page says what has become of each, so that a remaining sentence in the manual can be told from an open bug.

## Removed

| Limit of release 0.6.0 | Now |
|---|---|
| Failed or lost writes of a chart's other keys survive `erase --patient` in archives | The erasure [scans the archives](erasure.md#decisions). |
| After an undo, archives keep the patient's IDs | [Fixed](bugs/archive-kept-ledger-of-undone-import.md) |
| Unlisted archives serve erased values | [Fixed](bugs/outdated-archive-serves-erased-values.md), except for [modified clients](bugs/modified-client-reads-an-outdated-archive.md) |
| An outage or a restart skips a purge | [Fixed](bugs/outage-skipped-a-purge.md) |
| `audit --patient` omits keys that are no FHIR list | It lists every key under the chart's prefix. |
| The first request of a blind write reads unlisted | [Every reply with a value is a read](bugs/audit-lists-blind-writes-as-reads.md). A blind write that receives a value is one too. |
| A modified client makes `revert` undo others' patches | [Fixed](bugs/revert-undoes-omitted-authors.md) |
| A modified client blocks a record's blind writes with the highest version | [Fixed](bugs/breached-client-blocks-a-record.md), except for a [record that already has it](bugs/maximum-counter-blocks-a-record.md) |
| The history of a chart that the patient has left survives the erasure | [Fixed](departures.md) |
| A new patient map imports an erased patient again | [Fixed](bugs/erased-person-is-imported-into-another-chart.md) |
| Restore compares the exporting and the erasing host's clocks | A backup has the erasures that had finished before its first read. The clocks remain for earlier releases' backups, as listed-11. |

## Necessary

| Limit | Proof |
|---|---|
| Backups, and lying, stopped and removed servers, keep ciphertext | No correct program runs on those media. A liar's answers are the same whether or not it has kept a copy, so no deadline can be verified. |
| A backup needs the later erasures from outside | Its bytes are the same whether or not an erasure has followed it. |
| The erased keys remain | Import and restore must refuse them for good, so some state must tell them from other keys. A hash would not hide a patient ID, because the holder of the secrets can try each. |
| A timed-out creation that no reachable server has is new data | Every message that the command and the archives receive is the same as if the client had sent it after the erasure. |
| A read from fewer than b+1 correct servers, or from a disk, is not listed | Its reports are a subset of those that b liars can invent. Listing it would let them accuse any client. |
| One member's outage is a gap for reads | A read may ask only 2b+1 members. With b liars among them, it needs every other report. Asking more members would not bind a modified client. |
| `revert` deletes no record that was created with a blind write | The version and the journals are the same as for the replacement of a value from before the archive's start, whose deletion would lose the record. |
| An earlier release's import or restore ignores erasures | That program reads no list of erasures, and its writes are the same as a client's new data, because servers see only ciphertext. |
| Archives lose the earlier values of import's own records | Such a value has many patients in one ciphertext, whose digest is part of its version. Any copy without the erased patient would fail that check, so the value is kept or destroyed as a whole. |
| A page of a history may be short | A call with a bounded memory cannot hold 1,000 values of the maximum size, and the authors of an entry are inside its value. The page says where to continue, so no version is omitted. |

## Neither removed nor proved

| Limit | Why it remains |
|---|---|
| After its restart, an archive lists reads with the restart's time (WB27, a known issue) | A journal has no time for a read, which would add 8 bytes to each entry. The period is reported as a gap, and the listed time is never too early, so `audit --since` omits no such read. No proof is possible: with a time in each entry, the (b+1)th latest report would be between two correct ones wherever b+1 correct members have reported. That change of the wire format was not built. [An attempt without it](bugs/archive-dates-reads-by-its-restart.md) has failed. |
| After lost disks, full pages of lost versions precede the current one (WB30, a known issue) | Pages continue by version, and the archive's keys have no generation. Each entry has its time. No proof is possible, because a Commit's epoch shows its generation. A cursor would need that generation beside the version, and an uncertain version has none. So only [each page by itself](bugs/history-lists-lost-versions-first.md) is reordered. |
| Erasure finds no mention in other charts; hosts' clocks order some backups of earlier releases | They are listed-10 and listed-11 of the [known issues](../docs/known-issues.md). |
