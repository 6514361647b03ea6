# A second filter of a type fails its empty lists

- **ID:** s4client-13. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export had the filters `status=active` and `status=on-hold`, whose union omits no active order. Every search without a match got 409. With the one filter `status=active,on-hold`, it got 200.
- **Cause:** `HashScope` drops only the filters that keep the current resources, and treats the others as restrictions. But several filters of one type are alternatives.
- **Fix:** `HashScope` ignores all filters of a type if one of them keeps the active resources.
- **Tests:** `TestSecondFilterOfATypeOnlyWidensItsProof` and `TestFilterOnActiveProvesOnlySearchesForThatStatus`.
- **Cost:** None.
