//! Requests between Raft hosts, and about their replicas.
