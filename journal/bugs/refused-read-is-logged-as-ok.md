# A read that a blocked audit disk refuses is logged as `ok`

- **ID:** gateway-lead-1 and clients4-17. **Promises:** H12. **Status:** fixed.
- **Found by:** reading, by a model; a model-run tester then reproduced it.
- **Symptom:** The caller got 503, and the log later said only that it had read the record.
- **Cause:** An append that times out cannot take back a line that is being written.
- **Fix:** A second entry names the first in `corrects`, once the disk resumes.
- **Test:** `TestLateEntryOfARefusedReadIsCorrected` in internal/gateway. The reproduction and its control pass.
- **Cost:** One more optional field. An entry precedes its response, so after a crash or a failed fsync it can still name a read that was never answered.
- **Failed attempts:** None.
