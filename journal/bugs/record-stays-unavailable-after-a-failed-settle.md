# A record stays unavailable after a failed `settle` in a group of seven

- **ID:** simulator-39. **Promises:** F5. **Status:** open.
- **Found by:** the simulator, in seed 154036112 at 1b110c4. It fails at 6ce0a5f too.
- **Symptom:** At b=1 and n=7, which `init` refuses, two disks are lost, one server lies and one is silent. A read still fails 85 s after the faults end.
- **Cause:** Partly diagnosed. The record's `settle` had failed without a write quorum, and the later runs ended at another ID whose key no copy proves, as in KB22.
- **Fix:** None.
- **Test:** `TestSettleByIDEndsAForgeryBesideASilentMember` in internal/harness/simulation is expected to fail. It scripts the state in which the seed ends: only the liar lists a version, and the silent member may hold a write. The seed reproduces at 26edd99.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
