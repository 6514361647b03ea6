#!/usr/bin/env bash
# Checks that maskstore works outside the checkout: from the .deb, from a clone of HEAD,
# and as a library of a separate Go module. It installs nothing on the machine.
# If lintian and promtool are installed, it also checks the package and the alert rules with them.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
work_directory=$(mktemp -d)
dev_pid=

stop_cluster() {
	if [[ -n $dev_pid ]]; then
		kill "$dev_pid" && wait "$dev_pid"
		dev_pid=
	fi
}
trap 'stop_cluster || true; rm -rf "$work_directory"' EXIT

# Starts a new cluster with the given binary, checks a round trip, and leaves the cluster running.
check_binary() {
	local binary=$1 ready_line
	stop_cluster
	rm -rf cluster
	"$binary" --version
	exec {dev_output}< <(exec "$binary" dev --dir cluster --base-port 0 --timeout 2m)
	dev_pid=$!
	read -r -u "$dev_output" ready_line
	echo "$ready_line"
	head -c 2048 /dev/urandom >value
	"$binary" put --config cluster/client.toml key value
	"$binary" get --config cluster/client.toml key | cmp - value
	"$binary" status --config cluster/client.toml >/dev/null
}

cd "$work_directory"
git -c advice.detachedHead=false clone --quiet "file://$repository" clone

echo "== order of versions"
previous_version=0.9.0~400.gabcdef0
for description in v0.9.0 v0.9.0-9-gfffffff v0.9.0-10-g0000000 v1.0.0-rc1 v1.0.0-rc1-2-gabcdef0 v1.0.0-rc2 v1.0.0 v1.0.0-1-gabcdef0 v1.0.1; do
	version=$(clone/packaging/version.sh "$description")
	dpkg --compare-versions "$previous_version" lt "$version" || { echo "version $version is not above $previous_version" >&2 && exit 1; }
	previous_version=$version
done

echo "== .deb"
OUTPUT_DIRECTORY=dist clone/packaging/build.sh "linux/$(go env GOARCH)"
dpkg-deb --extract dist/*.deb root
test -s root/usr/share/man/man1/maskstore-cluster-apply.1.gz
test -s root/usr/lib/systemd/system/maskstore@.service
test ! -e root/lib
# ls fails for a link of the installed manual whose target is missing.
find root/usr/share/doc -name '*.md' -exec clone/packaging/list-links.sh {} + | xargs -d '\n' ls -d >/dev/null
dpkg --compare-versions "$(dpkg-deb --field dist/*.deb Version)" gt 0.1.0
if command -v lintian >/dev/null; then
	lintian --fail-on error dist/*.deb
fi
if command -v promtool >/dev/null; then
	promtool test rules clone/packaging/prometheus/alerts_test.yml
fi
check_binary root/usr/bin/maskstore

echo "== purge"
units=root/etc/systemd/system/multi-user.target.wants
mkdir -p "$units"
for unit in maskstore@server other; do
	ln -s /usr/lib/systemd/system/maskstore@.service "$units/$unit.service"
done
dpkg-deb --control dist/*.deb control
DPKG_ROOT=$PWD/root control/postrm purge
test "$(ls "$units")" = other.service

echo "== go install in a clone"
GOBIN=$PWD/bin go -C clone install ./cmd/maskstore
check_binary bin/maskstore

echo "== separate module"
mkdir application
cp clone/examples/go/main.go application
go -C application mod init example.com/application
go -C application mod edit -require pickett.example/maskstore@v0.0.0 -replace pickett.example/maskstore=../clone
go -C application run -mod=mod . "$PWD/cluster/client.toml"
