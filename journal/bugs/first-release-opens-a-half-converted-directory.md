# Release 0.1.0 opened a half-converted data directory and dropped its segments

- **ID:** KB44. **Promises:** U3. **Status:** fixed.
- **Found by:** a model-run review of the known limits.
- **Symptom:** A server was killed during its converting start, ran release 0.1.0 for a moment, and was upgraded again. It did not become active.
- **Cause:** The conversion renamed the segments while the manifest still had format 1. Release 0.1.0 took them for lost, and saved a manifest without
  them.
- **Fix:** Before the first rename, the conversion stores the same manifest with a format version that earlier releases refuse.
- **Test:** `TestInterruptedConversionLosesNothing` in test/durability, which now checks the manifest after an interruption at each file operation.
  On nine real servers, release 0.1.0 refused each directory, and all 300 records were read afterwards. With 5295b29, `status` still failed after 60 s.
- **Cost:** One more write of the manifest. A conversion that has begun cannot return to an earlier release.
- **Failed attempts:** The first fix also wrote that manifest into a new directory, which then never opened after an interrupted first start. A
  simulator seed found that; see `TestFirstStartCanBeInterruptedAtEveryFileOperation`.
