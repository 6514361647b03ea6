#!/usr/bin/env bash
# Creates the archive that upgrade_test.go opens: a killed cluster of six servers, made by one release's own binary.
# Usage: create-fixture.sh MASKSTORE_BINARY OUTPUT.zip [BASE_PORT]
# The commands are those of 0.1.0. The keys and secrets in the archive protect nothing.
set -euo pipefail
maskstore=$(realpath "$1") output=$(realpath "$2") base_port=${3:-27480}
cd "$(mktemp -d)"
export MASKSTORE_CONFIG=cluster/admin.toml
mkdir expected

start_cluster() {
  "$maskstore" dev --dir cluster --faults 1 --group-size 6 --base-port "$base_port" >dev.log &
  dev_pid=$!
  until grep -q ^ready dev.log; do kill -0 "$dev_pid"; sleep 0.2; done
}
stop_cluster() { kill "$dev_pid"; wait "$dev_pid"; }
trap 'kill "$dev_pid" 2>/dev/null || true; wait; rm -r "$PWD"' EXIT

# put_record KEY BYTE_COUNT stores random bytes, and keeps them in expected/KEY.
put_record() {
  head -c "$2" /dev/urandom >"expected/$1"
  "$maskstore" put --timeout 5s "$1" <"expected/$1"
}

# Until the first write, the data directories are those of the servers' bundles.
start_cluster
for number in 1 2 3 4 5 6; do
  mkdir -p "bundles/s$number"
  cp -r "cluster/servers/s$number/data" "bundles/s$number"
done

# These records move to the second segment when the first is compacted.
for index in $(seq 8); do put_record "compacted-$index" $((index * 100)); done
put_record empty 0
for _ in 1 2 3; do put_record deleted $((3 << 20)); done
"$maskstore" delete deleted
rm expected/deleted
while compgen -G 'cluster/servers/*/data/0000000001.segment' >/dev/null; do sleep 1; done

cat >import.ndjson <<'END'
{"resourceType":"AllergyIntolerance","id":"a1","patient":{"reference":"Patient/p1"},"code":{"text":"latex"}}
{"resourceType":"AllergyIntolerance","id":"a2","patient":{"reference":"Patient/p2"},"code":{"text":"peanut"}}
END
"$maskstore" import import.ndjson

"$maskstore" key add
"$maskstore" key activate "$(sed -n "s/^id = '\(.*\)'/\1/p" cluster/secrets.toml | tail -n 1)"
for index in $(seq 8); do put_record "second-key-$index" $((index * 100)); done
put_record compacted-1 50
printf 'through the gateway' >expected/gateway
curl --fail --silent -X PUT -H "Authorization: Bearer $(cat cluster/gateway.token)" --data-binary @expected/gateway \
  "http://127.0.0.1:$base_port/v1/records/gateway"
"$maskstore" export records.backup

for id in ward revoked; do "$maskstore" bundle client --id "$id" --site site-1 --dir "bundles/$id"; done
"$maskstore" cert revoke revoked

# s1 is refilled into a first segment. s2 finds garbage after its log and seals the segment, which gets an index file at the next start.
stop_cluster
rm -r cluster/servers/s1/data
perl -0777 -pi -e 's/\xa5\0*\z/\xa5not a batch header/' cluster/servers/s2/data/0000000002.segment
start_cluster
stop_cluster
start_cluster
put_record after-restart 3000

# Two servers answer a Query but cannot write, so the next write stays pending on the other four.
kill -KILL "$(cat cluster/repair/repair-1/pid)"
sleep 1
for number in 5 6; do prlimit --fsize=0 --pid "$(cat "cluster/servers/s$number/pid")"; done
if put_record pending 500; then exit 1; fi
for number in 1 2 3 4 5 6; do kill -KILL "$(cat "cluster/servers/s$number/pid")"; done
stop_cluster

rm cluster/gateway.log cluster/*/*/*.log
python3 -m zipfile --create "$output" cluster bundles expected records.backup
