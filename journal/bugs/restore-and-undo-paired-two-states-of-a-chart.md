# Restore and undo paired two states of a chart in further ways

- **ID:** erasure-model-2. **Status:** fixed.
- **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart`, in 6 of its first 2,100 seeds, and 9 of about 2,900 further ones.
- **Symptom:** An allergic patient had no allergies, or a chart had two persons.
- **Test:** That model always runs these seeds. `TestNoClockLetsOverwriteReturnADeletedPatientsList` has a slow and a fast clock.

| Seeds | Cause | Fix |
|---|---|---|
| 6100319, 6100605 | The backup had overlapped an unbind or a return, so its `Patient` hid that the surviving one had returned. | The `Patient` of a source that overlapped the export spares no list with a departure time. |
| 6100804 | The new patient came from another source than the one that had emptied the list. | Any source's new `Patient` counts for such a list. |
| 6101596 | `--overwrite` added the `Patient` of an overlapped backup without the marks of its unproven lists. | Every restore that adds a `Patient` sets them. |
| 6100508 | An undo removed the entries of a killed import, but not the `Patient` that a restore had returned. | While a source has restored lists, an undo visits the `Patient` of each chart that it changes. |
| 6101974, 6102775, 6107385 | After a source's deletion, or during an interrupted undo, `--overwrite` replaced a client's `Patient`, or put the former patient's list beside it. The binding still existed, or the backup lacked it. | A client's `Patient` beside a list with another departure time than the backup's copy counts as a patient's leaving. |
| 6102771, 6104764 | `--overwrite` stored an overlapped backup's vacated list beside a `Patient`. | It skips that list. |
| 6102575, 6104435, 6104640, 6104694 | An overlapped backup had a patient's list, but its removed `Patient`, which contradicted no surviving one. | Restore skips that chart. |
| 6104435 | The former source's import removed the mark of a skipped list, although the new person's entries were lost. | Such a list also gets the restore's own mark. |
| 6103049, 6104328 | The undo of a deletion returned a patient beside a client's other person. | The check of erasure-model-1 covers every returned entry. |

**Cost:** `--overwrite` reads the `Patient` for each list of a chart that it replaces. An undo reads it for each entry that it returns. Two of these checks at first compared the importing and the exporting host's clocks. They now take any departure or removed `Patient` of a source that has overlapped the export for one during the export, which refuses more. After a recovery with an overlapped backup, more empty lists of former patients need `restore --keep-stored`.
