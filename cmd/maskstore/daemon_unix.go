//go:build unix

package main

import (
	"os"
	"syscall"
)

// SIGHUP comes from a closed terminal, or from a tool that asks for a reload, which daemons do by themselves.
// SIGPIPE comes from a closed standard error. SIGTTOU would stop a background job that logs to its terminal.
var ignoredDaemonSignals = []os.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU}
