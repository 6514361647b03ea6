# A client of the earlier release expires the request IDs that slow servers have dated

- **ID:** s2write-1. **Promises:** C8, C9, F4, UP1. **Status:** fixed. It was new since cde44df9.
- **Found by:** a model-run tester of the stamps by which request IDs age.
- **Symptom:** The servers' clocks are 16 minutes slow, and both gateways' are right. An upgraded gateway stores a PUT with an ID, and one of cde44df9 applies five patches.
  A repetition of the PUT, 1 s after its first copy, erases them. No clock steps. A smaller lag shortens the 15 minutes by that much.
- **Cause:** `addEntries` dates an entry by the members' voted time. A client of cde44df9 ignores the stamp, and `EvictEntries` compares that date with its own clock. s2disk-3 fixed only the other direction.
- **Fix:** The stamp has an offset: how far a writer's clock has been ahead of the members'. `Encode` adds it to the times, and `Decode` subtracts it. A later writer never lowers an encoded time.
- **Test:** `TestEarlierReleaseKeepsARequestThatSlowMembersHaveDated` and `TestOffsetOfTheEncodedTimesChangesNoAgeOrGroup` in internal/protocol/requesttable
- **Cost:** 8 bytes in a stamp. After a write by a fast clock, a client of cde44df9 keeps the upgraded clients' requests for that much longer.
- **Rejected on paper:** Letting `AlignTimes` undo the offset needs no field. But it is exact only to a second, and each error begins a new group of evicted requests.
