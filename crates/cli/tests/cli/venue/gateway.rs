//! A gateway of venue 0, beside a [`Desk`].

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Child;
use std::time::Duration;

use serde_json::Value;
use tidewater_cli::testnet::Ports;

use super::Desk;

pub struct Gateway {
    process: Child,
    ports: Ports,
    token: PathBuf,
}

impl Drop for Gateway {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Gateway {
    /// It answers lookups from `books.db`.
    pub fn start(desk: &Desk) -> Self {
        let ports = Ports::claim(1).unwrap();
        let listen = format!("--listen 127.0.0.1:{}", ports.endpoints()[0].port);
        let line = format!("gateway --key venues/venue-0.key --journal gateway {listen}");
        let process = desk.command(&line).spawn().unwrap();
        let gateway = Self { process, ports, token: desk.path("gateway.token") };
        let is_up = |_| {
            std::thread::sleep(Duration::from_millis(100));
            gateway.try_get("/assets").is_some()
        };
        assert!((0..1200).any(is_up), "the gateway never listened");
        gateway
    }

    pub fn get(&self, path: &str) -> Value {
        self.try_get(path).expect("it is running")
    }

    fn try_get(&self, path: &str) -> Option<Value> {
        let mut stream = TcpStream::connect(("127.0.0.1", self.ports.endpoints()[0].port)).ok()?;
        let token = fs::read_to_string(&self.token).ok()?;
        let headers = format!("Host: 127.0.0.1\r\nAuthorization: Bearer {}", token.trim());
        write!(stream, "GET {path} HTTP/1.0\r\n{headers}\r\n\r\n").ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).ok()?;
        response.split_once("\r\n\r\n")?.1.parse().ok()
    }

    /// Every event so far.
    pub fn events(&self) -> Vec<Value> {
        let (mut all, mut after) = (Vec::new(), "0".to_owned());
        loop {
            let page = self.get(&format!("/events?after={after}"));
            all.extend(page["events"].as_array().unwrap_or_else(|| panic!("{page}")).clone());
            if page["more"] == false && page["current"].is_null() {
                return all;
            }
            after = page["cursor"].as_str().unwrap().into();
        }
    }
}
