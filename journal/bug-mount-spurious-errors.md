# Spurious `EBUSY`, `ESTALE` and `ENOENT` (open)

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** `umount` failed in 4 of 10 attempts just after the last close. `O_CREAT` gave `ESTALE` in 10 of 1,600 calls while other users created and removed the name, and `ENOENT` in about 1 of 6,000.

**Cause.** Since K22's fix, removing a mark uses the mount. Since K33's, the mount asks for a repeated open, which the kernel grants once. The `ENOENT` is older, and its cause is unknown.

**Fix.** A file of mode 0666 needs no repetition. The rest was not tried.

**Tests.** None. Two tests were dropped because they depend on a race.

**Cost.** None.
