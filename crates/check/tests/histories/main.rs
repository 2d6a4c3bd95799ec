//! Each test builds a correct history, and a variant of it that breaks one promise.

mod buffered_writes;
mod builder;
mod generated;
mod numbered;
mod unknown_contents;
mod unnumbered;
