package history

type keyedValue struct {
	key   uint32
	value ValueID
}

// findEffectiveWrites returns the values of those conditional writes with an unknown outcome that must have taken
// effect: a call that succeeded has found the value, or another write in the result has.
func findEffectiveWrites(operations History) map[keyedValue]bool {
	bases := map[keyedValue]keyedValue{}
	for operation := range operations.All {
		if operation.IsConditional && operation.Outcome == Unknown {
			bases[keyedValue{operation.Key, operation.Value}] = keyedValue{operation.Key, operation.Found}
		}
	}
	isEffective := map[keyedValue]bool{}
	if len(bases) == 0 {
		return isEffective
	}
	for operation := range operations.All {
		found := keyedValue{operation.Key, operation.Value}
		if operation.IsConditional {
			found.value = operation.Found
		}
		if operation.Outcome != Succeeded || (operation.Kind == Write && !operation.IsConditional) {
			continue
		}
		for base, isUnknown := bases[found]; isUnknown && !isEffective[found]; base, isUnknown = bases[found] {
			isEffective[found] = true
			found = base
		}
	}
	return isEffective
}

// findConfirmedBases reports, for each value that a conditional write with an unknown outcome has found, whether
// a successful call has written or returned it. Such a value must not be stale, even if that write never takes effect.
func findConfirmedBases(operations History) map[keyedValue]bool {
	isConfirmed := map[keyedValue]bool{}
	for operation := range operations.All {
		if operation.IsConditional && operation.Outcome == Unknown {
			isConfirmed[keyedValue{operation.Key, operation.Found}] = operation.Found == Absent
		}
	}
	if len(isConfirmed) == 0 {
		return isConfirmed
	}
	for operation := range operations.All {
		value := keyedValue{operation.Key, operation.Value}
		if _, isBase := isConfirmed[value]; isBase && operation.Outcome == Succeeded && !operation.IsConflict {
			isConfirmed[value] = true
		}
	}
	return isConfirmed
}
