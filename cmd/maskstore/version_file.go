package main

import (
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

// maxVersionFileBytes exceeds the length of every version's text.
const maxVersionFileBytes = 256

// unownedWriter is a writer that its user must not close.
type unownedWriter struct{ io.Writer }

func (unownedWriter) Close() error { return nil }

// openVersionFile opens and empties --version-file. If that is standard output or
// standard error, it keeps their content, and the result writes at their offset.
func openVersionFile(command *cobra.Command) (io.WriteCloser, error) {
	flag := command.Flag("version-file")
	if !flag.Changed {
		return unownedWriter{io.Discard}, nil
	}
	path := flag.Value.String()
	if path == "" {
		return nil, newUsageError("--version-file is empty, expected a path")
	}
	if stream := findOutputStream(path); stream != nil {
		return unownedWriter{stream}, nil
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
}

// findOutputStream returns standard output or standard error if path names the same file, and otherwise nil.
func findOutputStream(path string) *os.File {
	info, pathError := os.Stat(path)
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, err := stream.Stat(); pathError == nil && err == nil && os.SameFile(info, streamInfo) {
			return stream
		}
	}
	return nil
}

// clearVersionFiles removes the earlier version from each --version-file of an invalid command line.
// It reads arguments itself, because the flag parser stops at the first mistake.
func clearVersionFiles(arguments []string) error {
	for index, argument := range arguments {
		name, path, hasValue := strings.Cut(argument, "=")
		if !hasValue && index+1 < len(arguments) {
			path = arguments[index+1]
		}
		// After a mistake, path may be any argument, so a file with other content stays.
		if name == "--version-file" && holdsVersion(path) {
			if err := os.Truncate(path, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

func holdsVersion(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxVersionFileBytes {
		return false
	}
	content, err := os.ReadFile(path)
	return err == nil && new(versionFlag).Set(string(content)) == nil
}
