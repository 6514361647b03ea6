# Volumes were reinstated after `recover` had let their replacements accept writes

- **ID:** none; a lead of [the testers](../testers-0.7.md). **Promises:** A17, B3. **Status:** fixed. **Found by:** a model-run fixer of old disks, in the simulator.
- **Symptom:** Every member runs on an empty directory that answers reads without a floor. `recover` sets the floors, and a write succeeds. The volumes return with equal terms, are reinstated, and serve the old value.
- **Cause:** [The proof](../reinstated-directories.md) needs each floor to leave its term on an original directory. A command sets floors without a vote, and so without such a witness.
- **Fix:** A volume is reinstated only if its term is at least the lowest of the map, which that command has raised.
- **Test:** `TestVolumesAreOldAfterARecoveryHasSetFloors`, and the mutation `reinstatement-ignores-commands`.
- **Cost:** Volumes that were unmounted during a `recover` or `settle` are refilled.
