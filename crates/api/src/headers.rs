//! Refuses headers that change what a request or its body means, and that are not implemented.
//!
//! A server may ignore most headers, but not these: a resumed upload would be paid as a whole cycle,
//! and a conditional one whatever its condition. Validators and the gateway share the list.

use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Method};
use tidewater_types::api::{ApiError, Code};

const WHOLE: &str = "send the whole body in one request";
const PLAIN: &str = "send the body as it is, neither compressed nor encoded";
const ALWAYS: &str = "leave the condition out, since any request is safe to repeat";
const METHOD: &str = "use the method itself";

/// Each header, the values with which it changes nothing, and what to do instead.
const UNIMPLEMENTED: [(&str, &[&str], &str); 15] = [
    ("content-range", &[], WHOLE),
    ("x-update-range", &[], WHOLE),
    ("upload-offset", &[], WHOLE),
    ("upload-complete", &["?1"], WHOLE),
    ("upload-incomplete", &["?0"], WHOLE),
    ("content-encoding", &["identity", ""], PLAIN),
    ("transfer-encoding", &["chunked"], PLAIN),
    ("content-transfer-encoding", &["binary", "8bit", "7bit"], PLAIN),
    ("if", &[], ALWAYS),
    ("if-match", &[], ALWAYS),
    ("if-unmodified-since", &[], ALWAYS),
    ("expect", &["100-continue"], "leave it out"),
    ("x-http-method-override", &[], METHOD),
    ("x-http-method", &[], METHOD),
    ("x-method-override", &[], METHOD),
];

/// A read that ignores these gives its whole answer, as RFC 9110 allows. A write cannot.
const ONLY_ON_READS: [(&str, &[&str], &str); 4] = [
    ("range", &[], WHOLE),
    ("if-range", &[], ALWAYS),
    ("if-none-match", &[], ALWAYS),
    ("if-modified-since", &[], ALWAYS),
];

/// Fails with `bad_request` or `unsupported_media_type` if the request cannot be taken at its word.
pub fn check_headers(method: &Method, headers: &HeaderMap) -> Result<(), ApiError> {
    let on_writes = ONLY_ON_READS.iter().filter(|_| !method.is_safe());
    for &(name, harmless, advice) in UNIMPLEMENTED.iter().chain(on_writes) {
        for value in headers.get_all(name) {
            let value = String::from_utf8_lossy(value.as_bytes());
            if !harmless.iter().any(|it| value.trim().eq_ignore_ascii_case(it)) {
                let code =
                    if advice == PLAIN { Code::UnsupportedMediaType } else { Code::BadRequest };
                let message = format!("`{name}: {value:.80}` is not implemented; {advice}");
                return Err(ApiError::new(code, message));
            }
        }
    }
    let mut types = headers.get_all(CONTENT_TYPE).iter().filter_map(|it| it.to_str().ok());
    if types.any(|it| it.to_ascii_lowercase().starts_with("multipart/")) {
        let message = format!("a multipart body is not implemented; {PLAIN}");
        return Err(ApiError::new(Code::UnsupportedMediaType, message));
    }
    Ok(())
}

/// The charset that `Content-Type` names.
pub fn charset_of(headers: &HeaderMap) -> Option<&str> {
    let parameters = headers.get(CONTENT_TYPE)?.to_str().ok()?.split(';').skip(1);
    let mut pairs = parameters.filter_map(|it| it.split_once('='));
    let (_, charset) = pairs.find(|(name, _)| name.trim().eq_ignore_ascii_case("charset"))?;
    Some(charset.trim().trim_matches('"'))
}
