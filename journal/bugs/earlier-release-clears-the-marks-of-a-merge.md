# An import by release 0.6.0 cleared the marks of an open merge

- **ID:** old-import-clears-marks. **Promise:** I20. **Status:** fixed. **Found by:** a model-run tester of import, as a lead.
- **Symptom:** This release marked both charts of a merged patient. A host with release 0.6.0 then imported an increment of that source, and the survivor's allergy search had the total 0, although the conflict was still open.
- **Cause:** The marks are in a binding's `MarkedKeys`, and release 0.6.0 clears each of those that has no gap.
- **Fix:** A shard has format 5 while it tracks a mark without a gap. The layout is that of format 4, which the shard has again after the resolution. Release 0.6.0 reads every shard before it writes a list, and refuses that format.
- **Rejected:** Format 5 for every record would stop that release's hosts at the first import of any source. A new field for these marks would be dropped by it, and nothing would then clear them.
- **Cost:** Release 0.6.0 cannot import a source with an open merge, and its restore takes such a shard for a damaged one.
- **Test:** `TestBindingsWithTheMarksOfAMergeHaveAFormatThatEarlierReleasesRefuse`. On real processes, release 0.6.0 refused the increment, and imported it after the resolution.
