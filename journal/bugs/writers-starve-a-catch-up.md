# Writers without a quorum starve the catch-up that would give them one

- **ID:** ballots-lead-1. **Promises:** F5. **Status:** fixed.
- **Found by:** one failure of `TestServersRecoverUnderLoad` on overloaded cores. The simulator's seed 301016443 at fd11d57 stalls in a similar state.
- **Symptom:** After a power loss, with b members still down, a record with an interrupted write stayed undecided for as long as clients tried to write it.
- **Cause:** The holders of that write cover every source, so they become active at once. Each other member needs a read, and that read needs an empty ballot of all q running members.
  Clients could not get a quorum, but each Query and each retry raised the promises of the active members. The agent has no ticket, so their turns also made the queues decline it.
- **Fix:** If a catch-up's read has pages from q members, of which fewer than q are active, its Prepare bypasses the queue and reserves the record. A server then refuses clients' Queries and Prepares until its next commit of the record, or for 3 s.
- **Test:** `TestWritersWithoutAQuorumDoNotStarveACatchUp` and four more in internal/harness/simulation/reservation_test.go; mutations `catch-up-reserves-nothing` and `minority-reserves-a-record`.
- **Cost:** An agent that crashes after its Prepare delays that record's writers by up to 3 s. No wire field or stored state is new.
- **Options that were not built:** A client's retry could leave out the members that have promised, but each new call would still preempt the agent.
  The agent could activate no holder before the write is stable, but the members that never restarted are active anyway.
- **Wrong guesses:** Missing floors and undelivered commits. Without concurrent writers, 60 such records on real processes were decided within 5 s in each of four runs.

Simulated seconds from the power loss until every running member answers, in a group of ten with two agents. Each request is delayed by up to 30 ms. Each cell has the range of six seeds, which end after 60 s.

| Clients | All members, before | After | Two members down, before | After |
|---|---|---|---|---|
| None, or ten reads a second | 2 | 2 | 3 | 3 |
| 20 plain writes | 2 to 5 | 2 | 4 to 59 | 3 |
| Ten plain writes a second | 5 to 26 | 2 | 25 to over 60 | 3 |
| 20 edits | 2 to 5 | 2 | 4 to over 60 | 3 to 4 |
| Ten edits a second | 2 to 7 | 2 | 4 to over 60 | 3 to 4 |

The same test once counted 999 of 1,000 records on a refilled server. That recurred on one overloaded core, where the server listed exactly one record as undecided:
its read had taken over 1.5 s, so the partition was activated without it. The server does not answer for such a record. The test now waits for it, and still fails at once if a record is missing and not undecided.
