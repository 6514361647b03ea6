# A cluster that release 0.6.0 had moved could not repeat its erasures

- **ID:** s2ops-12. **Status:** fixed, except under a slow clock without the log and the list's history.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** `erase repeat` failed, new values had no history, and the remedy deleted them.
- **Cause:** That release logged no tombstone in the new cluster, so no archive got the digest.
- **Fix:** `erase repeat` adopts such an erasure if every archived version of its keys is later than its end, and none is a copy from an earlier backup. The lowest version becomes its tombstone.
  Each must also be later than every archived version of the list of erasures in which that erasure is unfinished. Those two times are both the servers'.
- **Test:** `TestRepetitionAdoptsAnErasureThatPrecedesEveryValue` in test/e2e. `TestRepetitionAdoptsNoErasureOfASlowClock` has the slow clock, and the expected failure.
- **Open:** Without such a version, the comparison uses the administrator's and the servers' clocks. If `erasures.json` is lost and the former was slow, an archive that has missed the erasure can keep the values from the period of that difference.
  A moved cluster has no such version either, so a refusal would bring this bug back.
