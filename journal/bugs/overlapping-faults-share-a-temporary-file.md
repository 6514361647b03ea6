# Overlapping faults of the harness shared a temporary file

- **ID:** harness-lead-1. **Promises:** none; it affected only tests. **Status:** fixed.
- **Found by:** a run of CI at a load average above 130.
- **Symptom:** `TestEveryBehaviorIsMasked` failed with `rename behavior.tmp: no such file or directory`.
- **Cause:** Two delayed faults switched one server's behavior at once, through the same temporary name.
- **Fix:** Each write has its own temporary name.
- **Test:** `TestConcurrentWritesOfTheBehaviorFileSucceed` in internal/harness/byzantine.
- **Cost:** None.
- **Failed attempts:** `atomicfile.Write` passes too, but its syncs would delay the faults.
