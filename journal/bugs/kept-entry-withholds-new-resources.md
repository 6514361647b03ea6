# A kept entry made import withhold other resources

- **ID:** none; the lead "stale-order" of a fuzzer of imports and FHIR edits. **Status:** fixed. **Found by:** a model-run developer.
- **Symptom:** A prescription that no client had edited got a `both-changed` conflict, and `--keep-stored` left it absent. A check for conflicts of unedited resources showed the first step within 20 runs: a new prescription got `unknown-history`.
- **Cause:** The operator had kept an edited entry after an unbinding or a removal, and the source exported it again. Import took an entry without a base for the trace of an import that its ledger lacks, and so suspected that a client had deleted each new resource of the list. If the source then removed such a resource, its absence counted as that client's deletion, and its return was `both-changed`.
- **Fix:** An entry that the ledger records as kept is no such trace.
- **Test:** `TestKeptEntryWithholdsNoOtherResource`.
- **Cost:** None.
- **Failed attempts:** A random search over imports, undos, unbindings and edits found nothing, because it made no resolutions.
