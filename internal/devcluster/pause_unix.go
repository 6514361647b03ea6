//go:build unix

package devcluster

import (
	"os"
	"syscall"
)

func pauseProcess(process *os.Process) error { return process.Signal(syscall.SIGSTOP) }

func resumeProcess(process *os.Process) error { return process.Signal(syscall.SIGCONT) }
