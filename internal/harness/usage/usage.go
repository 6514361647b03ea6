// Package usage measures the CPU time and peak memory of local processes through /proc.
package usage

import (
	"context"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"pickett.example/maskstore/internal/harness/timer"
)

// LoadGroup is the name of the group that holds the calling process.
const LoadGroup = "load"

// ServerGroup is the name of the group that holds the storage servers.
const ServerGroup = "servers"

// sampleInterval bounds the CPU time that is missed when a process exits.
const sampleInterval = time.Second

// ListProcesses returns the IDs of the running processes by group name, such as "servers".
type ListProcesses func() map[string][]int

// Group is the usage of one group of processes.
type Group struct {
	Name       string  `json:"name"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakMemoryBytes is the highest resident size that any one process reached since it started.
	PeakMemoryBytes uint64 `json:"peak_memory_bytes"`
	// PeakDescriptorCount is the most open files that any one process had in a sample.
	PeakDescriptorCount int `json:"peak_descriptor_count"`
}

// Merge adds up the groups of the same name and sorts the result by name.
func Merge(groups []Group) []Group {
	byName := map[string]Group{}
	for _, group := range groups {
		group.CPUSeconds += byName[group.Name].CPUSeconds
		group.PeakMemoryBytes = max(group.PeakMemoryBytes, byName[group.Name].PeakMemoryBytes)
		group.PeakDescriptorCount = max(group.PeakDescriptorCount, byName[group.Name].PeakDescriptorCount)
		byName[group.Name] = group
	}
	var merged []Group
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		merged = append(merged, byName[name])
	}
	return merged
}

// Measure returns the usage between start and end of this process and of those that
// list, which may be nil, returns. Without /proc the result is empty.
func Measure(ctx context.Context, start, end time.Time, list ListProcesses) []Group {
	if timer.SleepUntil(ctx, start) != nil {
		return nil
	}
	atStart, latest := map[int]Group{}, map[int]Group{}
	sampleProcesses(list, atStart)
	for next := start; next.Before(end) && ctx.Err() == nil; {
		next = next.Add(min(sampleInterval, end.Sub(next)))
		if timer.SleepUntil(ctx, next) == nil {
			sampleProcesses(list, latest)
		}
	}
	var groups []Group
	for processID, group := range latest {
		group.CPUSeconds -= atStart[processID].CPUSeconds
		groups = append(groups, group)
	}
	return Merge(groups)
}

func sampleProcesses(list ListProcesses, samples map[int]Group) {
	processIDs := map[string][]int{LoadGroup: {os.Getpid()}}
	if list != nil {
		maps.Copy(processIDs, list())
	}
	for name, group := range processIDs {
		for _, processID := range group {
			// A process that exited keeps its previous sample.
			if sample, err := sampleProcess(name, processID); err == nil {
				sample.PeakDescriptorCount = max(sample.PeakDescriptorCount, samples[processID].PeakDescriptorCount)
				samples[processID] = sample
			}
		}
	}
}

func sampleProcess(name string, processID int) (Group, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Group{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Group{}, err
	}
	descriptorCount, err := process.FileDescriptorsLen()
	if err != nil {
		return Group{}, err
	}
	status, err := process.NewStatus()
	return Group{Name: name, CPUSeconds: stat.CPUTime(), PeakMemoryBytes: status.VmHWM, PeakDescriptorCount: descriptorCount}, err
}

// ReadArguments returns the command line of a process.
func ReadArguments(processID int) ([]string, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return nil, err
	}
	return process.CmdLine()
}
