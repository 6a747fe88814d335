//! The ledger's rules, its state tree and the serial reference.
