# A patient who gained a name was blocked

- **ID:** s2client-4. **Promises:** I15. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** The newborn Girl Byron became Ada Byron, with the former name still listed. Import reported an `identity` conflict.
- **Cause:** The fix of s1fhir-10 dropped a partial name once a better one existed, so the two descriptions had no name in common.
- **Fix:** A person keeps its partial names apart. They refute a contradiction with somebody who is known by them, and match nothing.
- **Test:** `TestPatientMayGainANameBesideAPartialOne`.
- **Cost:** A stored person has one more field, which release 0.6.0 ignores and drops.
