# A client of the earlier release expires the request IDs that slow servers have dated

- **ID:** s2write-1. **Promises:** C8, C9, F4, UP1. **Status:** open. New since cde44df9.
- **Found by:** a model-run tester of the stamps by which request IDs age.
- **Symptom:** The servers' clocks are 16 minutes slow, and both gateways' are right. An upgraded gateway stores a PUT with an ID, and one of cde44df9 applies five patches.
  A repetition of the PUT, 1 s after its first copy, erases them. No clock steps. A smaller lag shortens the 15 minutes by that much.
- **Cause:** `addEntries` dates an entry by the members' voted time. A client of cde44df9 ignores the stamp, and `EvictEntries` compares that date with its own clock. s2disk-3 fixed only the other direction.
- **Proposed rule:** Keep a table's times on the later of the members' and the writer's clock, so that a reader with a right clock never sees an age that is too high. The stamp can carry the difference.
- **Test:** `TestEarlierReleaseKeepsARequestThatSlowMembersHaveDated` in internal/protocol/requesttable is an expected failure.
