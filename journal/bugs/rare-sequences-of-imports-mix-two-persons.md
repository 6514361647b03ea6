# Rare sequences of imports mix two persons

- **ID:** import-mix-1. It is open.
- **Symptom:** In five of 50,000 seeds from 2300000 on, a chart of the binding models has the entries of two persons. The preceding 50,000 seeds had one other failure, which is fixed.
  The five also fail at 179fc6ae, before that fix. They have not been repeated on real processes.
- **Cause:** Unknown. These are the last steps of each seed:

  | Seed | Last steps |
  |---|---|
  | 2320979 | An undo, a whole restore, and a confirmation that is killed and repeated. The patient has no Patient resource. |
  | 2322412 | The undo of an unbinding is killed. Another source confirms its patient for that chart, and the undo is then repeated. |
  | 2326091 | A client empties a Patient list, and a source imports with swapped charts. The patient has no Patient resource. |
  | 2336908 | An import is killed, its conflicts are resolved, and a swap is confirmed. The patient has no Patient resource. |
  | 2342870 | A source's import is killed and repeated. Another source replays an export, and its undo is killed. |

- **Test:** `TestSeedsThatMixTwoPersons` is expected to fail.
