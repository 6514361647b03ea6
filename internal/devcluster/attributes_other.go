//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves a child in its parent's process group. There is no parent-death
// signal here, so closing the terminal has to reach the children directly.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
