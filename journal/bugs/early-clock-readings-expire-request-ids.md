# A Prepare's early clock readings expire a record's request IDs

- **IDs:** s4core-1, s4core-2. **Promises:** C8, C9, and F1 under F3 and F4. **Status:** open. **Found by:** a model-run tester of the core.
- **Symptom:** A PUT with an `Idempotency-Key` stores 50 mg, and later writes end with 5 mg. Seconds after the first copy, its repetition gets 204 and stores 50 mg again. Nobody lies.
  The record has forgotten all but its last four IDs. Requests with one expected version stay safe.
- **Both begin alike:** Three servers answer another writer's Prepare, and that writer pauses. Afterwards the other servers answer first. The Prepare keeps the three early readings beside a base from after the pause.
- **s4core-1:** The pause lasts 5 s. The three servers restart in it, after over 15 minutes of uptime, and a writer stamps the table with their new runs.
  `measureElapsedTime` takes any other run for one that began after the stamp, and so takes the whole uptime of the earlier run for the stamp's age.
- **s4core-2:** The writer's host is suspended for over 15 minutes, so its monotonic clock and its timeout stand still. `newStamp` corrects the early uptimes only by `RoundDuration`, which that clock measures.
  The next writer finds that three members have run for 15 minutes since the stamp. A gateway's guard stops such a write after a suspend, but not after a pause of its virtual machine.
- **Liars:** By the code, each liar can replace one of the three servers in either case. That was not run.
- **Rules that would fix them:** A reading may measure a stamp only if it was taken after the writer had seen that stamp's version, or if it is of the same run.
  A reading may enter a stamp only with a bound on its age that needs no clock of the writer. The members' wall clocks show that a reading is early, and omitting one costs only retention.
- **Tests:** early_readings_test.go in internal/protocol/requesttable has an expected failure for each.
