# Lost files and lines were not noticed without a count

- **ID:** 0.6 listed-5. **Promises:** that a list which lacks a source's resources is marked. **Status:** fixed as far as the input has evidence.
- **Found by:** a model-run review of the manual's limits.
- **Symptom:** A file was missing from an export without a manifest, or a plain file without a `count` had lost whole lines. Import exited with 0, and the lists lacked those resources.
- **Cause:** NDJSON has no end marker. A source's first files needed no statement that they are complete, and counted for the types that had no file too.
- **Fix:** Every import without a manifest needs the operator's statement. Such an export covers only its own types, so the loss of all files of a type gives no empty answer, and refuses the first incremental export that has the type. See [the rules](../exported-types.md), which also have the cost.
- **Left:** One of several files of a type that is lost although the operator has passed `--complete` or `--since`, and whole lines that a plain file without a `count` has lost. Neither removes an entry, and the next complete export supplies the resources.
- **Proof that no program notices those:** Let source A have the resources R and x, and lose the line of x. Let source B have only R, and lose nothing. A manifest of version 2 of the Bulk Data guide describes a file only by its `type`, its `url` and the optional `count`.
  So without that count both give the same manifest, files and flags. A program that refuses or marks A's export therefore does so for B's, which is any correct export without counts, such as the guide's own example.
- **Test:** `TestFilesWithoutAManifestNeedAStatementOfTheirPeriod` and `TestLostFileOfAWholeTypeIsNoticed`. `TestKnownBugLostLineOfAnUncountedFileIsNotNoticed` shows the rest.
- **Failed attempts:** Import refused every export that counts or gzip do not verify, unless it had `--allow-gap`. An operator whose server writes no counts would pass the flag every night, which notices no lost line and also turns off the check for skipped exports.
