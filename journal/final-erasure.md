# An erasure is a signed, final tombstone

**Rule.** The administrator signs the cluster's ID and the record's ID. That tombstone outranks every version of every
generation, and the key is never written again.

An erasure used to be an ordinary deletion plus lists that said which versions preceded it. Lost disks, failed writes
and old volumes each broke that order, and every fix compared versions or clocks that could not be compared.

1. The signature is packed into a maximal `Version` (`wire/erasure.go`). So the rules that keep, copy and compact the
   highest version carry it, and each reply that names a version is a proof without a value.
2. One valid copy ends a read or a Prepare. The caller stores it on q members before it answers.
3. A server verifies the signature before it accepts such a version, and then refuses the record's writes and tickets.
4. Catch-up, scans, `recover` and `settle` take one valid copy from any member, also a former or an outvoted one.
5. After the loss of all copies, the log of erasures and each later backup name the targets, and `recover` and restore
   sign them again. That needs no order, because no value can follow.
6. An archive that has missed an erasure finds the tombstone when it reads the record's servers, and purges itself.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the signature? | In the version | In the value: probes, listings and Prepare replies would need a further round trip to tell a proof from a lie. |
| When does a server drop the older versions? | At the tombstone's Commit or Install, like any write. It never returns them as the highest. | At its Store: a version that is committed without a quorum breaks what inspections conclude from a Commit. |
| May the cluster's list of erasures cause a signature? | No, only the administrator's log or a backup that the administrator restores | Any client can write that list, and could have a chart destroyed. |
| Are earlier erasures converted? | No. The administrator erases the target again. | A tombstone has no condition, so a conversion would race with a new value under that key. |
| Does a key return? | No. A returning patient needs a new chart ID. | A generation in the signature: each reader would again have to order two generations. |

## What remains of the earlier design

The version bounds, the search for returned values and [the archives' digest](erasure-digest.md) still serve the
erasures of earlier releases. They also serve the live records that lose only their earlier versions in an erasure:
import's ledgers, and a patient's former chart. They can go once those are gone.

## Evidence

`TestErasureIsFinal` in internal/harness/simulation has failed writes, old volumes, lost disks, `recover`, `settle`,
membership changes, and liars that forge or withhold tombstones.

It passed 50,000 seeds. These seeds failed when a rule was removed:

| Removed rule | Failed seeds |
|---|---|
| One copy ends a read | 47 of 100 |
| The signature is verified | 44 of 100 |
| A read stores the tombstone before it answers | 8 of 100 |
| `recover` and `settle` take one copy | 5 of 100 |
| A scan completes one copy | 1 of 3,000 |

That model has no archives or backups. `TestNoSequenceOfCommandsReturnsAnErasedValue` in internal/clinical/fhirimport has
the restores, and `TestNoSequenceOfErasuresAndOldVolumesServesAnErasedValue` in test/e2e the archives.
