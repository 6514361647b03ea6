# Full pending lists starve steady edits

- **ID:** simulator-41. **Status:** open, with the simulator's limits only.
- **Found by:** `simulate --steady-writers`; see [the campaigns](../simulation-campaigns.md).
- **Symptom:** Of 100 edits at five a second and a round trip of 150 ms, about 11 succeed within 2 s each, instead of 96.
- **Cause:** With a limit of one version, a list is full until the previous writer's Commit arrives, which is after the next writer's Store. Every write then takes a further round trip as a write-back, and the load exceeds the record's capacity. With a larger limit, one Commit ends that: lists that start full at limits of 3 to 64 let 32 to 49 edits succeed.
- **Fix:** None.
- **Test:** `TestSteadyEditsFinishDespiteFullPendingLists` in internal/harness/simulation is an expected failure.
- **Failed attempts:** Repeating the refused Store at once let 21 edits succeed at a limit of one, and changed nothing at larger limits. Keeping the writer's turn after the refusal added nothing. Both were undone, because they send an overloaded server a second copy.
