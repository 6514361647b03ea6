package proposer

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
)

func TestWriteReadsOnceToShortenLongPendingLists(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.prepares = append(env.prepares, func() register.PrepareResult { return register.PrepareResult{NeedsPruning: true} })
	env.reads = append(env.reads, makeBase(1, 1))
	env.addSharedPrepare(1, 1)
	if _, err := env.runWrite(Request{IsUnconditional: true}); err != nil {
		t.Fatal(err)
	}
	if len(env.reads) > 0 || len(env.preparations) != 2 || !env.preparations[1].IsPruned {
		t.Errorf("%d reads remain after the preparations %+v, expected a read and then one with IsPruned", len(env.reads), env.preparations)
	}
}
