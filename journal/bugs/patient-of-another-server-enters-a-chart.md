# Another server's patient entered a chart

- **ID:** s1client-18. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A source had relative references. A small export whose only reference was to another server's `Patient/42` changed chart 42.
- **Cause:** An export's only base URL was taken for its server's. The comparison with the source's stored base URL skipped an empty one, and every source with a map or shared IDs.
- **Fix:** Once a source has entries with references, a new base URL needs `--base-url`, or a manifest whose request begins with it. The ledger already shows those entries, so no format has changed.
- **Cost:** One refusal when a source first uses absolute references or deletions, or moves.
- **Test:** `TestNewBaseURLOfASourceNeedsEvidence`.
