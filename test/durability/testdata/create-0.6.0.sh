#!/usr/bin/env bash
# Creates release-0.6.0.zip with the binary of commit cde44df9. fixture.sh has the usage.
import_flags=()
. "$(dirname "$0")/archived-cluster.sh"
