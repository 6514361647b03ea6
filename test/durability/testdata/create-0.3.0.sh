#!/usr/bin/env bash
# Creates release-0.3.0.zip with the binary of commit 5295b29. fixture.sh has the usage.

write_further_records() {
  printf '["latex"]' | "$maskstore" put --if-absent patched
  for allergen in peanut penicillin; do
    echo '[{"op":"add","path":"/-","value":"'$allergen'"}]' | "$maskstore" patch patched
  done
  printf '["latex","peanut","penicillin"]' >expected/patched
  save_version patched
  if declare -F write_requests >/dev/null; then write_requests; fi # from a later release's script
}

. "$(dirname "$0")/create-0.2.0.sh"
