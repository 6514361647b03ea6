# A few undecided records and one silent member kept a partition out of service for 22 s

- **ID:** KB18. **Promises:** F5, T1. **Status:** fixed.
- **Found by:** the simulator, as seed 73354086 with `--patches --transport messages` at 5295b29.
- **Symptom:** The seed made no progress within 60 s. It was no deadlock, but a sum of waits.
- **Cause:** After a power loss at n=5, six registers were undecidable without the silent member. The agent read them one at a time, for 1.5 s each, and waited 3 s for that member in several of its pages. So it reported them only after 22 s, and missed the administrator's first look at 20 s. `settle` ran from 40 to 58 s, and asked for a key. The run ended 0.2 s before the second `settle`.
- **Fix:** That of admin-7, which is the same fault on real processes: the agent recognizes undecidable records in the listings, and activates the partition without reading them.
- **Test:** `TestUndecidedRecordsAreReportedSoonDespiteASilentMember` in internal/harness/simulation scripts that schedule, and fails at 5295b29.
- **Cost:** None known. A page without a vouched record still waits up to 3 s for a silent member.
- **Failed attempts:** None.
