package token

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// NoExpiry is the text for a token that does not expire.
const NoExpiry = "never"

// ParseExpiry returns the time after now that text names, or zero for NoExpiry. text is a number
// of days such as 90d, a duration such as 12h, a time in RFC 3339, or a date, which means its start in UTC.
func ParseExpiry(text string, now time.Time) (time.Time, error) {
	if strings.EqualFold(text, NoExpiry) {
		return time.Time{}, nil
	}
	expiresAt, err := parseTime(text, now)
	if err != nil {
		return time.Time{}, fmt.Errorf("the expiry is %q, expected a period such as 90d or 12h, a date such as %s, or %s",
			text, now.AddDate(1, 0, 0).Format(time.DateOnly), NoExpiry)
	}
	expiresAt = expiresAt.UTC().Truncate(time.Second)
	if !expiresAt.After(now) {
		return time.Time{}, fmt.Errorf("the expiry %q is %s, expected a time in the future", text, expiresAt.Format(time.RFC3339))
	}
	return expiresAt, nil
}

func parseTime(text string, now time.Time) (time.Time, error) {
	if digits, isDays := strings.CutSuffix(strings.ToLower(text), "d"); isDays {
		dayCount, err := strconv.ParseUint(digits, 10, 16)
		return now.UTC().AddDate(0, 0, int(dayCount)), err
	}
	if duration, err := time.ParseDuration(text); err == nil {
		return now.Add(duration), nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return date, nil
	}
	return time.Parse(time.RFC3339, text)
}
