# A late first copy erases a patch despite its request ID

- **ID:** gateway6-1. **Promises:** F1, B3. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** A PUT with an ID reached a paused gateway. Its repetition got 204 on another, beside other PUTs, and a PATCH added an allergy. The first gateway resumed and erased it, in 5 of 5 records.
- **Cause:** A write that a concurrent one replaced was acknowledged without storing its ID, so its earlier copy looked new. Both the gateway and `UpdateOnceInTurn` had such a shortcut.
- **Fix:** Both are deleted. A write with an ID succeeds only once a log has that ID.
- **Test:** `TestEveryAcknowledgedWriteWithARequestIDIsStored` in internal/gateway; `TestLateCopyOfAnOvertakenRequestWritesNothing` and `TestCopiesInTurnTakeEffectOnceInRandomSchedules` in internal/protocol/conditional. The last also passed 50,000 seeds from 117000000. The reproduction and its control pass.
- **Cost:** The shortcuts hid two limits, which are open again: [the rate on one record](puts-with-request-ids-collapse.md), and [starvation by a blind writer](blind-writer-starves-put-with-request-id.md).
- **Failed attempts:** None.
