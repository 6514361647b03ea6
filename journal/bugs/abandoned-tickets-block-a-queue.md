# Abandoned tickets blocked a record for as long as writers arrived

- **ID:** part of 0.6 listed-19. **Status:** fixed. **Found by:** the simulator's seed 803000920 with `--steady-writers`, at 5085f192.
- **Symptom:** For a minute no write of a record succeeded, and 137 of 154 reads were abandoned. The correct members declined every Query and Prepare. The Stores in the trace were only the waiting writers' deliveries.
- **Cause:** Five writers a second gave up after 2 s without a release, as a killed process does. The queue is in order of arrival, and a ticket outlasts its call by a lease, which was longer than the time between two calls.
  So once the queue was 2 s long, each ticket came first only after its own call had ended. Reads needed an empty ballot, whose Prepare has no ticket and is declined while any ticket waits.
- **Fix:** After three tickets have expired at the front, a Prepare without a ticket gets a free turn. That call has its whole timeout left, and its Commit finishes the waiting plain writes.
  Any Prepare with a ticket restores the order. The queue decides only when a Prepare runs, so no promise depends on it.
- **Test:** `TestSteadyWritesResumeBehindAbandonedTickets` in internal/harness/simulation, in which 0 of the last 50 writes succeed without the fix and all with it, and `TestWriterWithoutATicketBypassesAnAbandonedQueue` in internal/protocol/replica/queue.
  The seed ends after 21 simulated seconds. The stall has not been produced on real processes, whose calls send a release at their deadline unless the process or the packet is lost.
- **Cost:** After three crashed writers, new calls can overtake a waiting one until its ticket is first.
- **Failed attempt:** At first only a granted turn restored the order. The members' first tickets differ, so some restored it and others did not. No writer then had a write quorum for 7 s, and 10 of those 50 writes failed.
