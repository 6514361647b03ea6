# shellcheck shell=bash
# What create-RELEASE.sh share. Each makes an archive that the tests open: a killed cluster of six servers, written
# only by that release's own binary. The keys and secrets in the archives protect nothing.
# Usage: create-RELEASE.sh MASKSTORE_BINARY OUTPUT.zip [BASE_PORT]
set -euo pipefail
maskstore=$(realpath "$1") output=$(realpath "$2") base_port=${3:-27480}
cd "$(mktemp -d)"
export MASKSTORE_CONFIG=cluster/admin.toml
put_flags=() gateway_flags=()
mkdir expected

start_cluster() {
  "$maskstore" dev --dir cluster --faults 1 --group-size 6 --base-port "$base_port" >dev.log &
  dev_pid=$!
  until grep -q ^ready dev.log; do kill -0 "$dev_pid"; sleep 0.2; done
}
stop_cluster() { kill "$dev_pid"; wait "$dev_pid"; }
trap 'kill "$dev_pid" 2>/dev/null || true; wait; rm -r "$PWD"' EXIT

# put_record KEY BYTE_COUNT [FLAG...] stores random bytes, and keeps them in expected/KEY.
put_record() {
  head -c "$2" /dev/urandom >"expected/$1"
  "$maskstore" put --timeout 5s "${put_flags[@]}" "${@:3}" "$1" <"expected/$1"
}

# write_records leaves compacted, deleted and imported records, two value keys and a write through the gateway.
# Its arguments are the flags of the import.
write_records() {
  # These records move to the second segment when the first is compacted.
  for index in $(seq 8); do put_record "compacted-$index" $((index * 100)); done
  put_record empty 0
  for _ in 1 2 3; do put_record deleted $((3 << 20)); done
  "$maskstore" delete deleted
  rm expected/deleted
  while compgen -G 'cluster/servers/*/data/*0000000001.segment' >/dev/null; do sleep 1; done

  cat >import.ndjson <<'END'
{"resourceType":"AllergyIntolerance","id":"a1","patient":{"reference":"Patient/p1"},"code":{"text":"latex"}}
{"resourceType":"AllergyIntolerance","id":"a2","patient":{"reference":"Patient/p2"},"code":{"text":"peanut"}}
END
  "$maskstore" import "$@" import.ndjson

  "$maskstore" key add
  "$maskstore" key activate "$(sed -n "s/^id = '\(.*\)'/\1/p" cluster/secrets.toml | tail -n 1)"
  for index in $(seq 8); do put_record "second-key-$index" $((index * 100)); done
  put_record compacted-1 50
  printf 'through the gateway' >expected/gateway
  curl --fail --silent -X PUT -H "Authorization: Bearer $(cat cluster/gateway.token)" --data-binary @expected/gateway \
    "${gateway_flags[@]}" "http://127.0.0.1:$base_port/v1/records/gateway"
}

create_bundles() {
  for id in ward revoked; do "$maskstore" bundle client --id "$id" --site site-1 --dir "bundles/$id"; done
  "$maskstore" cert revoke revoked
}

kill_cluster() {
  for number in 1 2 3 4 5 6; do kill -KILL "$(cat "cluster/servers/s$number/pid")"; done
  stop_cluster
}

# write_archive [PATH...] kills the cluster during a write, and archives it with the further paths.
write_archive() {
  put_record after-restart 3000

  # Two servers answer a Query but cannot write, so the next write stays pending on the other four.
  kill -KILL "$(cat cluster/repair/repair-1/pid)"
  sleep 1
  for number in 5 6; do prlimit --fsize=0 --pid "$(cat "cluster/servers/s$number/pid")"; done
  if put_record pending 500; then exit 1; fi
  kill_cluster

  rm cluster/gateway.log cluster/*/*/*.log
  python3 -m zipfile --create "$output" cluster bundles expected records.backup "$@"
}
