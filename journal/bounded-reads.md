# Pages, follow-ups and the read's decision

## Problem

In 0.1.0 a Read reply carried the whole pending list. After a 3 s pause of three servers the lists of a hot record had hundreds of entries, the replies
filled 100 Mbit/s links, and 139,612 of 217,779 operations failed in the remaining 49 s. Without any fault, 58% of that record's reads took a second round.
The four conditions of the read were spread over four files, among request scheduling and buffer reuse.

## Design

`register/decision.go` now holds the conditions as functions of an `evidence` value, and changes nothing. Replies are pages of 12 versions, and
idle clients ask for follow-ups. docs/protocol.md has the rules. Where the implementation had a choice:

| Question | Options | Chosen, and why |
|---|---|---|
| How to keep pages | Merge each server's pages into one list; keep all; keep those not yet passed | The last. Merging needs the highest `committed` of all pages, which retracts exclusions. Keeping all makes each reply cost a scan of up to 5,000 pages. With 6,000 partial writes and two flooders a read holds at most 4 later pages of a member. |
| When to count votes | On arrival; when the bound passes a version | When the bound passes it. In a burst most listed versions never become fresh. A catch-up read counts on arrival, because it must not exclude a vouched version. |
| Catch-up from recovering sources | Page every source to its end; wait only until the hedge delay | Until the hedge delay, at most 128 pages. A flooding liar never ends. Within the fault model x+1 exclusions suffice without this rule. |
| A retry during paging | Ask for first pages again; skip it while the bound falls | Skip it. The retry would take each member's one outstanding Read. |
| Commits by readers | Every contended read; one in 16; none after a follow-up | None after a follow-up, unless the read wrote back. It needs no randomness, and a follow-up shows that writers are committing anyway. |

Two rules go beyond the design that we started from:

- **A server that has committed v or higher counts as holding v.** It would acknowledge a write-back of v without storing it, so this only saves that round.
  The mutation `any-claim-holds`, which accepts a committed version with the same counter, is caught at seed 2.
- **Each page states its value's size.** One silent server delayed 40 KiB reads by 500 ms, because a value above 32 KiB was requested from one member at a time, with a
  timeout fit for 4 MiB. Now b+1 members are asked for up to 128 KiB, and above that the timeout follows the (b+1)th highest stated size. An idle client's first
  round accepts no larger value at all, so a liar cannot make it hash 4 MiB.

## What failed

- The first scripted test of flooded pages used the harness's flooder, which lists the cursor itself. Two of them vouched for a partial write, and the read ended
  legitimately after two rounds. The test now floods below the cursor.
- The first test of truncation passed with the rule removed: no second server listed the hidden version, so the bound stayed above the page anyway.
- Random seeds almost never had 13 pending versions on a server. One seed in ten now has a burst of partial writes above a write whose Commit is delayed.
