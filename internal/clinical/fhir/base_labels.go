package fhir

import (
	"slices"
	"strconv"
	"time"

	"pickett.example/maskstore/internal/util/rawjson"
)

// instantFractions are the layouts of the fractions of a second that servers write.
var instantFractions = []string{".999999", ".000", ".000000", ".0000000"}

// HasLabelsOfBase reports whether the meta of resource provably differs from that of the version base only in
// lastUpdated and versionId. A ledger has only the digest of base, its Resource.UpdatedAt and its Resource.VersionNumber,
// so the function tries the usual notations of those. next is another version from the source, and shows its time zone.
func HasLabelsOfBase(resource []byte, base Digest, updatedAt int64, versionNumber uint64, next []byte) bool {
	labels := getLabels(resource)
	if len(labels) == 0 && base.Meta == [4]byte{} {
		return true
	}
	versionIDs, instants := []string{""}, []string{""}
	if versionNumber != 0 {
		versionIDs = append(versionIDs, strconv.FormatUint(versionNumber-1, 10))
	}
	if updatedAt != 0 {
		instants = listNotations(time.UnixMicro(updatedAt), next)
	}
	for _, versionID := range versionIDs {
		for _, instant := range instants {
			meta := slices.Clone(labels)
			for name, text := range map[string]string{"versionId": versionID, "lastUpdated": instant} {
				if text != "" {
					meta.SetValue(name, rawjson.QuoteString(text))
				}
			}
			if ParseDescription(rawjson.Object{{Name: "meta", Value: meta.Append(nil)}}.Append(nil)).Digest.Meta == base.Meta {
				return true
			}
		}
	}
	return false
}

// listNotations formats instant in UTC, and in the zone of the meta.lastUpdated of resource with any daylight saving time.
func listNotations(instant time.Time, resource []byte) (texts []string) {
	const secondsLayout, secondsPerHour = "2006-01-02T15:04:05", 3600
	offsets := []int{0}
	if other, err := ParseTime(rawjson.SplitObject(rawjson.FindValue(resource, "meta")).GetString("lastUpdated")); err == nil {
		_, offset := other.Zone()
		offsets = append(offsets, offset-secondsPerHour, offset, offset+secondsPerHour)
	}
	for _, fraction := range instantFractions {
		texts = append(texts, instant.UTC().Format(secondsLayout+fraction+"Z"))
		for _, offset := range offsets {
			texts = append(texts, instant.In(time.FixedZone("", offset)).Format(secondsLayout+fraction+"-07:00"))
		}
	}
	return texts
}

// getLabels returns the members of the meta of resource, apart from the two that every server sets by itself.
func getLabels(resource []byte) rawjson.Object {
	isVersion := func(m rawjson.Member) bool { return m.Name == "lastUpdated" || m.Name == "versionId" }
	return slices.DeleteFunc(rawjson.SplitObject(rawjson.FindValue(resource, "meta")), isVersion)
}
