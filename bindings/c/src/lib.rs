//! The C library, a thin layer over the blocking client.
//!
//! The doc comments become `include/piecelog.h`. A nullable pointer is declared as an `Option` of a
//! reference or a `Box`, so only pointers that come with a length need `unsafe`.

mod arguments;
mod client;
mod fortran;
mod history;
mod publication;
mod read;
mod status;
mod trees;
mod write;
