# The simulator's checker omits an unfinished conditional write whose entry is evicted

- **ID:** checker-3. **Status:** open. It is a fault of the checker. **Found by:** seed 610422195 with `--small-tables` at 6a615427, one of 3,548, which is reported as not linearizable.
- **The run:** A creation never ends, and no read returns it. A blind deletion follows it and takes effect. Other creations get conflicts, which only the first one explains.
- **Cause:** `listOperations` adds an unfinished write that has an effective descendant only if it is blind.
- **Evidence:** In a build that also adds such a conditional write, the seed has no violation. That change widens the checker, so it awaits a second reader.
- **Test:** `TestUnfinishedWriteExplainsAConflictAfterItsEviction` in internal/harness/simulation has the expected failure.
