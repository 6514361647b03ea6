# A conditional create trusted a search that was incomplete

- **ID:** s3client-2, s3client-6. **Promises:** FH11, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A conflict withheld the end of an order. A new order with `If-None-Exist` got 200 with the old one, and was never stored. Beside an order with a `medicationReference`, a condition on `code` added a second one.
- **Cause:** One match was accepted before the mark was tested, and the search's warning about referenced drugs was ignored.
- **Fix:** On a marked list, a conditional create recognizes only its own copy. A condition that cannot compare a drug adds nothing.
- **Test:** The tests of conditional creates in internal/fhirapi/unproven_test.go.
- **Cost:** Those creates are refused, also if an identifier matches.
- **Failed attempts:** None.
