//! The HTTP API and the client library, against real validators in this process.

mod access;
mod answers;
mod bad_input;
mod behind;
mod bounds;
mod canvass;
mod cosigning;
mod fairness;
mod health;
mod journal;
mod many_cycles;
mod metrics;
mod network;
mod order;
mod paying_once;
mod reads;
mod references;
mod setbacks;
mod timers;
mod uplink;
mod venue;
mod watching;
