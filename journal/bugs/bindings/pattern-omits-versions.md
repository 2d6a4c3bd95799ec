# One literal name hid all other matches of `PATTERN@SELECTOR`

**Found by.** An independent test of the connectors.

**Symptom.** Once a file was named `a.nc@step-3`, `**/*.nc@step-3` matched only that file.

**Cause.** `match_pattern` gave literal names precedence over the whole pattern, instead of over their own path.

**Fix.** It returns both kinds of match. `mv` and `rm` match only names.

**Test.** `test_literal_name_does_not_hide_the_versions_that_a_pattern_matches`.

**Cost.** A pattern with a selector now matches versions too where it used to match only a literal name.
