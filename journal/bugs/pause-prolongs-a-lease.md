# A writer that stalled for a second and then died blocked its record for 10 s

- **ID:** edits-6. **Promises:** P7. **Status:** fixed.
- **Found by:** a model-run tester of edits.
- **Symptom:** After a pause of 1.2 s and a kill, another client's `Patch` waited for 9.97 s.
- **Cause:** The lease was ten times the duration of the latest step, whatever had delayed that.
- **Fix:** The lease is at most ten of the call's shortest round trips, or 250 ms, plus 1.5 s. A step that is really slow relies on [the timer](ticket-expires-during-change.md) instead.
- **Test:** `TestStallDoesNotProlongTheLeaseOfACrashedWriter` in internal/harness/simulation; mutation `pause-prolongs-the-lease`. Each reproduction on real processes passes, and so does its control.
- **Cost:** Renewals wait behind the copies of a large value. So after a slow write of over 11 KB, the 1.5 s become twice that write's duration, as far as its size explains it.
- **Failed attempts:** None.
