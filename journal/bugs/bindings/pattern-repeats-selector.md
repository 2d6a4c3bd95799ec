# A pattern for names such as `wind@0` also selected versions

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** With the files `wind@0` and `README`, `*@0` also matched `wind@0@0` and `README@0`.

**Cause.** `match_pattern` added the selector to every file, even to those whose names it had matched.

**Fix.** It omits those files.

**Not changed.** `README@0` still matches, which is the documented meaning of `PATTERN@SELECTOR`, so the original script still fails.
The previous rule, by which one literal name hid all versions, silently omitted data. `*[@]0` matches only names.

**Test.** `test_pattern_adds_no_selector_to_a_name_that_it_matches`.

**Cost.** None in speed, availability or formats.
