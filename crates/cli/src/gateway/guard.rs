//! Who may call the gateway: a program that has its token, and never a web page.

use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, ORIGIN};
use axum::middleware::Next;
use axum::response::Response;
use rustix::process::geteuid;
use subtle::ConstantTimeEq;
use tidewater_settings::{check_secret_mode, create_private, sync_name};

use super::Shared;
use crate::files::{unreadable, unwritable};
use crate::output::Failure;

/// The only paths that need no token.
pub const OPEN_PATHS: [&str; 2] = ["/health", "/openapi.json"];

const SHORTEST_TOKEN: usize = 8;

pub struct Token(String);

impl Token {
    #[expect(clippy::disallowed_methods, reason = "nothing is being served yet")]
    pub fn load_or_make(path: &Path) -> Result<Self, Failure> {
        if !path.exists() {
            make(path).map_err(|why| unwritable(path, why))?;
        }
        let bytes = read_secret(path).map_err(|why| unreadable(path, why))?;
        let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
        let token = text.trim();
        if token.len() < SHORTEST_TOKEN || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let why = format!(
                "a token is one line of at least {SHORTEST_TOKEN} ASCII characters, with no spaces; \
                 name a new file to have one made"
            );
            return Err(unreadable(path, why));
        }
        Ok(Self(token.into()))
    }

    fn is_in(&self, headers: &HeaderMap) -> bool {
        let given = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        given.is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && token.trim().as_bytes().ct_eq(self.0.as_bytes()).into()
        })
    }
}

/// Whoever can write the file chooses the token. The open file is judged, and not its name.
#[expect(clippy::disallowed_methods, reason = "nothing is being served yet")]
fn read_secret(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (fs::File::open(path)?, Vec::new());
    let about = file.metadata()?;
    if ![0, geteuid().as_raw()].contains(&about.uid()) {
        return Err(io::Error::other("another user owns it; name a new file to have a token made"));
    }
    check_secret_mode(&about).map_err(io::Error::other)?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}

/// A link never replaces a file, so two gateways that start together end up with the same token.
#[expect(clippy::disallowed_methods, reason = "nothing is being served yet")]
fn make(path: &Path) -> io::Result<()> {
    let draft = path.with_added_extension(format!("{:016x}", rand::random::<u64>()));
    let mut file = create_private(&draft)?;
    writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
    file.sync_all()?;
    let linked = fs::hard_link(&draft, path);
    fs::remove_file(&draft)?;
    match linked {
        Err(why) if why.kind() != ErrorKind::AlreadyExists => Err(why),
        _ => sync_name(path),
    }
}

/// Runs before any route, and before any of the body is read.
pub async fn admit(gateway: Shared, request: Request, next: Next) -> Result<Response, Failure> {
    let headers = request.headers();
    // A browser marks what a page asks for with one of these, and the page cannot remove them.
    if headers.contains_key(ORIGIN) || headers.get("sec-fetch-site").is_some_and(|it| it != "none")
    {
        return Err(Failure::new("web_page", "the gateway answers no web page"));
    }
    if !OPEN_PATHS.contains(&request.uri().path()) && !gateway.token.is_in(headers) {
        let message = "send `Authorization: Bearer TOKEN`, with the text of the token's file";
        return Err(Failure::new("bad_token", message));
    }
    Ok(next.run(request).await)
}
