#!/usr/bin/env bash
# Prints the path to which each relative link of a Markdown file points. It prints nothing for other files.
#
# Usage: packaging/list-links.sh FILE...
set -eu
for page in "$@"; do
	if [[ $page == *.md ]]; then
		grep -oE '\]\([^)#:]+[)#]' "$page" | sed -E "s|^..(.*).$|$(dirname "$page")/\1|"
	fi
done
