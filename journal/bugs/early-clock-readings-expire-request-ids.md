# A Prepare's early clock readings expire a record's request IDs

- **IDs:** s4core-1, s4core-2. **Promises:** C8, C9, and F1 under F3 and F4. **Status:** fixed. **Found by:** a model-run tester of the core.
- **Symptom:** A PUT with an `Idempotency-Key` stores 50 mg, and later writes end with 5 mg. Seconds after the first copy, its repetition gets 204 and stores 50 mg again. Nobody lies.
  The record has forgotten all but its last four IDs. Requests with one expected version stay safe.
- **Both begin alike:** Three servers answer another writer's Prepare, and that writer pauses. Afterwards the other servers answer first. The Prepare keeps the three early readings beside a base from after the pause.
- **s4core-1:** The pause lasts 5 s. The three servers restart in it, after over 15 minutes of uptime, and a writer stamps the table with their new runs.
  `measureElapsedTime` takes any other run for one that began after the stamp, and so takes the whole uptime of the earlier run for the stamp's age.
- **s4core-2:** The writer's host is suspended for over 15 minutes, so its monotonic clock and its timeout stand still. `newStamp` corrects the early uptimes only by `RoundDuration`, which that clock measures.
  The next writer finds that three members have run for 15 minutes since the stamp. A gateway's guard stops such a write after a suspend, but not after a pause of its virtual machine.
- **Liars:** By the code, each liar can replace one of the three servers in either case. That was not run.
- **Fix:** Another run's uptime measures a stamp only if that member's reply shows the table's version as committed. A new stamp has only [simultaneous readings](../request-ages.md#readings-from-different-times).
  A table that a call reads after its last Prepare gets no vote from another run.
- **Failed attempts:** A new model of suspended writers refuted two designs. The first admitted all readings if the ages had not grown (seed 21). The second admitted six early readings because their wall clocks agreed (seed 24).
- **Cost:** No round trip, and one unused bit of the stamp. If fewer than 2b+1 readings are simultaneous, the table has no stamp until the next write, and its requests do not age meanwhile.
- **Tests:** early_readings_test.go in internal/protocol/requesttable, whose model passed 40,000 seeds, and `TestMembersThatHaveNotCommittedTheBaseAreEarly`.
- **Open (short-suspensions):** Suspensions below the tolerance still add up. A lower tolerance would reject the readings of servers whose clocks differ normally. `TestShortSuspensionsInEveryPrepareShortenNoRetention` is an expected failure. Only that model has shown it.
