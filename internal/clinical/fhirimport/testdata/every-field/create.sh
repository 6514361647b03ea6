#!/usr/bin/env bash
# Makes the other files in this directory with the code of release 0.4.0. Each NAME.value is one of import's
# own records with every field set, and NAME.fields lists those fields.
#
# Usage: create.sh
set -euo pipefail
cd "$(dirname "$0")"
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive 26edd99 | tar -x -C "$directory"
cp create_test.go "$directory/internal/admin/bulk"
OUTPUT_DIRECTORY=$PWD go test -C "$directory" -count 1 -run '^TestCreateFixtures$' ./internal/admin/bulk

mv keyless-deletions.* last-export.json ../../../backup/testdata/every-field
