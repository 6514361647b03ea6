package jsonpatch

import "fmt"

// Refusal says why a patch did not apply, or is 0. It travels between clients, so its numbers are a format:
// the reason in the high 4 bits, and the index of the operation in the others.
type Refusal uint16

// Reason is the kind of a Refusal.
type Reason uint8

// The reasons of a refusal. Absent, NotJSON and Malformed concern no single operation.
const (
	Absent Reason = iota + 1
	NotJSON
	Malformed
	MissingPath
	FailedTest
	UntestedIndex
	TooLarge
	TooDeep
)

const indexBits = 12

// NewRefusal returns the refusal of the operation at index.
func NewRefusal(reason Reason, index int) Refusal { return Refusal(int(reason)<<indexBits | index) }

// GetReason returns 0 if the patch applied.
func (r Refusal) GetReason() Reason { return Reason(r >> indexBits) }

func (r Refusal) String() string {
	subject := fmt.Sprint("the operation at index ", uint16(r&(1<<indexBits-1)))
	switch r.GetReason() {
	case Absent:
		return "the record is absent or deleted"
	case NotJSON:
		return "the record's value is not JSON with unique member names"
	case Malformed:
		return "the writer that applied it could not parse it"
	case MissingPath:
		return subject + " names a path that the record does not have"
	case FailedTest:
		return subject + " is a test that fails"
	case UntestedIndex:
		return subject + " removes or replaces by array index, which other writers shift; test that element first"
	case TooLarge:
		return subject + " makes the value, or the total that the patch copies, moves or tests, exceed the size limit"
	case TooDeep:
		return fmt.Sprintf("%s nests the value deeper than %d levels", subject, maxDepth)
	}
	return fmt.Sprintf("%s is refused for reason %d", subject, r.GetReason())
}
