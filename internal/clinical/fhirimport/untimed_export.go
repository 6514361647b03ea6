package fhirimport

import "pickett.example/maskstore/internal/clinical/fhirimport/order"

// boundUntimedExports sets UntimedBefore if an earlier release ran the last command, and applies it to the state's exports.
func (s *sourceState) boundUntimedExports() {
	if s.StartedAt != 0 {
		return
	}
	s.UntimedBefore = s.RunID
	for index := range s.PastExports {
		s.boundUntimedExport(&s.PastExports[index].Export)
	}
	for index := range s.Runs {
		s.boundUntimedExport(&s.Runs[index].Export)
	}
	for index := range s.Problems {
		s.boundUntimedExport(&s.Problems[index].Export)
	}
}

func (s *sourceState) boundUntimedExport(export *order.Export) {
	if export.Sequence != 0 && export.Time == 0 && export.ModifiedAt == 0 {
		export.ModifiedAt = s.UntimedBefore
	}
}

// addModificationTime returns export with the times that an earlier release did not store in it.
func (s *sourceState) addModificationTime(export order.Export) order.Export {
	if export.Sequence == 0 || export.ModifiedAt != 0 && export.RivalSequence == 0 {
		return export
	}
	isFirstFormat := export.ModifiedAt == 0 && export.MinTime == export.Sequence // which kept that time only in PastExports
	for _, past := range s.PastExports {
		if isFirstFormat && past.Export.Sequence == export.Sequence {
			export.ModifiedAt = max(export.ModifiedAt, past.Export.ModifiedAt)
		}
		mayBeRival := export.Sequence < past.Export.Sequence && past.Export.Sequence <= export.RivalSequence
		if mayBeRival && s.UntimedBefore != 0 && past.Export.ModifiedAt == s.UntimedBefore {
			export = export.AddUnorderedRival(past.Export)
		}
	}
	s.boundUntimedExport(&export)
	return export
}
