# Writers of one record preempt each other for a minute

- **ID:** simulator-42. **Status:** fixed. **Found by:** seeds 610234984, and 610215971 with `--patches`, at 0456144b.
- **Symptom:** With exactly q correct members reachable, two to four writes of one record do not finish within 60 s. No answer is wrong, and reads succeed.
- **Cause:** Other writers' partial turns leave the members in different rounds, so the writer that has the turn must ask again with a common minimum. Before that it waited for the silent members, and that wait doubles with each failed attempt.
  In the second seed it lasted 600 ms, by which time the turn had passed to another writer.
- **Fix:** The wait before the alignment does not grow. The wait before an attempt fails still does.
- **Test:** `TestLateAttemptAlignsThePromisesWithoutALongerWait` in internal/protocol/register. With only this change, both seeds pass, and so does 610420042 with `--small-tables`. Seed 610283322 still stalls.
  The clock readings in a Prepare's replies give all four seeds other runs, so they are no tests any more.
- **Cost:** A late attempt may align its promises although a slow member's reply would have sufficed, which takes one more round.
- **Failed attempts:** None.
