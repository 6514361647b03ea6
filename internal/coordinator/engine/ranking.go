package engine

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
)

const (
	// handshakeDelay is added to the delay of a server that is not connected.
	handshakeDelay = 100 * time.Millisecond
	// excludedDelay is the delay of a server that is proven to have lied.
	excludedDelay = time.Hour
	// responsiveAge is how long a reply shows that its server is responsive.
	responsiveAge = 100 * time.Millisecond
)

// planBuffers is the memory of a ranking, and of the plan that is made from it.
type planBuffers struct {
	order        []uint8
	estimates    []estimate      // by member
	windows      []time.Duration // by member
	storeOffsets []time.Duration // by member
}

// estimate holds one member's expected times.
type estimate struct {
	// timeout is the time within which a reply normally arrives. It includes the deviation, so that
	// a server which delays some of its replies on purpose ranks below a slower but steady one.
	timeout time.Duration
	// delay orders the members. It exceeds timeout for a member that is silent or excluded.
	delay                                  time.Duration
	roundTrip, minRoundTrip, baseRoundTrip time.Duration
	ticketRoundTrip                        time.Duration
	missScore, lossPercent                 int32
}

// ranking orders a group's members by their expected delay.
type ranking struct {
	*planBuffers
	thresholds                         quorum.Thresholds
	memberCount                        int
	responsive, disconnected, excluded quorum.Set
	uploading                          quorum.Set // see rpc.Peer.IsUploading
	hasMisses                          bool
}

// addMember inserts the member whose number is the count of those added before it.
func (r *ranking) addMember(now time.Duration, c condition) {
	member := r.memberCount
	r.memberCount++
	timeout := c.RoundTrip + 2*c.RoundTripDeviation
	if !c.Connected {
		timeout += handshakeDelay
	}
	delay := timeout
	if !c.Connected && c.RoundTrip != 0 && !c.IsUntried {
		r.disconnected.Add(member)
	}
	if c.WaitingSince != 0 {
		delay = max(delay, now-c.WaitingSince)
	}
	if now < c.excludedUntil && r.excluded.Len() < r.thresholds.Faults {
		r.excluded.Add(member)
		delay = excludedDelay
	} else if c.Connected && now-c.LastReplyAt < responsiveAge {
		r.responsive.Add(member)
	}
	r.hasMisses = r.hasMisses || c.missScore > 0
	if c.isUploading {
		r.uploading.Add(member)
	}
	r.estimates = append(r.estimates[:member], estimate{
		timeout, delay, c.RoundTrip, c.MinRoundTrip, c.BaseRoundTrip, c.TicketRoundTrip, c.missScore, c.LossPercent,
	})
	r.order = append(r.order[:member], uint8(member))
	for index := member; index > 0 && delay < r.estimates[r.order[index-1]].delay; index-- {
		r.order[index], r.order[index-1] = r.order[index-1], r.order[index]
	}
}

// findSuspects returns the members with the highest miss scores, as many as can be Byzantine besides the
// excluded ones. The scores need no threshold: relying on the others costs no more than b stopped servers would.
func (r *ranking) findSuspects() (suspects quorum.Set) {
	for r.hasMisses && (suspects|r.excluded).Len() < r.thresholds.Faults {
		worst, worstScore := 0, int32(0)
		for member := range r.estimates {
			if score := r.estimates[member].missScore; score > worstScore && !(suspects | r.excluded).Contains(member) {
				worst, worstScore = member, score
			}
		}
		if worstScore == 0 {
			break
		}
		suspects.Add(worst)
	}
	return suspects
}

// demoteSuspects moves the suspects among the first count members behind count other members, and returns their number.
func (r *ranking) demoteSuspects(suspects quorum.Set, count int) (demotedCount int) {
	for index := 0; index < len(r.order) && index-demotedCount < count; index++ {
		if member := r.order[index]; suspects.Contains(int(member)) {
			demotedCount++
		} else if demotedCount > 0 {
			r.order = slices.Insert(slices.Delete(r.order, index, index+1), index-demotedCount, member)
		}
	}
	return demotedCount
}

// findTimeout returns the longest timeout of the first memberCount members.
func (r *ranking) findTimeout(memberCount int) (longest time.Duration) {
	for _, member := range r.order[:memberCount] {
		longest = max(longest, r.estimates[member].timeout)
	}
	return longest
}

// getQueueingDelay returns the mean time that requests to the first x members spend in queues.
func (r *ranking) getQueueingDelay() (delay time.Duration) {
	for _, member := range r.order[:r.thresholds.Exclusion] {
		delay += r.estimates[member].roundTrip - r.estimates[member].minRoundTrip
	}
	return delay / time.Duration(r.thresholds.Exclusion)
}

// isBehindUpload reports whether an upload occupies the client's link. Up to b members may merely have stopped reading.
func (r *ranking) isBehindUpload() bool { return r.uploading.Len() >= r.thresholds.Vouch }
