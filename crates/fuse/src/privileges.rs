//! Checks the kernel's version, and drops the capabilities that the mount does not need.

use std::io;

use rustix::thread::{
    CapabilitySet, capabilities, capability_is_in_bounding_set,
    remove_capability_from_bounding_set, set_capabilities,
};

/// The first release with `close_range`, which each helper thread calls.
const MIN_KERNEL_VERSION: [u32; 2] = [5, 9];

/// `SYS_ADMIN` mounts and uses fanotify.
const RETAINED_CAPABILITIES: CapabilitySet = CapabilitySet::SYS_ADMIN
    // Inspects and stops the callers of other users.
    .union(CapabilitySet::SYS_PTRACE)
    // Opens their files in `/proc`.
    .union(CapabilitySet::DAC_READ_SEARCH)
    // Sends `SIGURG` to one that has a debugger.
    .union(CapabilitySet::KILL)
    // Lets the holder return to its mount namespace.
    .union(CapabilitySet::SYS_CHROOT);

/// Must precede [`crate::serve_mount`] and the start of any thread, because each thread has its own
/// capabilities.
pub fn prepare_process() -> io::Result<()> {
    require_kernel_version(&rustix::system::uname().release().to_string_lossy())?;
    drop_capabilities()
}

fn require_kernel_version(release: &str) -> io::Result<()> {
    let numbers = release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok());
    if numbers.lt(MIN_KERNEL_VERSION) {
        let [major, minor] = MIN_KERNEL_VERSION;
        return Err(io::Error::other(format!(
            "the mount needs Linux {major}.{minor} or later, but this kernel is {release}"
        )));
    }
    Ok(())
}

fn drop_capabilities() -> io::Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kernel_versions_are_compared_as_numbers() {
        for release in ["5.9", "5.9.0-rc1", "5.14.0-427.el9.x86_64", "6.1.0", "10.0.0"] {
            require_kernel_version(release).unwrap();
        }
        for release in ["4.18.0-553.el8_10.x86_64", "5.8.18"] {
            assert!(require_kernel_version(release).unwrap_err().to_string().contains(release));
        }
    }
}
