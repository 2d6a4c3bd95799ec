# The package accepted an fsspec that it cannot use

**Found by.** An independent test of the bindings.

**Symptom.** The manual's xarray call raised `TypeError` with fsspec 2026.9.

**Cause.** The reader uses cache interfaces of fsspec 2027.1.

**Fix.** The package requires that version, so pip upgrades an older one.

**Test.** `test_package_refuses_an_fsspec_without_the_cache_interfaces_that_it_uses`.

**Cost.** The `fsspec` extra needs version 2027.1 or later.
