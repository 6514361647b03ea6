# shellcheck shell=bash
# The steps of create-RELEASE.sh for the releases that have archives, from 0.6.0 on.
exports=$(realpath "$(dirname "$0")/../../../examples/exports")
. "$(dirname "$0")/fixture.sh"
put_flags=(--allow-empty) gateway_flags=(-H 'Maskstore-Request-Id: gateway')
mkdir versions tokens

# call_gateway PATH [CURL_FLAG...] prints the response's body.
call_gateway() { curl --fail --silent -H "Authorization: Bearer $(cat cluster/gateway.token)" "${@:2}" "http://127.0.0.1:$base_port/$1"; }

start_cluster
create_bundles
write_records --source south --shared-patient-ids "${import_flags[@]}"

# The archive starts again without the large values, and keeps the others for as long as the fixture is used.
stop_cluster
rm -r cluster/repair/repair-1/archive
sed -i '/^archive_retention_days/d; /^archive_directory/a archive_retention_days = 36500' cluster/repair/repair-1/repair.toml
start_cluster
sleep 2
cp cluster/secrets.toml bundles/ward/secrets.toml
"$maskstore" fleet publish

# Each version is in the archive, and each record has a request table.
for value in first second; do
  printf %s "$value" >expected/edited
  call_gateway v1/records/edited -X PUT -H "Maskstore-Request-Id: $value" --data-binary @expected/edited
  "$maskstore" get --version-file "versions/$value" edited >/dev/null
done
printf '["latex"]' | "$maskstore" put --if-absent patched
echo '[{"op":"add","path":"/-","value":"peanut"}]' | "$maskstore" patch patched
printf '["latex","peanut"]' >expected/patched

# Import's ledgers, bindings and undo log, and a resource that the FHIR API has created.
cp -r "$exports" exports
"$maskstore" import --source north --shared-patient-ids --manifest exports/complete/manifest.json --complete
call_gateway fhir/AllergyIntolerance -H 'Content-Type: application/fhir+json' \
  --data '{"resourceType":"AllergyIntolerance","patient":{"reference":"Patient/42"},"code":{"text":"shellfish"}}' >/dev/null
"$maskstore" get Patient/42/MedicationRequest >prescriptions-before-import.json
"$maskstore" import --source north --shared-patient-ids --manifest exports/incremental/manifest.json
call_gateway 'fhir/AllergyIntolerance?patient=42' >allergy-search.json

printf secret | "$maskstore" put erased
"$maskstore" get --version-file versions/erased erased >/dev/null
printf secret | "$maskstore" put Patient/erased/note
"$maskstore" erase --key erased --patient erased --yes

for name in scoped revoked; do "$maskstore" token add "$name" --allow read:edited --config cluster/gateway.toml >"tokens/$name"; done
"$maskstore" token revoke revoked --config cluster/gateway.toml
"$maskstore" export records.backup
"$maskstore" history edited >/dev/null || true # It makes the archive save the record's values.
sleep 10
write_archive versions tokens exports prescriptions-before-import.json allergy-search.json
