//! Hints that load memory into the CPU cache ahead of its use.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the `T` at `pointer`, which need not be valid.
pub(crate) fn prefetch_value<T>(pointer: *const T) {
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES).chain([size_of::<T>() - 1]) {
        prefetch_line(pointer.cast::<i8>().wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
fn prefetch_line(pointer: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 processor has SSE, and a prefetch does not fault at any address.
    unsafe { _mm_prefetch(pointer, _MM_HINT_T0) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_pointer: *const i8) {}
