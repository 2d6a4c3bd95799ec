# An empty array expression stopped a Fortran program

**Found by.** An independent test of the bindings.

**Symptom.** `call file%append(pack(field, field > threshold), stat=stat)` stopped the program when nothing matched.

**Cause.** gfortran marks an assumed-size array by a last upper bound of -1, and gives the result of an expression the bounds 0 to
n - 1.

**Partial fix.** Every argument error of the module now goes through `stat=`, and the message names a form that works. An
expression that is empty at compile time has a null address, and is accepted.

**Failed attempts.** Generic procedures with an assumed-shape argument for each rank made assumed-size arrays a compile error, and
accepted all empty arrays. They were built and removed: gfortran then passes an allocatable array's own descriptor, whose span was
wrong after `grid = reshape(...)`, and whose element size was wrong even under `type is`.

The first fix took every argument with that mark and lower bounds of 0 for empty. A whole assumed-size array `x(0:*)` then
succeeded and transferred nothing. A review judged that silent loss worse than the stop, so that part was undone before any release.
With gfortran 12 at `-O0` and `-O2`, the two descriptors are equal in every member but the address.

**Tests.** `test_empty_arrays` in `bindings/fortran/tests/layouts.f90`, and `test_zero_based_assumed_size_array_is_rejected`.

**Still open.** An expression whose last dimension alone is empty at run time, and the section `x(i:i-2)` of K30, which has the
descriptor of `x(*)`. Both get `PIECELOG_STATUS_INVALID_ARGUMENT`, which stops a program without `stat=`. `test_ambiguous_argument`
is expected to fail for both.

A second probe passed these expressions and `x(0:*)` to five kinds of dummy argument. `type(*)` with an assumed rank gives them equal descriptors, also
with `bind(c)`. `class(*)` tells them apart, but passes `cells%level` with the address and size of the whole element, which would store wrong data.

A third probe added `volatile`, `asynchronous`, `contiguous` and `optional` to the dummy argument, and the descriptors stayed equal. `type(*) x(:)` gives
an empty expression the bounds 1 to 0, but is the first failed attempt. With equal arguments, the module can only refuse both or accept both, and accepting `x(0:*)` loses data.

**Cost.** None in speed or formats.
