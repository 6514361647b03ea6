# One bulk command at a time

## The problem

Restore read the erasures, the charts' persons and the sources' states once, and then wrote for up to hours. An erasure, a confirmation or an import
in that time made its decisions wrong: it returned erased charts, wrote a former person's lists, or reverted an import without a conflict.
Each earlier fix had added one more check at the end of the restore, which an interruption skips.

## The rule

While a restore, an erasure or a revert is unfinished, no other bulk command starts a write. At most one source has an unfinished undo, unbind or confirmation.

Those commands acquire the record `maskstore/import/command` with a conditional write. Each of their writes, and each write of an import, reads that record between
its Prepare and its Store. Concurrent writes share a read, but only one that began after all of their Prepares.

So a stopped command has at most one conditional write in flight for each worker, and any later ballot on that record decides it. A successor that relies on a record
without writing it runs an empty ballot first: restore for each skipped record, the admission rule for the chart's lists, and the import that closes a `restored` conflict for each list.
An erasure writes all of its records.

## Choices

| Choice | Reason |
|---|---|
| Ordinary imports acquire nothing. | One hospital's killed import would otherwise stop 59 others. |
| No lease | A paused holder outlives any lease, and then writes. |
| Export never waits. It lists no idle source if a restore, an erasure or a revert overlapped it. | A killed command must not stop the backups. |
| Any command of the same kind may replace the holder, whatever its arguments. | The runbooks continue an interrupted restore with another backup, or with `--overwrite --key`. A digest of the arguments would refuse that. |
| A source's own commands are never refused by its undo, unbind or confirmation. | Its state already orders them, and some interrupted runs can only be finished by an import. The record is released once that state has no unfinished change of bindings. |
| Those commands of different sources wait for each other, up to the timeout. | An immediate refusal failed a load test in which two hospitals undo and unbind independently. |
| An erasure that exits with an error releases the record. | The list of erasures already protects its charts, and one archive that is down would otherwise stop all imports. |
| `abandon` opens no conflict. | Restore and revert open theirs before each write that needs one. |
| The guard also compares the map's `RecoveredEpoch`. | `recover` can return the record to an older value. |
| The alert's metric comes from the gateways. | No other daemon can decrypt the record. |

## Limits

- Programs of earlier releases ignore the record. Raising the format of the registry would stop their imports, but permanently and at the first restore, so it was not done. The earlier checks at the end of a restore remain for them.
- The write in flight of an abandoned restore can create a key in an erased chart, if that key is no list and the erasure has not seen it.
- Any client can write the record, and so stop the imports until `abandon`.

## Cost

Each bulk write waits for one more read, and for the end of the read in progress. These are records per second in three alternated runs, with all processes on four cores of a shared machine:

| Command | Before | After |
|---|---|---|
| `BenchmarkRestore`, 40,000 records, round trip 20 ms | 4,007, 3,959, 4,074 | 4,358, 4,601, 3,994 |
| `BenchmarkRestore`, 20,000 records, round trip 200 ms | 1,127, 1,226, 1,104 | 872, 950, 888 |
| A first import of 40,000 lists into a `dev` cluster | 1,764, 1,881, 1,853 | 1,861, 1,828, 1,919 |

So the cost is within the noise where the CPU is the limit, and about 22% where the round trip is. It was not measured with more cores.
