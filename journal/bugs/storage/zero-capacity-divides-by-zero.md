# A file system with a capacity of 0 stopped the piece store

**Found by** a review of `space_manager.rs`.

**Cause.** A small disk has files of 1/32 of its capacity, and the space manager divides by that size.

**Fix.** A size of 0 is ignored. Puts get `NoSpace` until the file system reports space.

**Test.** `a_file_system_that_reports_no_capacity_refuses_puts_until_it_grows` panicked with a division by zero.

**Cost.** None.
