//! A validator's sockets, threads, clocks and HTTP API.
