//! The log service: leases, commits, pins and read plans.
