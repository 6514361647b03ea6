# Concurrent runs of `settle` can lower a record's ETag

- **ID:** simulator-40. **Status:** fixed.
- **Found by:** the simulator, in seed 200007147 with `--ballots by-seed` at fd11d57.
- **Symptom:** Of two stable choices, the one with the higher ballot had the lower ETag. The protocol assumes that ETags never fall from one chosen version to the next.
- **Cause:** Two runs signed identical maps, so each took the suspension for its own, and both selected the same counter. The run with the earlier time got the later ballot.
  The command holds a lock in its state directory, so this takes two copies of the administrator's directory.
- **Fix:** After its Prepare, `settle` fails if b+1 members list a higher ETag than that of its choice. The next run has a new generation, and so a higher counter. Liars cannot block it.
- **Test:** `TestConcurrentSettlementsKeepTheOrderOfETags` in internal/harness/simulation; mutation `settle-lowers-the-etag`.
- **Cost:** None.
- **Option that was not built:** A random number in the suspension would give it one owner. But two directories would then fork the map, which can stop the whole service.
