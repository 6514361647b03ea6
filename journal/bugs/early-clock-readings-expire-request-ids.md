# A Prepare's early clock readings expire a record's request IDs

- **IDs:** s4core-1, s4core-2. **Promises:** C8, C9, and F1 under F3 and F4. **Status:** s4core-1 is fixed, and s4core-2 was narrowed, and then fixed in 0.8.0 by [held serials](../request-chunks.md#expiry). **Found by:** a model-run tester of the core.
- **Symptom:** A PUT with an `Idempotency-Key` stores 50 mg, and later writes end with 5 mg. Seconds after the first copy, its repetition gets 204 and stores 50 mg again. Nobody lies.
  The record has forgotten all but its last four IDs. Requests with one expected version stay safe.
- **Both begin alike:** Three servers answer another writer's Prepare, and that writer pauses. Afterwards the other servers answer first. The Prepare keeps the three early readings beside a base from after the pause.
- **s4core-1:** The pause lasts 5 s. The three servers restart in it, after over 15 minutes of uptime, and a writer stamps the table with their new runs.
  `measureElapsedTime` takes any other run for one that began after the stamp, and so takes the whole uptime of the earlier run for the stamp's age.
- **s4core-2:** The writer's host is suspended for over 15 minutes, so its monotonic clock and its timeout stand still. `newStamp` corrects the early uptimes only by `RoundDuration`, which that clock measures.
  The next writer finds that three members have run for 15 minutes since the stamp. A gateway's guard stops such a write after a suspend, but not after a pause of its virtual machine.
- **Liars:** By the code, each liar can replace one of the three servers in either case. That was not run.
- **Fix:** Another run's uptime measures a stamp only if that member's reply shows the table's version as committed. A table that a call reads after its last Prepare gets no vote from another run.
  In a new stamp, each reading [grows by at least as much as the ages](../request-ages.md#readings-from-different-times).
- **Failed attempt:** The first fix omitted each reading that did not look simultaneous. It passed 40,000 seeds of the model with restarts, but [dropped stamps](writes-drop-the-stamp.md) in ordinary use, and was taken back.
- **Open:** A member that is not in the old stamp, or is in another run, has no reading to grow from. With b+1 such early members, liars included, the suspension still counts twice. Repeated suspensions can also give a stamp whose readings are from different times. Only the model has shown those cases.
- **Cost:** No round trip and no change of a format.
- **Tests:** early_readings_test.go in internal/protocol/requesttable, and `TestMembersThatHaveNotCommittedTheBaseAreEarly`. The model passes 10,000 seeds with one suspension. With repeated ones and restarts it is an expected failure.
- **s4raise-3:** A model-run tester of the fix showed the open part on real processes, in 4 of 10 trials with groups of 13. From n = 4b+4 on, b+1 members can be outside a stamp without any further fault. 451e203b had 5 of 10. In groups of ten it showed in 15 of 20 trials after writes by release 0.6.0.
