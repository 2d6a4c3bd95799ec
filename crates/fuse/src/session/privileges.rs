//! Drops the capabilities that the mount does not need.

use std::io;

use rustix::thread::{
    CapabilitySet, capabilities, capability_is_in_bounding_set,
    remove_capability_from_bounding_set, set_capabilities,
};

/// `SYS_ADMIN` mounts and uses fanotify.
const RETAINED_CAPABILITIES: CapabilitySet = CapabilitySet::SYS_ADMIN
    // Inspects and stops the callers of other users.
    .union(CapabilitySet::SYS_PTRACE)
    // Opens their files in `/proc`.
    .union(CapabilitySet::DAC_READ_SEARCH)
    // Lets the holder return to its mount namespace.
    .union(CapabilitySet::SYS_CHROOT);

/// Must precede [`crate::serve_mount`] and the start of any thread, because each thread has its own
/// capabilities.
pub fn drop_capabilities() -> io::Result<()> {
    let mut sets = capabilities(None)?;
    // Without it, Linux lets the mount inspect only callers whose capabilities it has itself.
    if !sets.effective.contains(CapabilitySet::SYS_PTRACE) {
        return Ok(());
    }
    // A program that root executes, such as the holder, gets the whole bounding set.
    if sets.effective.contains(CapabilitySet::SETPCAP) {
        for capability in (0..u64::BITS).map(|index| CapabilitySet::from_bits_retain(1 << index)) {
            if !RETAINED_CAPABILITIES.contains(capability)
                && capability_is_in_bounding_set(capability) == Ok(true)
            {
                remove_capability_from_bounding_set(capability)?;
            }
        }
    }
    for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
        *set &= RETAINED_CAPABILITIES;
    }
    Ok(set_capabilities(None, sets)?)
}
