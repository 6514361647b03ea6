# A chart admits a patient only after reading its lists

## Problem

The promise that no chart has two persons concerns the lists' contents. But each check of import predicted those contents from the ledger, the binding, the chart shard and the undo log, which are written and restored separately.
A swap also bound two persons to one chart on purpose, and was safe only if every later command kept the order of its passes. Each fix added a precondition for one sequence, and the next seeds found another.
After the guards for eleven such sequences, `TestNoInterleavingMixesTwoPersons` still mixed persons in 4 of 300 seeds.

## Rule

A chart admits a patient only if every member who may be another person is unbound, and has no entry in the chart's lists, as read from those lists.
`checkAdmission` in internal/admin/fhirimport/admission.go enforces that for both ways into a chart: a claim and the return by an undo.

- It fences the 69 lists before it relies on the absence of a former member's entries, because a killed or paused command may have sent a write that no read shows.
- It runs while the command plans. The conditional write of the chart shard rejects the patient if other sources have bound or released a member since.
- A confirmation may join another source's bound patient only if the chart has an entry of that source, which the operator can have seen.

With the rule, that model mixed no persons in 5,000 new seeds. It now also unbinds before half of its confirmations.

The rule replaces the check of a confirmation's rivals. The refusals after an interrupted change of bindings stay, because they also keep entries from being lost.

## Options

| Option | Result |
|---|---|
| One more precondition for each sequence | The sequences grow as kill points times next commands. |
| Only refuse a swap in one command | A restore also mixes persons in a swap of two steps. |
| A chart's ID never gets another person | It would cover clients' writes too, but needs a new ID after each wrong first import. |

## Cost

A swap or a chain of moves takes two commands, `unbind` and the confirmation, and so does its undo. A chart with a member who may be another person costs 69 fences and 69 reads for each admission. Other charts cost nothing. No format changes.
