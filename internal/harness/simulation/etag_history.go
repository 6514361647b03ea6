package simulation

import "pickett.example/maskstore/internal/protocol/wire"

// projectOntoETags returns a copy of r in which each version is replaced by its ETag. Callers see only ETags,
// so an empty ballot is no event of the history.
func (r *record) projectOntoETags() *record {
	projection := *r
	projection.writes, projection.choices, projection.unheldVersions = nil, nil, nil
	projection.losses = map[wire.Version]*loss{}
	for _, w := range r.writes {
		projection.writes = append(projection.writes, write{w.version.ETag(), w.value})
	}
	for _, choice := range r.choices {
		projection.choices = append(projection.choices, choice.ETag())
	}
	for _, version := range r.unheldVersions {
		etag := version.ETag()
		projection.unheldVersions = append(projection.unheldVersions, etag)
		if lost := r.losses[version]; lost != nil && projection.losses[etag] == nil && lost.survivor.ETag().Less(etag) {
			projected := *lost
			projected.survivor = lost.survivor.ETag()
			projection.losses[etag] = &projected
		}
	}
	for _, a := range r.history {
		a.version, a.expected, a.floor = a.version.ETag(), a.expected.ETag(), a.floor.ETag()
		for index, candidate := range a.candidates {
			a.candidates[index] = candidate.ETag()
		}
	}
	return &projection
}
