# Import fails closed, and can be undone

This builds on import-merge.md, and replaces its section on the order of exports.

## Problem

An independent review got wrong charts with exit code 0 from the merging import: a partial or incremental export with `--complete`
removed allergies; a restore that undid this was reverted by the next import; a stopped order stayed active after a wrong timestamp,
a late download, or a conflict that was reported once; a patient merge or a corrected map split a chart; a blind write erased an allergy.

They have one cause. Import decided every case, and forgot each decision that it had not carried out.

## The rules

1. **Refuse what the files show to be partial or ambiguous**, before any write.
2. **The ledger holds the source's state, and every difference from it is an open conflict.** A row has the digest of the source's version, and the
   digest that was last merged into the list. While they differ, each import of the source reports a conflict. Only an export that
   states the resource, or an operator, changes the list.
3. **An export replaces a known state only if a date says that it is newer and nothing says that it is older.** It is skipped only if the
   source's dates and import's own observation both say that it is older. Everything else is a conflict.
4. **A write that may not have seen an entry does not count as its edit.**
5. **A run that did not finish is an open conflict of its source.**
6. **A run logs each row before it changes it. Undo restores the rows that no later run has stated**, and merges like an import.
