# An old, full disk voted without the Commit of its catch-up

- **ID:** uncommitted-catch-up. **Promises:** F1, F2. **Status:** fixed. It came with the fix of [0.6 repair-5](restart-on-full-disks-stops-reads.md), and no release has it.
- **Found by:** the simulator, at seed 850003998, the only violation in 40,000.
- **Symptom:** A read that had run for 2.5 s returned an absence, although a write had been acknowledged before its start.
- **Cause:** A server restarted from a snapshot, on a full disk. It stored the latest version, had no space for the commit entry, acknowledged the agent's Install all the same, and became active.
  The read had excluded that version before it was written. The server's page listed only it, and so was the fifth exclusion of the earlier write, beside two liars and two lagging members.
  The exception had assumed that a recovering server has lost nothing but the Commit.
- **Fix:** The exception is removed. Such a server serves the partition's other records, and leaves this one undecided until it has space.
- **Test:** `TestServerThatCannotCommitItsCatchUpDoesNotVoteOnTheRecord` in internal/harness/simulation. The seed passes. The case has not run on real processes.
- **Cost:** The remainder of repair-5.
- **Failed attempts:** None was built. A Commit in memory alone would release the earlier value before the log says why. A server cannot tell that its own disk is old, so it cannot keep the exception for intact ones.
