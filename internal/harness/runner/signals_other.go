//go:build !unix

package runner

import "os"

// No signal pauses a process here; os.Process.Signal rejects nil.
var pauseSignal, resumeSignal os.Signal
