//! The storage service against a mock root group and log group, whose answers the tests control.
#![cfg(test)]

mod epochs;
mod fixture;
mod handover;
mod pieces;
mod reclamation;
