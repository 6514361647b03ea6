# Other spellings of a family name alone bound twins

- **ID:** s1client-5. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A wrong map put a brother's allergy into his twin's chart, if their names were a `text` with the family name, or had the given name `-`.
- **Cause:** Import tested the members for presence, and not the words that it hashes.
- **Fix:** `classifyName` judges those words, and only the names of a Patient's best kind count. That also ends a match through a family name that is listed beside a given name.
- **Left:** A `text` with a family name of two words or three Chinese characters, and no `family`, still looks like a full name.
- **Cost:** A person whose only name is one word in `text` needs a confirmation to join an existing chart. Chinese and Korean names of three or more characters are exempt, because they have no spaces. The hash of each name is unchanged.
- **Test:** `TestEverySpellingOfAFamilyNameAloneProvesNoMatch`.
