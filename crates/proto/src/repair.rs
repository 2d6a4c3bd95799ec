//! Requests with which the members of a storage group seal epochs and compare their pieces.
