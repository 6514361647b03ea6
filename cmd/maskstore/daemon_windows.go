package main

import (
	"os"
	"syscall"
)

// Windows sends no such signal, but signal.Ignore takes an empty list to mean every signal.
var ignoredDaemonSignals = []os.Signal{syscall.SIGHUP}
