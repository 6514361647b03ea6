# Unfinished changes

Every draft in the history has been reviewed, and is either in the tree or named by the entry that rejects it.
