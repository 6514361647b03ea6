// Package lists checks the history of a record whose value is a list, to which each conditional write and
// each patch appends its own ID. Package history cannot, because one version may include many patches.
//
// The check orders the operations by the versions that they report, and verifies that this order
// agrees with real time and with every list that was read. A false version therefore fails a history.
package lists

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Kind is the type of an operation.
type Kind uint8

// The kinds of operation.
const (
	Read    Kind = iota
	Replace      // a Put of a list that has only the operation's ID
	Delete
	Append // a Patch, an Update or a PutIf
)

// Outcome is how an operation ended.
type Outcome uint8

// After NotFound, Conflict and Unavailable, a write has had no effect.
const (
	Succeeded Outcome = iota
	NotFound
	Conflict
	Unavailable
	Unknown
)

// Operation is one call on one record.
type Operation struct {
	Kind         Kind
	Outcome      Outcome
	Call, Return time.Duration
	ID           uint64       // of a write; not 0
	After        uint64       // unless 0, an Append requires that the list ends with this ID
	Version      wire.Version // after success
	List         []uint64     // what a Read returned
}

func (o *Operation) String() string {
	return fmt.Sprintf("operation %d of kind %d with outcome %d and version %v in [%v, %v]", o.ID, o.Kind, o.Outcome, o.Version, o.Call, o.Return)
}

func (o *Operation) mayHaveEffect() bool {
	return o.Kind != Read && (o.Outcome == Succeeded || o.Outcome == Unknown)
}

// getSlot drops the digest, which the clients of release 0.2.0 do not report.
func getSlot(version wire.Version) wire.Version {
	return wire.Version{Counter: version.Counter, UnixNano: version.UnixNano, Origin: version.GetOrigin(), Sequence: version.Sequence + 1}
}

func getChain(version wire.Version) wire.Version {
	chain := getSlot(version)
	chain.Sequence = 1
	return chain
}

func compareSlots(a, b wire.Version) int { return getSlot(a).Compare(getSlot(b)) }

// history has the operations of one record in the order of their calls.
type history struct {
	operations []*Operation
	writes     map[uint64]*Operation
	floors     map[*Operation]wire.Version   // the highest version returned before each call
	appends    map[wire.Version][]*Operation // the successful ones of each chain, by version
	longest    map[wire.Version][]uint64     // the longest list that was read in each chain
}

// Check returns the first violation in the operations on one record, which was absent before them.
func Check(operations []*Operation) error {
	h := history{
		operations: slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) }),
		writes:     map[uint64]*Operation{}, floors: map[*Operation]wire.Version{},
		appends: map[wire.Version][]*Operation{}, longest: map[wire.Version][]uint64{},
	}
	h.buildIndexes()
	for _, o := range h.operations {
		if err := h.checkOperation(o); err != nil {
			return fmt.Errorf("%v: %w", o, err)
		}
	}
	return nil
}

func (h *history) buildIndexes() {
	byReturn := slices.SortedFunc(slices.Values(h.operations), func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
	var floor wire.Version
	for _, o := range h.operations {
		for ; len(byReturn) > 0 && byReturn[0].Return < o.Call; byReturn = byReturn[1:] {
			if compareSlots(floor, byReturn[0].Version) < 0 {
				floor = byReturn[0].Version
			}
		}
		h.floors[o], h.writes[o.ID] = floor, o
		chain := getChain(o.Version)
		if o.Kind == Append && o.Outcome == Succeeded {
			h.appends[chain] = append(h.appends[chain], o)
		}
		if len(o.List) > len(h.longest[chain]) {
			h.longest[chain] = o.List
		}
	}
	for _, appends := range h.appends {
		slices.SortFunc(appends, func(a, b *Operation) int { return compareSlots(a.Version, b.Version) })
	}
}

func (h *history) checkOperation(o *Operation) error {
	switch order := compareSlots(o.Version, h.floors[o]); {
	case o.Outcome == NotFound:
		return h.checkAbsence(o)
	case o.Outcome == Conflict:
		return h.checkConflict(o)
	case o.Outcome != Succeeded:
		return nil
	case order < 0 || order == 0 && o.Kind != Read:
		return fmt.Errorf("version %v was returned before it began", h.floors[o])
	case o.Kind == Read:
		return h.checkList(o)
	}
	return nil
}

// mayBeCurrent reports whether the write w can be the latest one at some time during o.
func (h *history) mayBeCurrent(w, o *Operation) bool {
	return w.mayHaveEffect() && w.Call <= o.Return && (w.Outcome == Unknown || compareSlots(w.Version, h.floors[o]) >= 0)
}

// checkAbsence accepts any time before the first write has returned.
func (h *history) checkAbsence(o *Operation) error {
	floor := h.floors[o]
	if floor.IsZero() || slices.ContainsFunc(h.operations, func(w *Operation) bool {
		return w.Kind == Delete && h.mayBeCurrent(w, o)
	}) {
		return nil
	}
	return fmt.Errorf("no delete can follow version %v", floor)
}

// checkConflict requires that the list can have ended with another ID.
func (h *history) checkConflict(o *Operation) error {
	expected := h.writes[o.After]
	if o.After != 0 && slices.ContainsFunc(h.operations, func(w *Operation) bool {
		isLater := w.Outcome == Unknown || expected.Outcome == Unknown || compareSlots(w.Version, expected.Version) >= 0
		return w != o && w != expected && w.mayHaveEffect() && w.Call <= o.Return && isLater
	}) {
		return nil
	}
	return fmt.Errorf("no write can have followed %d", o.After)
}

// checkList requires that a list has exactly the writes that its version includes, each once and in order.
func (h *history) checkList(read *Operation) error {
	chain := getChain(read.Version)
	if len(read.List) == 0 || !slices.Equal(read.List, h.longest[chain][:len(read.List)]) {
		return fmt.Errorf("list is %v, expected a prefix of %v", read.List, h.longest[chain])
	}
	isListed, previous, latestCall := map[uint64]bool{}, wire.Version{}, time.Duration(0)
	for index, id := range read.List {
		w := h.writes[id]
		switch {
		case w == nil || !w.mayHaveEffect() || w.Call > read.Return || isListed[id]:
			return fmt.Errorf("entry %d is repeated, or no write has added it: %v", id, w)
		case (index == 0) != (w.Kind == Replace) || w.After != 0 && w.After != read.List[index-1]:
			return fmt.Errorf("entry %d is at index %d, which its write does not allow: %v", id, index, w)
		}
		isListed[id], latestCall = true, max(latestCall, w.Call)
		if w.Outcome == Unknown {
			continue
		}
		if getChain(w.Version) != chain || compareSlots(w.Version, previous) < 0 || compareSlots(read.Version, w.Version) < 0 || w.Return < latestCall {
			return fmt.Errorf("entry %d is out of order: %v", id, w)
		}
		previous = w.Version
	}
	for _, w := range h.appends[chain] {
		if compareSlots(w.Version, read.Version) <= 0 && !isListed[w.ID] {
			return fmt.Errorf("the entry of %v is lost", w)
		}
	}
	return nil
}
