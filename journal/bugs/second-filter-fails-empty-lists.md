# A second filter of a type fails its empty lists

- **ID:** s4client-13. **Promise:** FH4. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export had the filters `status=active` and `status=on-hold`, whose union omits no active order. Every search without a match got 409. With the one filter `status=active,on-hold`, it got 200.
- **Cause:** `HashScope` drops only the filters that keep the current resources, and treats the others as restrictions. But several filters of one type are alternatives.
- **Rule that would fix it:** If one filter of a type proves an empty list, ignore its other filters.
- **Test:** `TestSecondFilterOfATypeOnlyWidensItsProof`, which is expected to fail.
