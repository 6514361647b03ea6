# Read errors let a directory that had missed a recovery accept the map and lose its copies

- **ID:** recovery-lead-6. **Promises:** T6. **Status:** fixed.
- **Found by:** a model's reading of the code for simulator-2.
- **Symptom:** An original disk returned after the end of a suspension, with transient read errors. An agent activated it, which discarded the last copy of a write.
- **Cause:** The minimum epoch applied only to a directory with a complete partition, and read errors make partitions incomplete.
- **Fix:** It also applies if read errors alone make a partition incomplete.
- **Test:** `TestUnreadableDirectoryThatMissedARecoveryKeepsItsCopies` in internal/harness/simulation; mutation `unreadable-disk-is-not-returned`.
- **Cost:** The administrator must empty such a directory, like a readable one.
- **Failed attempts:** None.
