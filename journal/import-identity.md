# Why import does not stamp each statement with a person

[Bindings](import-bindings.md) have since replaced the design that this entry defends.

Four model-run testers in a row found holes in the withholding of disputed charts. The proposal was one rule: bind each source and chart to a person,
stamp each statement with its person, and withhold those whose stamp differs. It was judged from the code, and not built, because it removes too little.

| Mechanism | With stamps |
|---|---|
| `HasEndedDispute`, `DisputeRun` | Replaced by the stamp. But two Patients match on the name *or* the birth date, which is not transitive, so a stamp needs a lineage, as `DisputeRun` is. |
| `IncomingPersons`, `TargetCharts` | Stay. An incremental export often has no Patient, so its stamp must be inferred from the map and from other charts' rows. An omission or a Medication has no person at all. |
| `IsDisputed` | Stays. With an unordered Patient, the source's current person is unknown. |
| `ConfirmingRun` | Stays, for the repetition and the undo of a confirmation. |
| The comparison of entries | Stays. Clients write Patients too, and the ledgers of the three releases have no person to bind. |

The other half of the proposal was adopted: **neither a client's write, a restore nor `--keep-stored` changes who a chart's person is.**
`Row.Person` and `Row.OtherPatients` record the persons, and the list's entries can open a dispute but no longer end one.
`TestChartNeverTakesAnAllergyOfAnotherPerson` draws edits, stale blind writes, restores, kills and undone confirmations against that rule.

A kill before each write of a confirmation showed no fault (`TestKilledConfirmationCanBeRepeatedOrUndone`, `TestKilledConfirmationAdmitsNoThirdPerson`).
