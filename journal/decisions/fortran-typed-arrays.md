# Fortran takes typed arrays

**Problem.** With `type(*), dimension(..)`, gfortran 12 gives an empty expression the descriptor of `x(0:*)`, and a `class(t)` pointer to a component
arrives as a copy of the wrong bytes. The module read gfortran's private descriptor in C, refused valid arguments, and still accepted that pointer.

| Dummy argument | Result |
|---|---|
| Assumed type, with any rank or shape | Failed in earlier probes: the span or element size is wrong, or descriptors are equal |
| Typed and assumed-rank (not built) | It admits assumed-size arrays, which is the ambiguity |
| Typed and assumed-shape | Chosen. The compiler refuses assumed-size, polymorphic and derived-type arguments |

Each specific procedure passes its array to a `type(*), dimension(*)` argument, so the compiler packs it, and the C code and all descriptor layouts are gone.

**Cost.** 13 types, 7 ranks and 9 procedures make 819 specific procedures, which an awk script generates, so that the build needs no further tool.
They take 18 s of CPU time at `-O2`; a test program that uses the module compiles in 0.1 s. Arrays of derived types need `transfer`, and ranks above 7 a pointer.
