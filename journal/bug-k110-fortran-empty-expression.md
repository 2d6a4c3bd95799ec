# An empty array expression stopped a Fortran program

**Found by.** An independent test of the bindings.

**Symptom.** `call file%append(pack(field, field > threshold), stat=stat)` stopped the program when nothing matched.

**Cause.** gfortran marks an assumed-size array by a last upper bound of -1, and gives the result of an expression the bounds 0 to
n - 1.

**Fix.** An argument with that mark whose lower bounds are all 0 is empty. Every argument error of the module now goes through
`stat=`.

**Failed attempts.** Generic procedures with an assumed-shape argument for each rank made assumed-size arrays a compile error, and
accepted all empty arrays. They were built and removed: gfortran then passes an allocatable array's own descriptor, whose span was
wrong after `grid = reshape(...)`, and whose element size was wrong even under `type is`.

**Test.** `test_empty_arrays` in `bindings/fortran/tests/layouts.f90`.

**Cost.** A whole assumed-size array `x(0:*)`, which the manual excludes, has exactly the descriptor of an empty expression. It
stopped the program at the first call, and now counts as empty.

**Still open.** That case, and the section `x(i:i-2)` of K30, which has the descriptor of `x(*)`. It is still refused, but no
longer stops a program that passes `stat=`. `test_ambiguous_argument` is expected to fail for both.
