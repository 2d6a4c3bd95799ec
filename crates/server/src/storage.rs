//! The storage service: uploads, fetches, reclamation and repair.
