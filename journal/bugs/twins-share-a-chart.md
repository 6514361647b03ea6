# Twins with one first given name shared a chart

- **Status:** fixed before any release had bindings.
- **Found by:** a model-run trial of bindings on real processes.
- **Symptom:** A wrong patient map put the allergies of "Maria Carmen" into the chart of her twin "Maria Luisa", with exit code 0. So it did for "Twin A" and "Twin B", and for two Patients that had only a family name.
- **Cause:** A name was only the first given name and the family name, so that a source which omits second names still matches.
- **Fix:** Second given names and `multipleBirthInteger` are a contradiction if both sides have them and they differ. A family name alone can contradict, but not match.
- **Test:** `TestDifferentPersonsContradictEachOther`, `TestBirthOrderTellsTwinsApart` and `TestFamilyNameAloneProvesNoMatch` in internal/admin/fhirimport/identity.
- **Cost:** A corrected or differently spelled second name needs a confirmation. So does a second source's patient who has only a family name.
- **Failed attempts:** None was built. Hashing all given names was rejected, because sources often record only the first one or an initial.
