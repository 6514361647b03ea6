# Ordering a directory that no entry names

## The problem

[Shared positions](shared-positions.md) took every unknown directory for an old one. It can also be the later one: an agent of cde44df9, `recover`, or an agent that crashed
just afterwards has refilled it, and its server has restarted before a poll. Six such directories in a group needed `recover`, where cde44df9 had no outage.

## The rules

| The agent's entry | Rule | Why it is sound |
|---|---|---|
| Has a term, saved while its opening had a floor | An unknown directory is later if it was opened with a higher term, and has been activated since its last change. | A floor is above every term that existed at its server's start. So an earlier directory gets a higher term only by running again, and `BeforeRepair` shows a run that has not ended in an activation. |
| Is from a file of cde44df9, which has no numbers and no terms | Unless the file lists it as replaced, the directory is later if an accepted disk in its groups has no higher term, and no member has one or b+1 accepted disks have none. Missing members get 10 s. With b+1 higher terms it is marked, but may be [reinstated](reinstated-directories.md). Otherwise it waits for the administrator. | If the directory is an earlier volume, its replacement's floor has left a higher term on the members that were running. |
| Is from such a file, and another agent has raised the directory's terms | The directory is later. | That agent has accepted it as a source, and has removed the evidence. cde44df9 accepted it too. |
| Is from such a file, and meets another entry | It never forks. It yields to a numbered directory, unless the file lists that as replaced. | That list is the only order that the file has. The agent keeps it, so a downgrade and a second upgrade lose nothing. |

The entry has the term, and not the floor: a copy of the same opening may have been advanced beyond that floor.
The server reports the term of its opening, because another agent may have raised the current one.

The first design had only two results, and took the lack of an objection for a proof. So it [served snapshots beside silent members](bugs/unnumbered-entry-accepts-snapshots-of-replaced-disks.md), and let one liar get current disks marked.
The administrator knows whether a disk was restored, so the third result is a question. Earlier directories are still accepted beside a supporter that lies or has missed the replacements. The case ends with the agent's first poll.
Requiring all n members, as a reinstatement does, [stopped a group beside one lost disk](bugs/stale-agent-marks-intact-disks-after-the-upgrade.md).

## Options that were rejected

| Option | Why not |
|---|---|
| Number an old entry by its count of replaced directories | Agents that have missed different replacements count differently, so an earlier directory can outrank or fork the current one. |
| Accept every unknown directory beside an old entry, as cde44df9 did | It serves returned volumes, which their terms expose. |
| A directory reports that no agent has recorded it yet | It would still report that after it has been replaced. |
| Let every unknown directory be reinstated | A copy of a reinstated volume is unknown too (`TestCopiesOfReinstatedVolumesAreOld`). |

## Directories carry their numbers

Agents counted directories from the first that they saw, so [entries without a common history](bugs/stale-number-outranks-the-current-directory.md) had no order.
A directory now takes a number once, from the map's epoch and the term of the server's first partition, and an entry has at least that number.
A later directory's floor is above every term of an earlier one, and equal epochs have the same first partition.

| Option | Why not |
|---|---|
| Compare the entries' latest terms | A former volume that an unaware agent runs gets the highest term, which would hide the late finding. Entries may also name different partitions. |
| Derive the number at each opening, and store nothing | The same, after one more restart. |
| A key in the manifest | It needs a format that cde44df9 refuses. That release ignores the file `NUMBER`. |
| Use only the directory's number | A liar could outrank its replacements for good, and a directory may serve reads before it has a floor. So agents still add one for each directory, and ignore a future epoch. |

The entry also keeps the number as it was reported. An active directory with a lower one is [a late finding](bugs/late-position-misses-earlier-volumes.md).
The agents' count cannot serve for that: after a whole group has returned to old terms, it stays above the numbers of later directories.

An entry has only that count until the directory has a floor in its first partition and has answered one more request.
A former volume of cde44df9 that has run again under that release takes a number from its raised term.

## Cost

One request, ReportOpeningTerms, for each start of an unknown directory, and one for each directory's number. A server syncs that number once. Signed tables have format 2, with 20 more bytes for each server; format 1 is still read. Clients send nothing more.

## The vote was deleted

The vote on the terms left three open bugs, of which one served old data (s2write-2), and each fix had made another case worse.
It ran only at an agent's first start after release 0.6.0. The agent now refuses such a directory until another agent has raised its terms, or `accept_unordered_disks` is set.
That removes 150 lines, and closes s2write-2 and s3write-4. What remained of s1disk-2, the need for a confirmation, is now the documented rule.
The cost: an agent that has missed even one disk replacement before that upgrade needs the confirmation, unless another agent has seen the replacement.
