// Package buildinfo reports the version of the running binary.
package buildinfo

import (
	"runtime/debug"
	"strings"
)

// release is the release that this source belongs to.
const release = "0.8.0"

// version is set by packaging/build.sh with -ldflags=-X.
var version string

// GetVersion returns the release version, or else the module version that the Go toolchain recorded.
// A checkout without tags has no module version of its own, and reports release with the suffix "~devel".
func GetVersion() string {
	if version != "" {
		return version
	}
	info, ok := debug.ReadBuildInfo()
	if ok && strings.HasPrefix(info.Main.Version, "v") && !strings.HasPrefix(info.Main.Version, "v0.0.0-") {
		return info.Main.Version
	}
	return release + "~devel"
}
