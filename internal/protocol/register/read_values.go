package register

import (
	"bytes"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides from whom a Read requests values, and verifies them. Several members are asked
// for a small value at once, which masks faulty ones. A large value is requested from one at a time.

const (
	// transferTimePerByte is the speed, 100 Mbit/s, that is expected of the first member asked for a large value.
	transferTimePerByte = 80 * time.Nanosecond
	maxTimeoutDoublings = 16
	// Above maxUnlimitedValueBytes, a copy from every member would occupy a slow link for over a second.
	maxUnlimitedValueBytes = wire.MaxRedundantValueBytes
)

// valueRequest says whether a Read or Fetch asks for a value, and of what size.
type valueRequest uint8

const (
	noValue      valueRequest = iota
	pendingValue              // see wire.ValuePending
	smallValue
	anyValue
)

var maxValueBytes = [...]int{pendingValue: wire.MaxPendingValueBytes, smallValue: wire.MaxSmallValueBytes, anyValue: wire.MaxStoredBytes}

// largeValueTransfer has the requests for a value of any size.
type largeValueTransfer struct {
	outstanding  quorum.Set // members that have not answered
	latestMember int
	sentAt       time.Duration // to latestMember
	timeoutCount int
}

// chooseValueRequest returns what the next Read of a first page asks for.
func (r *Read) chooseValueRequest(isProvider bool) valueRequest {
	switch plan := &r.group.Plan; {
	case isProvider && len(r.requests)+len(r.candidates) == 0 && r.asksFirstProviderForAnyValue():
		return anyValue
	case isProvider:
		return smallValue
	case plan.AsksPendingValues && !r.isRetried && (plan.Windows == nil || r.isNextMemberLikelyToSetBound()):
		return pendingValue
	}
	return noValue
}

func (r *Read) asksFirstProviderForAnyValue() bool {
	if r.options.MaxValueBytes != 0 {
		return !r.expectsSmallValue() // A larger limit comes from the RequiredValueBytes of an earlier read.
	}
	// A plan with several providers trusts none of them to send megabytes that no other member has vouched for.
	return r.group.Plan.ValueCount == 1 || r.options.Audit
}

// RaiseValueLimit continues a read that has ended with RequiredValueBytes, with a MaxValueBytes of at least that size.
func (r *Read) RaiseValueLimit(maxValueBytes int) {
	r.options.MaxValueBytes = maxValueBytes
	r.result = ReadResult{}
	r.isDone = false
	r.advance()
}

func (r *Read) expectsSmallValue() bool {
	return r.options.MaxValueBytes != 0 && r.options.MaxValueBytes <= wire.MaxSmallValueBytes
}

// exceedsValueLimit reports whether the caller has no memory for a value of storedBytes.
func (r *Read) exceedsValueLimit(storedBytes int) bool {
	const maxEnvelopeBytes = wire.MaxStoredBytes - wire.MaxValueBytes
	return r.options.MaxValueBytes != 0 && storedBytes > max(r.options.MaxValueBytes, wire.MaxSmallValueBytes+maxEnvelopeBytes)
}

// isNextMemberLikelyToSetBound selects the x-th and the next member. Over a wide-area network a farther member
// answers later, and so lists higher versions. The x-th nearest member's highest one is usually the result.
func (r *Read) isNextMemberLikelyToSetBound() bool {
	rank := r.asked.Len() + 1
	return rank == r.thresholds.Exclusion || rank == r.thresholds.Exclusion+1
}

// sendWithValue sends the prepared Read or Fetch.
func (r *Read) sendWithValue(member int, value valueRequest) bool {
	if value == smallValue && r.isHedged && r.countAllowedProviders() <= 0 {
		value = noValue
	}
	r.request.TableChoice = r.chooseTableRequest(value)
	if r.omitsValue && r.writeBack == nil {
		value = noValue
	}
	r.request.SmallValueOnly = value == smallValue
	r.request.ExpectedValueBytes = 0
	if value == anyValue && r.reported.Len() >= r.thresholds.Vouch {
		r.request.ExpectedValueBytes = int(r.getStatedValueBytes())
	}
	switch value {
	case noValue:
		r.request.ValueChoice = wire.ValueNone
	case pendingValue:
		r.request.ValueChoice = wire.ValuePending
	default:
		r.request.ValueChoice = wire.ValueHighest
	}
	if !r.send(sentRequest{member: member, value: value}) {
		return false
	}
	if value == anyValue {
		r.recordLargeValueRequest(member)
	}
	return true
}

func (r *Read) recordLargeValueRequest(member int) {
	r.largeValue.outstanding.Add(member)
	r.largeValue.latestMember = member
	r.largeValue.sentAt = r.now
}

// chooseValueTarget keeps to a candidate whose value is already requested, although late reports may make a lower one fresh.
func (r *Read) chooseValueTarget(lowest *candidate) *candidate {
	for _, c := range r.candidates {
		if c.requested.smallValue != 0 && r.isReturnable(c) && !r.isRefused(c) {
			return c
		}
	}
	return lowest
}

// fetchValue asks one voucher of c for the value whatever its size, and further ones for a small value.
func (r *Read) fetchValue(c *candidate) {
	if r.countAllowedProviders() <= 0 {
		return
	}
	if valueBytes := max(int(r.getStatedValueBytes()), c.droppedValueBytes); r.exceedsValueLimit(valueBytes) {
		r.result.RequiredValueBytes = valueBytes
		r.isDone = true
		return
	}
	request := r.prepareRequest(wire.KindFetch)
	request.Versions = append(request.Versions, c.version)
	// The stated sizes are those of the highest versions, which c may not be among. So a retry allows any size.
	mayBeLarge := !r.expectsSmallValue() || r.getStatedValueBytes() > wire.MaxSmallValueBytes || r.isRetried
	if mayBeLarge && (!r.isDownloading() || !r.isPostponed(r.largeValue.sentAt+r.getTransferTimeout())) {
		r.requestLargeValue(c, c.vouchers)
	}
	if mayBeLarge && r.isHot() && !r.isRetried {
		return
	}
	// The further replies also bring the committed claims that may make c stable.
	providerCount := r.thresholds.Vouch
	switch {
	case r.isRetried:
		providerCount = r.thresholds.GroupSize
	case r.isHot() && !r.isHedged:
		providerCount = 1
	case !r.isHedged && r.isStable(c):
		providerCount = max(r.group.Plan.ValueCount, 1)
	}
	addedCount := min(providerCount-c.requested.smallValue.Len(), r.countAllowedProviders())
	for member := range r.selectMembers(c.vouchers&^c.requested.smallValue, addedCount).All {
		c.requested.smallValue.Add(member)
		r.sendWithValue(member, smallValue)
	}
}

// requestLargeValue sends the prepared Fetch of c to the first of holders that has not yet been asked for any size.
func (r *Read) requestLargeValue(c *candidate, holders quorum.Set) {
	for member := range r.selectMembers(holders&^c.requested.anyValue, 1).All {
		if r.isDownloading() {
			r.largeValue.timeoutCount++
		}
		c.requested.anyValue.Add(member)
		c.requested.smallValue.Add(member)
		if count := r.countValueParts(); count > 0 {
			r.requestValueParts(member, c, count)
		} else {
			r.sendWithValue(member, anyValue)
		}
	}
}

// countAllowedProviders returns how many more members may be asked for a small value. Once b+1 have
// yet to send it, one of them is correct, and further copies would only share a slow link with that one.
func (r *Read) countAllowedProviders() int {
	if r.reported != 0 { // Otherwise the reports may wait behind the values.
		if valueBytes := r.getStatedValueBytes(); valueBytes <= maxUnlimitedValueBytes || valueBytes > wire.MaxSmallValueBytes {
			return r.thresholds.GroupSize
		}
	}
	var providers quorum.Set
	for _, request := range r.requests {
		if !request.isAnswered && request.value >= smallValue {
			providers.Add(request.member)
		}
	}
	if providers != 0 && r.isPostponed(r.startedAt+r.group.Plan.ProviderDelay) {
		return 0
	}
	return r.thresholds.Vouch - providers.Len()
}

// getTransferTimeout returns how long one member may take to send a value before another is asked.
func (r *Read) getTransferTimeout() time.Duration {
	valueBytes := time.Duration(max(r.getStatedValueBytes(), wire.MaxSmallValueBytes))
	if r.hasCorrectProvider() { // The link is slow, and a further copy would only share it.
		return valueBytes * wire.SlowestTimePerByte
	}
	timeout := r.group.Plan.HedgeDelay + valueBytes*transferTimePerByte
	return min(timeout, r.getHotTransferTimeout()) << min(r.largeValue.timeoutCount, maxTimeoutDoublings)
}

// isDownloading reports whether a request for a value of any size may still bring it.
func (r *Read) isDownloading() bool {
	return r.largeValue.outstanding.Contains(r.largeValue.latestMember) || r.hasCorrectProvider()
}

// awaitsLargeValue reports whether a large value may be in transit. Retries cannot speed it up, and would use up the budget of
// the client's next operation. fetchValue asks another voucher after one timeout, so only a read that has none left needs them.
func (r *Read) awaitsLargeValue() bool {
	return r.isDownloading() && r.getStatedValueBytes() > wire.MaxSmallValueBytes && r.now < r.largeValue.sentAt+2*r.getTransferTimeout()
}

// hasCorrectProvider reports whether more than b members have yet to answer a request for a large value.
func (r *Read) hasCorrectProvider() bool { return r.largeValue.outstanding.Len() >= r.thresholds.Vouch }

// getStatedValueBytes returns the (b+1)th highest of the sizes that the members stated, which Byzantine ones cannot inflate.
func (r *Read) getStatedValueBytes() uint32 {
	sizes := make([]uint32, 0, inlineMemberCount)
	for member := range r.reported.All {
		sizes = append(sizes, r.reports[member].first.valueBytes)
	}
	slices.Sort(sizes)
	return min(sizes[max(len(sizes)-r.thresholds.Vouch, 0)], wire.MaxStoredBytes)
}

// addValue keeps the value in reply if it hashes to the digest of its version.
func (r *Read) addValue(request *sentRequest, reply *wire.Reply) {
	switch {
	case len(reply.Value) > max(maxValueBytes[request.value], wire.MaxPendingValueBytes):
		r.mismatched.Add(request.member)
	case request.value == noValue:
	case reply.ValueVersion.IsZero():
		r.recordOmission(request, reply)
	default:
		c := r.getCandidate(&reply.ValueVersion)
		if c.value != nil && bytes.Equal(c.value, reply.Value) {
			return
		}
		switch {
		case !c.version.MatchesValue(reply.Value):
			r.mismatched.Add(request.member)
		case r.exceedsValueLimit(len(reply.Value)):
			c.droppedValueBytes = len(reply.Value)
		case !r.admitContent(c, len(reply.Value)):
		case reply.IsValueShareable:
			c.value = reply.Value
		default:
			c.value = append([]byte{}, reply.Value...)
		}
	}
}

func (r *Read) recordOmission(request *sentRequest, reply *wire.Reply) {
	switch {
	case request.kind != wire.KindRead || reply.Committed.ETag().IsZero():
	case request.value == anyValue:
		r.omittedAnyValue.Add(request.member)
	case request.value == smallValue:
		r.omittedSmallValue.Add(request.member)
	}
}
