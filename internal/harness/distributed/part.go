package distributed

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/probe"
)

const (
	partFormatVersion = 2
	maxHeaderBytes    = 1 << 16
)

// Part is what one process of a run measured.
//
// Its encoding is one line of JSON, followed by OperationCount operations of about 29 bytes:
//
//	varints: scheduled - previous scheduled, call - scheduled, return - call, key, client, clock error, expected, found
//	value (8) | workload (1) | rounds (1) | outcome << 5 | flags << 1 | kind (1)
type Part struct {
	FormatVersion int
	// Shard identifies a load process. An injector has Count 0, a random Index and no operations.
	Shard          load.Shard
	OperationCount int
	Problem        string // why the process could not finish its run
	// RoundTrips is what a load process measured before the run, by server index. It is 0 for a server that did not answer.
	RoundTrips        []time.Duration
	SharesCertificate bool    // among the clients of a load process
	StolenCores       float64 // see usage.MeasureStolenCores
	// Probe is set only by a probe, which counts as an injector.
	Probe *probe.Result `json:",omitempty"`
	load.Recording
}

// Encode writes the part to output.
func (p *Part) Encode(output io.Writer) error {
	header := *p
	header.FormatVersion, header.OperationCount, header.Operations = partFormatVersion, 0, nil
	for _, chunk := range p.Operations {
		header.OperationCount += len(chunk)
	}
	writer := bufio.NewWriter(output)
	if err := json.NewEncoder(writer).Encode(header); err != nil {
		return err
	}
	var previous time.Duration
	for operation := range p.Operations.All {
		if _, err := writer.Write(appendOperation(writer.AvailableBuffer(), operation, previous)); err != nil {
			return err
		}
		previous = operation.Scheduled
	}
	return writer.Flush()
}

func listFlags(o *history.Operation) [4]*bool {
	return [...]*bool{&o.WaitedForHandshake, &o.IsTombstone, &o.IsConditional, &o.IsConflict}
}

func appendOperation(buffer []byte, o *history.Operation, previous time.Duration) []byte {
	for _, number := range [...]int64{
		int64(o.Scheduled - previous), int64(o.Call - o.Scheduled), int64(o.Return - o.Call),
		int64(o.Key), int64(o.Client), int64(o.ClockErrorMicroseconds), int64(o.Expected), int64(o.Found),
	} {
		buffer = binary.AppendVarint(buffer, number)
	}
	flags := byte(o.Outcome)<<5 | byte(o.Kind)
	for index, isSet := range listFlags(o) {
		if *isSet {
			flags |= 2 << index
		}
	}
	return append(binary.BigEndian.AppendUint64(buffer, uint64(o.Value)), o.Workload, o.Rounds, flags)
}

// DecodePart reads a part whose operations are on keys below keyCount.
func DecodePart(input io.Reader, keyCount int) (*Part, error) {
	reader, part := bufio.NewReaderSize(input, maxHeaderBytes), &Part{}
	header, err := reader.ReadSlice('\n')
	if err = errors.Join(err, json.Unmarshal(header, part)); err != nil {
		return nil, fmt.Errorf("recording header: %w", err)
	}
	if part.FormatVersion != partFormatVersion {
		return nil, fmt.Errorf("recording format version is %d, expected %d", part.FormatVersion, partFormatVersion)
	}
	part.Operations = nil
	var operation history.Operation
	for index := range part.OperationCount {
		if operation, err = readOperation(reader, operation.Scheduled, keyCount); err != nil {
			return nil, fmt.Errorf("operation %d of %d in the recording: %w", index, part.OperationCount, err)
		}
		part.Operations.Append(operation)
	}
	return part, nil
}

func readOperation(reader *bufio.Reader, previous time.Duration, keyCount int) (o history.Operation, err error) {
	var numbers [8]int64
	for index := range numbers {
		if numbers[index], err = binary.ReadVarint(reader); err != nil {
			return o, err
		}
	}
	fixed, err := reader.Peek(11)
	if err != nil {
		return o, err
	}
	o.Scheduled = previous + time.Duration(numbers[0])
	o.Call = o.Scheduled + time.Duration(numbers[1])
	o.Return = o.Call + time.Duration(numbers[2])
	o.Key, o.Client, o.ClockErrorMicroseconds = uint32(numbers[3]), uint32(numbers[4]), uint32(numbers[5])
	o.Value, o.Workload, o.Rounds = history.ValueID(binary.BigEndian.Uint64(fixed)), fixed[8], fixed[9]
	o.Expected, o.Found = history.ValueID(numbers[6]), history.ValueID(numbers[7])
	o.Outcome, o.Kind = history.Outcome(fixed[10]>>5), history.Kind(fixed[10]&1)
	for index, isSet := range listFlags(&o) {
		*isSet = fixed[10]&(2<<index) != 0
	}
	_, err = reader.Discard(len(fixed))
	return o, errors.Join(err, load.CheckRange("key", int(o.Key), 0, keyCount-1), load.CheckRange("outcome", o.Outcome, history.Succeeded, history.Corrupt))
}
