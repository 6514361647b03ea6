package replica

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
)

func newSketchRequest(partition, cellCount uint32) wire.Request {
	return wire.Request{Kind: wire.KindSketch, Sketch: &wire.SketchRequest{Partition: partition, CellCount: cellCount}}
}

func (f *fixture) getSketch() *wire.Sketch {
	return f.call(newSketchRequest(0, wire.FirstSketchCellCount)).Control.Sketch
}

func TestSketchShowsEveryDurableChange(t *testing.T) {
	f, first, second := startFixture(t, newOptions(t)), newWrite(0, 1), newWrite(0, 2)
	for _, change := range []func(){
		func() { f.store(first) },
		func() { f.storeAndCommit(first) },
		func() { f.store(second) },
		func() { f.storeAndCommit(second) },
	} {
		before := f.getSketch()
		change()
		ids, _ := sketch.FindDifferences(before, f.getSketch())
		if expected := []wire.ShortID{first.record.GetShortID()}; !slices.Equal(ids, expected) {
			t.Fatalf("the sketches differ in %v, expected %v", ids, expected)
		}
	}
}

func TestSketchIsAnInspection(t *testing.T) {
	f := startFixture(t, newOptions(t))
	before := f.partitions[0].inspectionCount
	f.getSketch()
	requireEqual(t, "the partition's inspection count has risen", f.partitions[0].inspectionCount > before, true)
}

func TestInvalidSketchRequestsAreRefused(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for _, request := range []wire.Request{
		newSketchRequest(testPartitionCount, wire.MinSketchCellCount),
		newSketchRequest(0, wire.MinSketchCellCount-1),
		newSketchRequest(0, wire.MaxSketchCellCount+1),
	} {
		requireEqual(t, "status", f.send(pki.RoleRepair, request).reply.Status, wire.StatusInvalid)
	}
}

func TestKeptSketchEqualsAComputedOne(t *testing.T) {
	f := startFixture(t, newOptions(t))
	requireEqualSketches := func(step string) {
		t.Helper()
		p := &f.partitions[0]
		expected := p.buildSketch(wire.FirstSketchCellCount)
		expected.RecordCount = uint32(p.committed.count)
		requireEqual(t, "sketch after "+step, f.getSketch(), expected)
		requireEqual(t, "the sketch is kept", p.firstSketch != nil, true)
	}
	fillPartition := func() {
		for number := range minKeptRecordCount {
			f.storeAndCommit(newWrite(number*testPartitionCount, 1))
		}
	}
	fillPartition()
	requireEqualSketches("the first writes")
	abandoned := newWrite(minKeptRecordCount*testPartitionCount, 1)
	f.store(abandoned)
	f.store(newWrite(0, 2))
	requireEqualSketches("two Stores")
	f.storeAndCommit(newWrite(0, 3))
	requireEqualSketches("a Commit")
	f.reopen()
	requireEqualSketches("a restart")
	f.sendMap(signMap(t, 2, withoutServer, nil))
	f.sendMap(signMap(t, 3, withServer, withoutServer))
	fillPartition()
	requireEqualSketches("a deletion and a refill")
}
