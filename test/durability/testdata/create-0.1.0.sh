#!/usr/bin/env bash
# Creates release-0.1.0.zip with the binary of commit 4429eea. fixture.sh has the usage.
. "$(dirname "$0")/fixture.sh"

# Until the first write, the data directories are those of the servers' bundles.
start_cluster
for number in 1 2 3 4 5 6; do
  mkdir -p "bundles/s$number"
  cp -r "cluster/servers/s$number/data" "bundles/s$number"
done

write_records
"$maskstore" export records.backup
create_bundles

# s1 is refilled into a first segment. s2 finds garbage after its log and seals the segment, which gets an index file at the next start.
stop_cluster
rm -r cluster/servers/s1/data
perl -0777 -pi -e 's/\xa5\0*\z/\xa5not a batch header/' cluster/servers/s2/data/0000000002.segment
start_cluster
stop_cluster
start_cluster
write_archive
