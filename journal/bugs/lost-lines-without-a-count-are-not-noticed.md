# Lost files and lines were not noticed without a count

- **ID:** 0.6 listed-5. **Promises:** that a list which lacks a source's resources is marked. **Status:** fixed as far as the input has evidence.
- **Found by:** a model-run review of the manual's limits.
- **Symptom:** A file was missing from an export without a manifest, or a plain file without a `count` had lost whole lines. Import exited with 0, and the lists lacked those resources.
- **Cause:** NDJSON has no end marker. A source's first files needed no statement that they are complete, and counted for the types that had no file too.
- **Fix:** Every import without a manifest needs the operator's statement. Such an export covers only its own types, so the loss of all files of a type gives no empty answer, and refuses the first incremental export that has the type. See [the rules](../exported-types.md), which also have the cost.
  Import also ignored the `fileSize` that the guide's newest draft gives each file. It now refuses a plain file without a `count` that is smaller. A larger one proves nothing, because it may have been converted or decompressed.
- **Left:** One of several files of a type that is lost although the operator has passed `--complete` or `--since`, and whole lines that a plain file without a `count` or `fileSize` has lost.
  Import does notice a complete export's loss of a resource that it already has, and refuses the removal. So only new resources, and an increment's changes and deletions, can be lost unnoticed, until the next complete export.
- **Proof for lines:** Let source A have the resources R and x, which is new, and lose the line of x. Let source B have only R, and lose nothing. Only the optional `count` and `fileSize` of a manifest depend on a file's content.
  So without those both give the same ledger, manifest, files and flags. A program that refuses or marks A's export therefore does so for B's, which is any correct export without them, such as the example of the guide's version 2.
- **Proof for files:** Let A export R in the files 1 to n, and x in the file n+1, which is lost. Let B export only R, in the files 1 to n. Without a manifest the command has the same arguments and bytes for both, and B's is any correct export. The only evidence is the operator's statement, which import already requires.
- **Test:** `TestFilesWithoutAManifestNeedAStatementOfTheirPeriod`, `TestLostFileOfAWholeTypeIsNoticed` and `TestFileBelowItsSizeInTheManifestIsRefused`. `TestKnownBugLostLineOfAnUncountedFileIsNotNoticed` and `TestKnownBugLostFileWithoutAManifestIsNotNoticed` show the rest.
- **Failed attempts:** Import refused every export that counts or gzip do not verify, unless it had `--allow-gap`. An operator whose server writes no counts would pass the flag every night, which notices no lost line and also turns off the check for skipped exports.
  A rule that refuses a gap in the numbers of files' names was not built. The guide leaves the names to the server, so a gap is valid, and the loss of the last file leaves none.
