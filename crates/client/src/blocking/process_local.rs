//! A value that belongs to the process that created it.
//!
//! A forked child inherits memory but no threads, so an inherited value may contain locks that are
//! held forever, and its sockets and leases are the parent's. The child neither uses nor drops it.

use std::mem::ManuallyDrop;
use std::process;

use once_cell::race::OnceBox;
use piecelog_proto::{Result, format_error};

pub(super) struct ProcessLocal<T> {
    process_id: u32,
    /// `None` only after [`Self::into_inner`].
    value: ManuallyDrop<Option<T>>,
    /// The replacement in a forked child. Unlike `OnceLock`, a `OnceBox` has no lock to inherit.
    successor: OnceBox<Self>,
}

impl<T> ProcessLocal<T> {
    pub(super) fn new(value: T) -> Self {
        let value = ManuallyDrop::new(Some(value));
        Self { process_id: process::id(), value, successor: OnceBox::new() }
    }

    /// Returns the value of this process. After a fork, `replace` derives it from the inherited
    /// value, of which it must take no lock.
    pub(super) fn get_or_replace(&self, replace: impl FnOnce(&T) -> Result<T>) -> Result<&T> {
        let newest = self.find_newest();
        if !newest.is_inherited() {
            return Ok(newest.get_original());
        }
        let build_successor = || replace(newest.get_original()).map(Self::new).map(Box::new);
        Ok(newest.successor.get_or_try_init(build_successor)?.get_original())
    }

    /// Returns the value of this process, if it has one.
    pub(super) fn get_own(&self) -> Option<&T> {
        let newest = self.find_newest();
        (!newest.is_inherited()).then(|| newest.get_original())
    }

    /// Returns the first value, which may be inherited. The caller must take none of its locks.
    pub(super) fn get_original(&self) -> &T {
        self.value.as_ref().expect("the value is present")
    }

    /// Returns a value that cannot be replaced, or fails in a forked child.
    pub(super) fn get_mut(&mut self) -> Result<&mut T> {
        self.check_owner()?;
        Ok(self.value.as_mut().expect("the value is present"))
    }

    pub(super) fn into_inner(mut self) -> Result<T> {
        self.check_owner()?;
        Ok(self.value.take().expect("the value is present"))
    }

    fn find_newest(&self) -> &Self {
        self.successor.get().map_or(self, Self::find_newest)
    }

    fn is_inherited(&self) -> bool {
        self.process_id != process::id()
    }

    fn check_owner(&self) -> Result<()> {
        if self.is_inherited() {
            return Err(format_error!(
                InvalidArgument,
                "the operation began in process {}, and a forked child cannot continue it",
                self.process_id
            ));
        }
        Ok(())
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if !self.is_inherited() {
            *self.value = None;
        }
    }
}
