package fhirapi

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/rawjson"
)

// A version is a hash of its resource, so it would return with an earlier resource that an import or a client of the
// records puts back, and a late copy of an update would match it again. So the Bundle lists the versions that updates have replaced.

const (
	// replacedVersionsURL names that extension of the Bundle's meta. Its valueString has the
	// versions, oldest first, with spaces between them. It is part of the stored format.
	replacedVersionsURL     = "urn:maskstore:replaced-versions"
	maxReplacedVersionCount = 256
)

// getVersionID depends neither on the list's other entries nor on the white space, escapes and order of the entry's members.
func (l *List) getVersionID(e *entry) string {
	versionID := hashText(e.id+" "+e.stored.GetDescription().Digest.String(), hashDigitCount)
	for slices.Contains(l.replacedVersions, versionID) {
		versionID = hashText(versionID, hashDigitCount)
	}
	return versionID
}

func isReplacedVersionsExtension(extension jsontext.Value) bool {
	return rawjson.SplitObject(extension).GetString("url") == replacedVersionsURL
}

func parseReplacedVersions(bundle *fhir.Bundle) []string {
	extensions := bundle.GetMeta().CollectValues("extension")
	index := slices.IndexFunc(extensions, isReplacedVersionsExtension)
	if index < 0 {
		return nil
	}
	return keepLatestVersions(strings.Fields(rawjson.SplitObject(extensions[index]).GetString("valueString")))
}

func keepLatestVersions(versionIDs []string) []string {
	return versionIDs[max(0, len(versionIDs)-maxReplacedVersionCount):]
}

// addReplacedVersion changes only the Bundle of l.
func (l *List) addReplacedVersion(versionID string) {
	versionIDs := keepLatestVersions(slices.Concat(l.replacedVersions, []string{versionID}))
	var extension rawjson.Object
	extension.SetValue("url", rawjson.QuoteString(replacedVersionsURL))
	extension.SetValue("valueString", rawjson.QuoteString(strings.Join(versionIDs, " ")))
	meta := l.bundle.GetMeta()
	extensions := slices.DeleteFunc(meta.CollectValues("extension"), isReplacedVersionsExtension)
	meta.SetValue("extension", rawjson.JoinArray(append(extensions, extension.Append(nil))))
	l.bundle.SetMeta(meta)
}
