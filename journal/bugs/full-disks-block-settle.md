# Three full disks in any group blocked `settle`, `recover` and the end of a suspension

- **ID:** recovery-lead-8. **Promises:** S9, T1. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** The commands refused to sign an epoch, although every server could store it. Release 0.3.0 signed none.
- **Cause:** The fix of core2-5 took a server that refuses new data for one without space for a map. The manifest has its own reserve.
- **Fix:** A full server reports whether that reserve is free. Disks that another program has filled still block the commands, because a new map would stop their group's reads.
- **Test:** `TestDisksThatRefuseOnlyNewDataBlockNoEpoch` in internal/harness/simulation; mutation `full-disk-has-no-space-for-a-map`.
- **Cost:** One optional byte in a Status reply of revision 4.
- **Failed attempts:** None.
