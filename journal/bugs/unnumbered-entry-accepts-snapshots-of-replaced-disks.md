# After the upgrade, an agent accepts snapshots of replaced disks

- **ID:** s2write-2. **Promises:** B3, beyond one old disk per group. **Status:** open. cde44df9 has it too.
- **Found by:** a model-run tester of the order of directories.
- **Symptom:** Eight disks are replaced under cde44df9, and an agent is added afterwards. It first runs the new release when those servers start on snapshots from before the replacement, and the other two start late.
  After 10 s the group serves an overwritten value, and goes on doing so when the two return. Unlike in KB9, the agent has the positions of the later directories.
- **Cause:** The snapshots have equal terms, so only the silent members could refute them. `orderUnknownDirectory` accepts an unrefuted directory at its timeout, which is the price of [the fix of s2disk-6](stale-agent-marks-intact-disks-after-the-upgrade.md).
  It then advances the entry, so the later position is lost.
- **Proposed rule:** The twin run has current disks, so an agent cannot decide either. Let the administrator confirm unproven directories, or keep the former entry and report a late finding once a member shows a higher term.
- **Test:** `TestReleasedFileShowsSnapshotsOfReplacedDisksBesideSilentMembers` in internal/harness/simulation is an expected failure.
