# `recover` between two attempts made an erasure miss the former chart

- **ID:** s1erase-9. **Status:** fixed.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** The repeated `erase --patient` exited with 0, and the administrator still read the patient in the former chart's history.
- **Cause:** A repetition deleted the bindings of unfinished erasures too, without looking up their departures.
- **Fix:** It first logs the former lists if an unfinished erasure has a binding.
- **Test:** `TestRepetitionOfAnUnfinishedErasureFindsTheFormerChart` in internal/admin/fhirimport.
- **Cost:** `recover` or `restore` then scans the cluster once more.
