# Unfinished changes

These commits are in the history, but their changes are not in the tree. None has been reviewed.

| Commit | Content |
|---|---|
| 68918cd6 | Tickets for Prepares that overlap plain writes |
| e3ecd739 | Catch-up with invertible Bloom filters. After a 60 s reboot with 833,000 records, agents received 62 MB instead of 604 MB (one run each). |
