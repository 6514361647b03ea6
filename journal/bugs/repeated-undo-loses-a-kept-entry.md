# A repeated undo loses an entry that a resolution had kept

- **ID:** 0.6 import-undo-1. **Promises:** that an interrupted undo can be repeated. **Status:** fixed.
- **Found by:** `TestBindingHistories`, once its swaps began with `unbind`.
- **Symptom:** `--keep-stored` kept an entry that the source had removed, and `unbind` removed it. If the undo of that unbinding was killed between the ledger and the list, its repetition did not return the entry.
- **Cause:** The first attempt had put the row's earlier status back, which the repetition took for a client's deletion since that attempt.
- **Fix:** While the ledger has an intent, a status that equals the step's own shows no deletion.
- **Test:** The history "an entry that a resolution has kept leaves with its patient" with kills, in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.
