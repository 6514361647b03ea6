// Package buildinfo reports the version of the running binary.
package buildinfo

import "runtime/debug"

// version is set by packaging/build.sh with -ldflags=-X.
var version string

// GetVersion returns the release version, or else the module version that the Go toolchain recorded.
func GetVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
