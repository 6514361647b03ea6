# A request for a part of the server passes for the whole

- **ID:** a lead of s4client. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** The last page of an export with `allowPartialManifests`, and the manifest of `Organization/5/$export`, counted as exports of the whole server.
- **Cause:** Only a link to a next page was refused, which the last page lacks. A segment that named no chart's type was taken for a part of the base URL.
- **Fix:** Import refuses that parameter unless it is `false`, and a path through one of `selectingTypes` unless `--base-url` includes it.
- **Test:** `TestRequestThatMaySelectAPartOfTheServerIsRefused`.
- **Cost:** An export of one page with that parameter is refused too, because nothing tells it from a last page.
