#!/usr/bin/env bash
# Converts the output of "git describe --tags" into a Debian version with the same order.
#
# Usage: packaging/version.sh DESCRIPTION
# A prerelease follows "~", which sorts before the release. The distance from the tag follows "+".
set -euo pipefail
sed -E -e 's/^v//' -e 's/-([0-9]+)-g([0-9a-f]+)$/+\1+g\2/' -e 's/^([0-9.]+)-/\1~/' -e 's/-/./g' <<<"$1"
