//! Starts threads that are safe inside any host program.
//!
//! Such a thread receives none of the program's signals, and its stack has room beside the
//! program's thread-local data, which glibc allocates from the stack of every thread.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{Builder, JoinHandle};
use std::{io, ptr};

const USABLE_STACK_BYTES: usize = 2 << 20;
/// A thread causes these itself. If one is blocked, the program's crash handler does not run.
const SYNCHRONOUS_SIGNALS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];

pub fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    run_with_blocked_signals(|| create_builder(name).spawn(run))
}

pub fn create_builder(name: &str) -> Builder {
    Builder::new().name(name.into()).stack_size(compute_stack_bytes())
}

pub fn compute_stack_bytes() -> usize {
    // Unlike a `OnceLock`, this has no lock that a forked child could inherit.
    static STACK_BYTES: AtomicUsize = AtomicUsize::new(0);
    if STACK_BYTES.load(Ordering::Relaxed) == 0 {
        let mut byte_count = USABLE_STACK_BYTES;
        // SAFETY: The callback expects a pointer to a `usize`, which outlives the call.
        unsafe {
            libc::dl_iterate_phdr(Some(add_thread_local_bytes), (&raw mut byte_count).cast())
        };
        STACK_BYTES.store(byte_count, Ordering::Relaxed);
    }
    STACK_BYTES.load(Ordering::Relaxed)
}

/// A thread that `spawn` starts inherits a mask that blocks all asynchronous signals.
pub fn run_with_blocked_signals<T>(spawn: impl FnOnce() -> T) -> T {
    let (mut blocked, mut previous) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: Both pointers are valid, and `sigfillset` initializes `blocked`.
    unsafe {
        libc::sigfillset(blocked.as_mut_ptr());
        for signal in SYNCHRONOUS_SIGNALS {
            libc::sigdelset(blocked.as_mut_ptr(), signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), previous.as_mut_ptr());
    }
    let result = spawn();
    // SAFETY: The call above has initialized `previous`.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, previous.as_ptr(), ptr::null_mut()) };
    result
}

/// Adds the size of one loaded object's thread-local data to the `usize` at `total`.
unsafe extern "C" fn add_thread_local_bytes(
    object: *mut libc::dl_phdr_info,
    _: usize,
    total: *mut c_void,
) -> c_int {
    // SAFETY: `dl_iterate_phdr` passes a valid `object`, and the pointer of its caller.
    unsafe {
        for index in 0..(*object).dlpi_phnum.into() {
            let header = &*(*object).dlpi_phdr.add(index);
            if header.p_type == libc::PT_TLS {
                *total.cast::<usize>() += (header.p_memsz + header.p_align) as usize;
            }
        }
    }
    0
}
