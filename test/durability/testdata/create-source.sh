#!/usr/bin/env bash
# Usage: create-source.sh COMMIT
# Creates source-COMMIT.tar.gz, from which the tests build that release's "maskstore" without the Git history.
set -euo pipefail
output_directory=$(cd "$(dirname "$0")" && pwd)
git -C "$output_directory/../../.." archive -o "$output_directory/source-$1.tar.gz" "$1" -- \
	go.mod go.sum ':(glob)*.go' cmd/maskstore internal ':!*_test.go' ':!internal/harness' ':!*/testdata/*'
