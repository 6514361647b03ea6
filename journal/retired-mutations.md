# Retiring the mutations that only quote source text

## Problem

Release 0.4.0 had 848 mutations. No seed of the simulator catches 776 of them: each quoted a line of the product, and named the one test that fails without it.
CI only checked that every quotation still matched. So they cost an edit at most changes, and found nothing after the day on which they were written.
In a trial, ten renames broke twelve of them, and 203 of the 400 commits since 0.3.0 had touched them.

## Options

| Option | Cost | Result |
|---|---|---|
| Keep them | 4,000 lines that each redesign must rewrite | Rejected |
| Run all in CI | Up to 11 minutes on 32 cores, more than the rest of CI | Rejected |
| Delete them, and keep their tests | A rewritten test may stop detecting its flaw | Chosen. Whoever rewrites a rule breaks it once by hand. |

In a last run on 26edd99, the test of each of the 776 failed as expected. That commit has them, under `internal/harness/mutation`, and older journal entries cite them by those files.
The 72 that seeds catch stay, because they measure the simulator's strength and not that of one test.

Release 0.7.0 had gained 117 more of that kind, marked `NeedsSchedule`. They and the field are deleted for the same reason, and their tests stay. Commit e4e99052 has them.
