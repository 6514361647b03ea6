# Full pending lists starve contending writers

- **ID:** simulator-41. **Status:** the livelock is fixed. A low throughput remains, with the simulator's limits only.
- **Found by:** `simulate --steady-writers`, and seed 400306876 at 34f112d2 without that option; see [the campaigns](../simulation-campaigns.md).
- **Symptom:** In the seed, five writers at a round trip of 150 ms finished no write in 60 s. In a script, about 11 of 100 edits at five a second succeeded within 2 s each, instead of 96.
- **Cause:** A member with a full list admits a Store only as a write-back. The writer sent that at its next retry, by which time the next writer's Prepare had preempted it. Only a successful write shortens the lists.
- **Fix:** A writer repeats the Store at once, and only once, if no write quorum remains without the members that have refused it. In 24 variants of the seed, which differ in the random draws after the faults, a run takes 9 to 12 simulated seconds instead of 11 to over 66.
- **Still open:** With a limit of one version, a list is full until the previous writer's Commit arrives, so every write takes a further round trip, and 21 of the script's edits succeed. With a larger limit, one Commit ends that.
- **Test:** `TestStoreThatNeedsFullMembersIsRepeatedAtOnceAsAWriteBack` in internal/protocol/register; mutation `full-members-wait-for-the-retry`. `TestSteadyEditsFinishDespiteFullPendingLists` in internal/harness/simulation is an expected failure.
- **Cost:** A server that refuses for another kind of overload can get its second copy earlier.
- **Failed attempts:** Keeping the writer's turn after the refusal changed nothing in those variants, and was undone.
