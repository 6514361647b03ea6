#!/usr/bin/env bash
# Creates release-0.2.0.zip with the binary of commit 10a8415. fixture.sh has the usage.
. "$(dirname "$0")/fixture.sh"
put_flags=(--allow-empty)
mkdir versions proposals

# save_version KEY keeps the text of the record's version in versions/KEY.
save_version() { "$maskstore" get --version-file "versions/$1" "$1" >/dev/null; }

# edit_record KEY COUNT makes COUNT conditional writes.
edit_record() {
  for _ in $(seq "$2"); do
    save_version "$1"
    put_record "$1" 100 --if-version "$(cat "versions/$1")"
  done
  save_version "$1"
}

# interrupt_write KEY SPARE_BYTES starts a conditional write of proposals/KEY while each server's log can grow by only
# SPARE_BYTES. The promise is small, and the accepted register and then the record each take a copy of the value.
interrupt_write() {
  put_record "$1" 100 --if-absent
  edit_record "$1" 1
  head -c 8000 /dev/urandom >"proposals/$1"
  sleep 1
  for server in cluster/servers/*; do
    segments=("$server"/data/*.segment)
    log_bytes=$(perl -0777 -ne 's/\0+\z//; print length' "${segments[-1]}")
    prlimit --fsize=$((log_bytes + $2)) --pid "$(cat "$server/pid")"
  done
  exit_code=0
  "$maskstore" put --timeout 2s --if-version "$(cat "versions/$1")" "$1" "proposals/$1" || exit_code=$?
  [[ $exit_code == 5 ]]
  kill_cluster
  start_cluster
}

# The bundles precede the key's activation, so the ward's state directory gets a newer map than its bundle has.
start_cluster
create_bundles
write_records --source north
cp cluster/secrets.toml bundles/ward/secrets.toml

put_record blind 100
save_version blind
put_record edited-after-put 100
edit_record edited-after-put 3
put_record edited-after-absence 100 --if-absent
edit_record edited-after-absence 2
# Its five chains use all four pairs of auxiliary registers, and one of them twice.
for _ in 1 2 3 4 5; do
  put_record five-chains 100
  edit_record five-chains 1
done
put_record deleted-conditionally 100 --if-absent
save_version deleted-conditionally
"$maskstore" delete --if-version "$(cat versions/deleted-conditionally)" deleted-conditionally
rm expected/deleted-conditionally versions/deleted-conditionally
if declare -F write_further_records >/dev/null; then write_further_records; fi # from a later release's script
interrupt_write promised 4000
interrupt_write proposed 12000
"$maskstore" export records.backup

# These reads fill the ward's state directory.
for _ in 1 2 3 4 5 6 7 8; do "$maskstore" get --config bundles/ward/client.toml gateway >/dev/null; done
write_archive versions proposals
