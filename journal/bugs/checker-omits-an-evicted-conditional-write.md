# The simulator's checker omits an unfinished conditional write whose entry is evicted

- **ID:** checker-3. **Status:** fixed. It was a fault of the checker. **Found by:** seed 610422195 with `--small-tables` at 6a615427, one of 3,548, which is reported as not linearizable.
- **The run:** A creation never ends, and no read returns it. A blind deletion follows it and takes effect. Other creations get conflicts, which only the first one explains.
- **Cause:** `listOperations` added an unfinished write that has an effective descendant only if it was blind.
- **Fix:** It adds such a conditional write too. The search must then place that write where its condition holds. With that change the seed had no violation at 6a615427.
- **Test:** `TestUnfinishedWriteExplainsAConflictAfterItsEviction` in internal/harness/simulation
