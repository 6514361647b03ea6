#!/usr/bin/env bash
# Creates release-0.7.0.zip with the binary of commit e4e99052. fixture.sh has the usage.
import_flags=(--complete)
. "$(dirname "$0")/archived-cluster.sh"
