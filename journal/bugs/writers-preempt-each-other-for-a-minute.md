# Writers of one record preempt each other for a minute

- **ID:** simulator-42. **Status:** open. **Found by:** seeds 610234984, and 610215971 with `--patches`, at 0456144b.
- **Symptom:** With exactly q correct members reachable, two to four writes of one record do not finish within 60 s. No answer is wrong, and reads succeed.
- **Cause:** Not diagnosed. In the first seed, each writer's Prepare is declined because another's has raised the promise meanwhile. The writers hold tickets, which should have made them take turns.
- **Test:** `TestSeedsOfOpenBugs`
