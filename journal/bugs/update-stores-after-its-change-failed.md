# `Update` discards the error of its function, and stores a later result

- **ID:** s1write-2. **Promise:** C4. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of the write protocol.
- **Symptom:** The function returned an error while another client wrote the record. `Update` called it again, stored "50 mg" and returned nil.
- **Cause:** A regression from the empty ballot that follows such an error. If that ballot was preempted, the next attempt evaluated the request again.
- **Fix:** The public `Update` sets `IsErrorFinal`. The call then repeats only the empty ballot, and also ends at a new generation. The gateway and the administrator's commands still evaluate again, because their functions depend only on the record.
- **Test:** `TestFinalErrorEndsTheCallAlthoughItsEmptyBallotFails` in internal/protocol/proposer.
- **Cost:** If the other write has replaced the value that the function saw, `Update` returns `ErrUnavailable`, with the function's error only as text. With 12 clients updating one record for 12 s, and an error in every second call, that happened to 1 of 512 failing calls in one run.
- **Failed attempts:** Rejected on paper: returning the function's error once the value has been replaced. The replacement may be an earlier failed write, and the caller may report success for that error, which was 0.6 core-3.
