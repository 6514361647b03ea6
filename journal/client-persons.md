# Which entries of a Patient record are a client's

Imports and undos each had their own test for a person that a client had stored, and import made it only for a patient with a person of its own.
Four bugs (s4chart-2 to s4chart-5) showed that design to be wrong: only the chart knows its members and their persons.

The rule: an entry is a client's if it has no source, or if a client has written the record and the entry either names a patient that was never a member,
or has neither the name nor the birth date of its member. `MayHaveClientStranger` only decides whether to ask the chart, and errs towards asking.

A confirmed former description goes into `Member.Tolerated`. Keeping it in the binding would have needed a new stored field.
