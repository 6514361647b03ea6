# After the upgrade, an agent accepts snapshots of replaced disks

- **ID:** s2write-2. **Promises:** B3, beyond one old disk per group. **Status:** fixed. The rest ended when [the vote was deleted](../directory-order.md#the-vote-was-deleted). cde44df9 has it too.
- **Found by:** a model-run tester of the order of directories.
- **Symptom:** Eight disks are replaced under cde44df9, and an agent is added afterwards. It first runs the new release when those servers start on snapshots from before the replacement, and the other two start late.
  After 10 s the group serves an overwritten value, and goes on doing so when the two return. Unlike in KB9, the agent has the positions of the later directories.
- **Cause:** The snapshots have equal terms, so only the silent members could refute them. `orderUnknownDirectory` accepted an unrefuted directory at its timeout, which was the price of [the fix of s2disk-6](stale-agent-marks-intact-disks-after-the-upgrade.md).
  Unknown directories also counted as witnesses for each other, so ten snapshots were accepted at once. And each comparison replaced the last, so a higher term was forgotten once its member was silent.
- **Fix:** [A directory needs the support of a disk that the agent has accepted](../directory-order.md), and an objection stays until the directory's server or the agent restarts.
  Without support it stays out of service, unmarked, and `status` asks for the administrator's confirmation.
- **Tests:** internal/harness/simulation/unordered_snapshots_test.go. On real processes with directories and files of cde44df9, the case gets 503, and its twin with current disks serves after the confirmation.
  4,000 seeds from 810000000 on had no violation, but none of them has a file of cde44df9.
- **Cost:** An agent that has missed the replacement of every disk that answers needs that confirmation, once.
- **What remains:** The supporter may lie, or have missed every replacement, while each member with a higher term is silent. With up to b such members, it takes b+1 false supporters.
  The twin is [s2disk-6](stale-agent-marks-intact-disks-after-the-upgrade.md): current disks, a stale file, a correct supporter and a stopped server. The replies are equal, and the twin has one fault, which F5 promises to mask,
  whereas this run has eight old disks and two more faults. `TestReleasedFileShowsSnapshotsOfReplacedDisksBesideAFalseSupporter` is the expected failure.
