package fhirimport

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// ApplyManifest reads the manifest at path, and puts its files, types and times into input and options.
// A value that those already have stands for a parameter of a POST request, which the manifest omits.
func ApplyManifest(path string, input *plan.Options, options *ImportOptions) error {
	manifest, err := fhir.LoadManifest(path, input.BaseURL)
	if err != nil {
		return err
	}
	if options.RequestURL != "" {
		if err := manifest.Request.SetURL(options.RequestURL, input.BaseURL); err != nil {
			return fmt.Errorf("--request: %w", err)
		}
	}
	if err := checkRequest(manifest, input, options); err != nil {
		return fmt.Errorf("manifest %s: %w", path, err)
	}
	input.Paths = manifest.Paths
	input.DeletedPaths = manifest.DeletedPaths
	input.ManifestFiles = manifest.Files
	if len(manifest.Request.Types) > 0 {
		input.RequestedTypes = manifest.Request.Types
	}
	options.ExportedAt = manifest.TransactionTime
	options.Since = cmp.Or(manifest.Request.Since, options.Since)
	options.Request = &manifest.Request
	return nil
}

// checkRequest refuses a manifest that contradicts input or options, or that together with them leaves its period open.
func checkRequest(manifest fhir.Manifest, input *plan.Options, options *ImportOptions) error {
	request := manifest.Request
	since := cmp.Or(request.Since, options.Since)
	switch {
	case manifest.TransactionTime.Unix() <= 0 || manifest.TransactionTime.Before(since):
		return fmt.Errorf("transactionTime is %s, expected a time after 1970 and after the export's _since",
			manifest.TransactionTime.Format(time.RFC3339))
	case !request.HasURL() && (!input.IsComplete || len(input.RequestedTypes) > 0):
		return errors.New("it has no request, so the export may be of a Group and lack a new member's earlier resources; " +
			"pass the request's URL with --request")
	case len(request.Types) > 0 && len(input.RequestedTypes) > 0:
		return errors.New("its request has _type, so omit --type")
	case !request.Since.IsZero() && !options.Since.IsZero():
		return errors.New("its request has _since, so omit --since")
	case input.IsComplete && (!request.Since.IsZero() || !request.Until.IsZero()):
		return errors.New("its request has _since or _until, so the export is not complete; omit --complete")
	case input.IsComplete:
		return nil
	case request.HasMutableFilter:
		return errors.New("its request has a _typeFilter on more than category, class, intent and type, so an incremental export lacks " +
			"the resources that have left the filter, and a stopped order would stay active; export without it, and use --exclude-status")
	case since.IsZero() && !options.AllowsGap:
		return errors.New("its request has no _since, but the manifest of a POST request omits all parameters; " +
			"pass --complete, or --since with the request's _since")
	}
	return nil
}

// checkFilter refuses a filtered increment, unless the operator states that no resource can leave the filter.
func (r *importRun) checkFilter() error {
	if r.options.Request == nil || !r.options.Request.HasFilter() || r.plan.Options.IsComplete || r.options.HasConstantFilter {
		return nil
	}
	return errors.New("the incremental export has a _typeFilter, so it lacks each resource that has left the filter, and no list was written; " +
		"export without it, or pass --constant-filter if the source never changes the filtered elements")
}

// checkRequestPath refuses an export whose request may have selected only patient, who is in the export or has a binding.
func (r *importRun) checkRequestPath(patient fhir.SourcePatient) error {
	request := r.options.Request
	if request == nil || request.PossiblePatientID == "" || fhir.HashPatientID(request.PossiblePatientID) != patient {
		return nil
	}
	return RefusalError{fmt.Errorf("the manifest's request may select only the patient %.64q, so no list was written; "+
		"pass the files without the manifest, with --exported-at and --allow-gap, or pass --base-url if that "+
		"segment ends the server's base URL", request.PossiblePatientID)}
}
