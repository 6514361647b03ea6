# After the upgrade, a returning agent makes intact disks incomplete

- **ID:** s1disk-2. **Status:** open, and new since cde44df9. **Found by:** a model-run tester of the fixes of old disks and of the archive.
- **Symptom:** An agent misses six disk replacements under cde44df9, and first starts again after the upgrade and a power loss. Five intact disks become incomplete.
- **Cause:** Every old file loads with directory number 0, so different directories look like a fork.
- **Fix:** None attempted. The number could be the count of the replaced directories that the old file lists.
- **Test:** `TestReleasedFileWithAReplacedDirectoryOutranksAnOlderFile`, an expected failure
