# A record stays unavailable after a failed `settle` in a group of seven

- **ID:** simulator-39. **Promises:** F5. **Status:** fixed.
- **Found by:** the simulator, in seed 154036112 at 1b110c4. It fails at 6ce0a5f and 26edd99 too.
- **Symptom:** At b=1 and n=7, which `init` refuses, two disks are lost, one server lies and one is silent. A read still fails 85 s after the faults end.
- **Cause:** Two runs of `settle` were wasted. Another command signed an epoch during the first, which then reported `no write quorum`. The second lacked the key, and asked for it only after a wait of 11 s,
  although the silent member made that refusal certain. The check ended before the run with the key.
- **Fix:** `settle` repeats its first pass under a newer map, and asks for the key without that wait.
- **Test:** `TestSettleOutlastsTheEpochOfAnotherCommand` and `TestSettleAsksForTheKeyAtOnceBesideASilentMember` in internal/harness/simulation. Both fail without the fix.
- **Cost:** A run that lacks a write quorum exchanges maps once more.
- **Failed attempts:** The earlier expected failure required `settle --delete` to end the record by its ID alone. The silent member may hold the last copy of a client's write, so T4 requires the refusal.
  What remains, an ID whose key nobody knows, is [KB22](undecided-id-without-a-key.md).
