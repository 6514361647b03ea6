# Unfinished changes

These commits are in the history, but their changes are not in the tree. None has been reviewed.

| Commit | Content |
|---|---|
| 68918cd6 | Tickets for Prepares that overlap plain writes |
