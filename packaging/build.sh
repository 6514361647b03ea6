#!/usr/bin/env bash
# Builds static binaries, and a .deb for each Linux target, into dist/.
#
# Usage: packaging/build.sh [OS/ARCHITECTURE...]
# VERSION overrides the version, and OUTPUT_DIRECTORY the destination. A .deb needs dpkg-deb.
set -euo pipefail
umask 022
output_directory=$(realpath -m "${OUTPUT_DIRECTORY:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."

targets=("$@")
if ((${#targets[@]} == 0)); then
	targets=({linux,darwin,windows}/{amd64,arm64})
fi

# Prints the latest v* tag, with the distance from it. A clone without tags gets a prerelease of the changelog's newest
# version, with the commit count and hash.
get_version() {
	local description
	if description=$(git describe --tags --match 'v[0-9]*' 2>/dev/null); then
		packaging/version.sh "$description"
	else
		echo "$(sed -n '/^## [0-9]/{s/^## \([0-9.]*\).*/\1/p;q;}' CHANGELOG.md)~$(git rev-list --count HEAD).g$(git rev-parse --short HEAD)"
	fi
}

# Prints the license of Go and of each module in the binary.
print_licenses() {
	local module directory
	{
		echo "go $(go env GOROOT)"
		go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/maskstore | sort -u
	} | while read -r module directory; do
		printf '\n==== %s ====\n\n' "$module"
		find "$directory/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) | sort | xargs -r -d '\n' cat
	done
}

# Debian policy requires a reference to the system's copy of the Apache license in place of its text.
print_debian_copyright() {
	printf 'maskstore: Copyright Pickett Regional Health Exchange.\nThe binary includes the following software.\n'
	awk '/^ *Apache License *$/ { print "See /usr/share/common-licenses/Apache-2.0."; is_skipped = 1 }
		/^==== / { is_skipped = 0 }
		!is_skipped { print }
		/limitations under the License/ { is_skipped = 0 }' "$output_directory/THIRD_PARTY_LICENSES.txt"
}

print_debian_changelog() {
	printf 'maskstore (%s) stable; urgency=medium\n\n  * CHANGELOG.md lists the changes.\n\n -- %s  %s\n' \
		"$version" "$(sed -n 's/^Maintainer: //p' packaging/deb/control)" "$(date -u -R -d "@$SOURCE_DATE_EPOCH")"
}

# Prints the paths of the manual, and of every file that it links to, directly or through other pages.
list_manual_files() {
	local -A is_listed=()
	local -a paths
	local index path
	mapfile -t paths < <(git ls-files README.md CHANGELOG.md docs examples)
	for ((index = 0; index < ${#paths[@]}; index++)); do
		path=${paths[index]}
		if [[ -z ${is_listed[$path]:-} ]]; then
			is_listed[$path]=1
			echo "$path"
			mapfile -t -O "${#paths[@]}" paths < <(packaging/list-links.sh "$path" | xargs -r -d '\n' git ls-files --)
		fi
	done
}

build_deb() {
	local binary=$1 architecture=$2 root=$staging_directory/$2
	local share=$root/usr/share
	install -D -m 755 "$binary" "$root/usr/bin/maskstore"
	install -D -m 644 -t "$root/usr/lib/systemd/system" packaging/systemd/*
	install -D -m 644 -t "$root/usr/lib/sysctl.d" packaging/sysctl/*
	install -D -m 644 -t "$share/maskstore" packaging/prometheus/alerts.yml internal/gateway/openapi.yaml
	print_debian_copyright | install -D -m 644 /dev/stdin "$share/doc/maskstore/copyright"
	print_debian_changelog | gzip -9n >"$share/doc/maskstore/changelog.gz"
	install -D -m 644 packaging/deb/lintian-overrides "$share/lintian/overrides/maskstore"
	install -d "$share/man/man1"
	go run -tags manual ./cmd/maskstore "$share/man/man1"
	gzip -9n "$share"/man/man1/*
	list_manual_files | xargs -d '\n' cp --parents --no-preserve=mode -t "$share/doc/maskstore"
	go run ./cmd/maskstore completion bash | install -D -m 644 /dev/stdin "$share/bash-completion/completions/maskstore"
	go run ./cmd/maskstore completion zsh | install -D -m 644 /dev/stdin "$share/zsh/vendor-completions/_maskstore"
	go run ./cmd/maskstore completion fish | install -D -m 644 /dev/stdin "$share/fish/vendor_completions.d/maskstore.fish"
	install -d "$root/var/lib/maskstore"
	(cd "$root" && find usr -type f -print0 | sort -z | xargs -0 md5sum) | install -D -m 644 /dev/stdin "$root/DEBIAN/md5sums"
	install -D -m 755 -t "$root/DEBIAN" packaging/deb/{postinst,prerm,postrm}
	sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" -e "s/@INSTALLED_SIZE@/$(du -sk "$root" | cut -f 1)/" \
		packaging/deb/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zxz --build "$root" "$output_directory/maskstore_${version}_$architecture.deb"
}

version=${VERSION:-$(get_version)}
if [[ ! $version =~ ^[0-9][0-9A-Za-z.+~]*$ ]]; then
	echo "VERSION is '$version', expected a digit followed by letters, digits and .+~" >&2
	exit 2
fi
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
print_licenses >"$output_directory/THIRD_PARTY_LICENSES.txt"

for target in "${targets[@]}"; do
	os=${target%/*} architecture=${target#*/}
	binary=$output_directory/maskstore_${version}_${os}_$architecture$(GOOS=$os go env GOEXE)
	echo "building $binary"
	CGO_ENABLED=0 GOOS=$os GOARCH=$architecture go build -trimpath -o "$binary" \
		-ldflags "-s -w -X pickett.example/maskstore/internal/util/buildinfo.version=$version" ./cmd/maskstore
	if [[ $os == linux ]]; then
		build_deb "$binary" "$architecture"
	fi
done
(cd "$output_directory" && sha256sum "maskstore_${version}_"* >SHA256SUMS)
