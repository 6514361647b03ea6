# The simulator's checker omits an unfinished conditional write whose entry is evicted

- **ID:** checker-3. **Status:** fixed. It was a fault of the checker. **Found by:** seed 610422195 with `--small-tables` at 6a615427, one of 3,548, which is reported as not linearizable.
- **The run:** A creation never ends, and no read returns it. A blind deletion follows it and takes effect. Other creations get conflicts, which only the first one explains.
- **Cause:** `listOperations` added an unfinished write that has an effective descendant only if it was blind.
- **Fix:** If the history has no linearization without them, a second search adds such conditional writes, and must place each where its condition holds.
- **Failed attempt:** Always adding them made seed 802000575 a false violation. A blind write can have a base that never takes effect, and two such writes expected one version.
- **Test:** `TestUnfinishedWriteExplainsAConflictAfterItsEviction` in internal/harness/simulation
