# What follows an erasure

An erasure destroys earlier values and spares later ones. The first design compared one pair of times for each target, and one tombstone for each key.
That was wrong wherever two histories meet: in two clusters during a move, and on the disks from before and after a recovery. A tester's random sequences of commands found both.

| Rule | Where | Bug |
|---|---|---|
| A finish time belongs to one start. | `Erasures.Merge` | [s3ops-3](bugs/move-skips-a-second-erasure.md) |
| An erasure orders values only in a cluster that has executed it. Restore names any other skip that may follow it. | `SelectUnordered` | [s3ops-4](bugs/move-drops-value-after-erasure.md), [s3ops-7](bugs/foreign-erasure-bars-own-record.md) |
| Until a suspension ends, survivors are compared with the tombstone from before it, and its repetition counts as no newer. | `getOriginalTombstone`, `writeTombstone` | [s3ops-8](bugs/returned-disk-serves-an-erased-value.md) |
| A higher version alone does not prove that a blind write has followed a tombstone. | `findStaleKeys` | [s3ops-5](bugs/settle-returns-an-erased-failed-write.md) |
| A log that has missed an erasure or a restore deletes nothing for it, and names the keys. | `findUnloggedValues`, `mayBeFromLaterBackup` | [s4ops-2](bugs/old-log-lets-an-erased-value-return.md), [s4ops-5](bugs/recover-deletes-what-another-directory-has-restored.md) |
| A version alone justifies no destruction. Restore only names a key whose copy may have replaced a returned value. Making that copy the archives' bound was wrong. | `replacesChoice` | [s4ops-7](bugs/history-serves-an-erased-choice.md), [s4erase-1](bugs/restore-destroys-the-history-of-new-data.md) |
| No suspension waits for a write that cannot fit. The same rule for archives [was wrong](bugs/archives-serve-returned-erased-values.md). | `shareErasures` | [s3ops-2](bugs/full-erasure-list-blocks-restore.md) |
| A suspension ends without an archive only if clients then refuse that archive's values. That holds in a new cluster, whose first finished erasure changes the digest. | `deferSilentArchives` | [recover-archives](bugs/recover-leaves-an-erased-value-in-a-stopped-archive.md), [s3move-4](bugs/stopped-agent-keeps-a-new-cluster-suspended.md) |

An error that satisfies `NeedsOperator` gives exit code 1, but ends the suspension, because no repetition of the restore could remove it.
