# A warning about omitted resources let a complete export remove them

- **ID:** the first item under "Seen once" of 0.6 reports. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of public bug reports.
- **Symptom:** The `error` file of a complete export had a `warning` with the code `processing`. Import removed the omitted allergy, and exited with 0.
- **Cause:** Import refused a warning only for five codes. Version 4.0.0 of the Bulk Data guide lets a server report omitted data as a warning (FHIR-59139).
- **Fix:** A warning also makes the export partial if its code names a failure of processing, of the server or of authorization.
- **Test:** `TestWarningAboutAFailureMakesAnExportPartial` in internal/admin/fhirimport.
- **Cost:** An export with a harmless warning of such a code is refused. The operator can then import the other files.
- **Rejected:** Refusing every warning would refuse each export of a server that reports an ignored parameter with `not-supported`.
