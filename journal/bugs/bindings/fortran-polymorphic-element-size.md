# Fortran transferred polymorphic arrays with the wrong element size

**Found by.** An independent test of the bindings.

**Symptom.** A `class(cell)` array of an extended type was stored without the extension, and a read into a `class(*)` pointer
overwrote memory beyond it. Both reported success.

**Cause.** For a `type(*)` argument, gfortran 12 passes the size of the declared type, or 8 for `class(*)`. The size of the
dynamic type is only in the span of its own descriptor.

**Fix.** The module compares the span with the element size, and returns `INVALID_ARGUMENT` if they differ for a non-intrinsic
type. The original script now ends with that error.

**Failed attempts.** Taking the span as the size is wrong for a pointer to a derived-type component that was associated in another
scope: its descriptor is identical (size 8, type 5, span 12), and a read would overwrite the neighbouring components. A `class(*)`
argument gives the right size, but gfortran then passes `cells%temperature` without the component's offset. A `contiguous`
assumed-shape argument packs the pointer, but silently cuts `cells(1:6:2)` to the declared type.

**Cost.** That pointer worked before, and is now refused too.

**Test.** `test_polymorphic_arrays` and `test_derived_types` in `bindings/fortran/tests/layouts.f90`.

**A `class(*)` pointer to a component** arrives as a copy with 8-byte elements, whose descriptor equals that of a `c_ptr` array with the lower
bound 0. The module now refuses that descriptor, and so also expressions of `c_ptr`. The test is
`test_polymorphic_pointer_to_a_component_is_rejected`.

**Still open.** In a descriptor probe, gfortran copied a polymorphic component `w%c` with the declared size when the same scope had pointed
another component of `w` at an array's component. It does the same for a `class(cell)` pointer to a component of an extended type. That copy is
a valid array of the declared type, with the descriptor of `cells%wind`. `test_ambiguous_argument` is expected to fail for that pointer, and for the
refused `c_ptr` expression.

**Why the module cannot fix that pointer.** It is a defect of the compiler that needs no piecelog. After `tops => columns%top` with the levels 10, 20 and 30,
a program without any library prints 10, 11 and 20 for `tops(i)%level`, at `-O0` and `-O2`. The tree dump shows that gfortran 12 multiplies the index by the size of the
dynamic type instead of the span, also if that type is the declared one. The same loop builds the copy in the caller, before the module runs.

| Dummy argument | Result of a descriptor probe |
|---|---|
| `type(*) x(..)`, also `volatile`, `asynchronous`, `contiguous` or `optional` | The copy, whose descriptor equals those of `columns%wind`, `[cell]` and `pack(cells, mask)` but for the address |
| `type(*) x(:)` | The same |
| `class(*) x(..)` | The pointer is right, but `columns%wind` has the address of `columns`, and `pack` has the span of an earlier argument |
| `class(*) x(:)` | The span of the pointer is wrong too |

gfortran omits the copy only for a pointer, which `type(*)` cannot be, and for `bind(c)`, which a type-bound procedure cannot have. A refusal would
have to cover every component and expression of a derived type, including `[x]` for a scalar. It would stop correct programs to protect those in which
the compiler already gives wrong values, so it was not made.
