# Small faults of import beside edits, blocks and encodings

A model-run tester of the clients and connectors saw each of these once. Each test failed before its fix.

| Symptom | Cause | Fix and cost | Test |
|---|---|---|---|
| After an edit of an entry, the source's new security label `R` was dropped with exit code 0. | A change of only `meta` kept the edited entry. | A label that the entry lacks makes that change a `both-changed` conflict. So does any change of `meta` after a client has both edited the entry and dropped its labels. | `TestNewSecurityLabelOfAnEditedEntryIsAConflict` |
| A blocked chart kept a Medication's old strength, and its list had no mark. | A Medication opens no gap, and the list's own conflict opens only after the block. | Import visits the blocked list, and marks it while its copy differs from the Medication's own record. That reads the record for each Medication of the list. | `TestBlockedListThatMissesAMedicationsChangeIsIncomplete` |
| With `--exclude-status`, a `PSEUDED` version with an ended status removed its entry, against I18. | The exclusion was checked first. | An incomplete version is never excluded, so it is a conflict as without the flag. | `TestIncompleteVersionWithAnExcludedStatusRemovesNoEntry` |
| An unpaired surrogate in a UTF-16 export was stored as U+FFFD. | The decoder replaces malformed input. | The export is refused. | `TestMalformedUTF16IsRefused` |

One more lead is unchanged. A confirmed move puts the source's active order into the new chart, although a clinician has stopped it in the former one.
Import refuses that move and names the edited lists until the operator passes `--reviewed-chart`. It cannot know which person the edit was about, so it must not copy it.
