# Other moves into a disputed chart left an allergy in no chart

- **ID:** import8-4. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The former chart lost the allergy after `--take-source`, after `--keep-stored`, with `--shared-patient-ids`, or if the map reassigned
  it.
- **Cause:** The target was known only in a run whose map gave the former chart to nobody.
- **Fix:** Every move by a map has a target, from the map or else from the export. `Statement.TargetCharts` keeps it while the move is withheld.
- **Test:** `TestDisputedMoveKeepsTheFormerChart` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_recorded_person.go.
- **Cost:** One more field in the ledger. The former list takes no change until the dispute ends. Confirming a new person in the former chart still
  removes the resources, because they would otherwise be that person's.
- **Failed attempts:** Always taking the target from the export also withheld the source's own moves (operator model, seed 822000102).
  In a chain of moves, the middle chart withheld without being disputed (seed 822000143), so incoming persons are compared with former Patients too.
