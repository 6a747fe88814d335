//! PostgreSQL that has gone silent.

use std::net::TcpListener;

use tidewater_books::{Books, Location};

#[test]
fn a_server_that_never_answers_is_an_error_that_says_so() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgresql://books@{}/books?call_timeout=1", silent.local_addr().unwrap());
    let error = Books::open(&url.parse::<Location>().unwrap()).err().unwrap();
    assert!(error.to_string().contains("has not answered for 1 s"), "{error}");
}
