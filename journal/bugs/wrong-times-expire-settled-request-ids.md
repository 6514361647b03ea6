# A forged time or a fast administrator expired request IDs in `settle`

- **ID:** settle-wrong-times. **Promises:** C8, C10, T3. **Status:** fixed. It was shown only in a unit test.
- **Found by:** a model-run tester of old disks and request IDs, by reading, and the third case by the model-run developer.
- **Symptom:** After `settle`, a recent request could apply again in three cases.
- **Causes:** Without a stable entry, the administrator's clock decided what had expired. A forged time 68 years ahead wrapped into the past, and dated all evicted IDs. A forged candidate's copy of an entry could supply its time.
- **Fix:** The earliest of the candidates' last entries replaces a faster clock. A time counts as at most 17 years ahead, and an ID keeps the latest of its times.
- **Test:** `TestSettledTableRetainsRequestsBesideWrongTimes` in internal/admin/recovery.
- **Cost:** Some expired IDs stay for 15 more minutes.
