# A final slash hid a partial export

- **ID:** s1client-8. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** With `--complete`, a manifest of `Patient/1/$export/` or `Group/1/$export/` removed other patients' entries.
- **Cause:** Import cut the path's last segment without looking at it, and took whatever it could not parse for an export of all patients.
- **Fix:** Import normalizes the path, and accepts only an export operation of the server, of `Patient` or of one `Group`.
- **Cost:** A manifest with another path is refused. A source whose Group went unnoticed needs `--allow-gap` once.
- **Test:** `TestEverySpellingOfARequestsPathSelectsAlike`.
