//! Encodings, signatures and proofs, tested from outside the crate.

mod cosigning;
mod encoding;
mod fixture;
mod founding;
mod hand_overs;
mod proofs;
mod signatures;
mod unpacked;
