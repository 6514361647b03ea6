# An outdated archive served an erased patient in the former chart

- **Status:** fixed. **Found by:** a lead of a model-run tester of erasure, then a test on real processes.
- **Symptom:** A patient had left chart 3, and was erased in chart 9 while an archive's volume was not mounted. After the volume's return, the administrator's `get --version` printed that patient's condition from chart 3.
  Clients and `revert`, which the lead had suspected, obey the chart's departures.
- **Cause:** Readers distrust an outdated archive only for the keys that the list of erasures names. It names no former chart.
- **Fix:** Once a patient is erased, a value that a departure withholds from clients is served to the administrator only by an archive that has applied every erasure.
- **Test:** `TestOutdatedArchiveServesNoErasedPatientInTheFormerChart` in test/e2e.
- **Cost:** Until `erase repeat`, such an archive also withholds the values of departed patients who are not erased.
