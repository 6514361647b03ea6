# A server that posed as an old disk left a record undecided

- **ID:** 0.6 core-11. **Promises:** F5, F6. **Status:** fixed for a server that becomes silent; open for one that keeps answering polls.
- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** After a restart of all servers, one faulty server showed an old disk and became silent, another was silent, and a correct one had an old disk. A record with an interrupted write stayed undecided.
- **Cause:** The agent kept its verdict on the silent server, so it marked the correct one as the second old disk. That left five exclusions, where six are needed.
- **Fix:** An old disk is marked only once another site's old disk has answered a later poll. One that has not answered for 5 s is no source, and no longer counts against another.
- **Test:** `TestOldDiskOfASilentServerLeavesAnotherOneASource`.
- **Cost:** A mark comes one poll later, and the remaining old disk waits up to 5 s before it is a source.
- **What remains:** A faulty server that keeps reporting an old disk, and answers nothing else, still gets the correct one marked. `settle` then decides the record, and no answer is wrong.
  Any order of marks fails, because the liar chooses when it appears.
  Two designs were worked out on paper, and each breaks a promise. Keeping both disks, and counting one in each decision, breaks A17, by which the second becomes incomplete.
  Letting x sources suffice beside a marked disk is as safe as today, because the further source only masks an old disk that nobody has found. But it breaks A2, and every agent would need a durable record of why a member is incomplete.
  Counting an old disk only while it also answers listings would pass the test below, and the liar would then answer them with the interrupted write.
  `TestOldDiskOfAServerThatAnswersOnlyPollsLeavesAnotherOneASource` is the expected failure.
