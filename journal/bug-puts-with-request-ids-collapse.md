# PUTs with request IDs collapse a hot record

- **ID:** gateway5-1. **Promises:** F5, C7. **Status:** partly fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** At a round trip of 20 ms, 273 of 400 PUTs of one record failed at ten a second. At 70 a second, reads of other records failed too.
- **Cause:** Such a PUT [runs as a conditional write](bug-repeated-blind-write-erases-patch.md), and each took a turn of its own while it held one of the gateway's operations.
- **Fix:** A gateway runs one such write of a record at a time. Once that is stored, those that were waiting when it began succeed: they took effect just before it. Writes through different gateways still take a turn each, about four a second at that round trip, which is the limit of KB24.
- **Test:** `TestWaitingBlindWritesShareOneWrite` and `TestRepetitionReplacesNoWaitingWrite` in internal/gateway. `TestBurstOfUpdatesMeetsTheDefaultDeadline`, an expected failure, shows the remaining limit of the queue. The reproduction and its control pass.
- **Cost:** A write that was replaced at once leaves no ID. Its repetition after a lost response is its only visible effect, but a copy that runs after its 204 writes too.
- **Failed attempts:** None.
