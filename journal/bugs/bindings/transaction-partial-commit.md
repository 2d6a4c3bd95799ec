# A handled exception made `fs.transaction` commit only some files

**Found by.** An independent test of the bindings.

**Symptom.** The files before the failed one were committed, and the later ones discarded.

**Cause.** fsspec commits each file in turn, and the commit of the discarded writer raised an error.

**Fix.** That commit does nothing.

**Test.** `test_handled_exception_discards_only_its_own_file_of_a_transaction`.

**Cost.** None in speed, availability or formats.
