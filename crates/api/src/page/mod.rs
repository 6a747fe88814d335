//! The operator's page at `/`. Its files are compiled in, and it reads only the public API.

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::Json;
use axum::{Router, routing};
use serde_json::json;
use tidewater_types::{Chain, ValidatorId};

const SCRIPT: &str = "text/javascript";
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html", include_str!("index.html")),
    ("/page/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/page/style.css", "text/css", include_str!("style.css")),
    ("/page/main.js", SCRIPT, include_str!("main.js")),
    ("/page/access.js", SCRIPT, include_str!("access.js")),
    ("/page/dom.js", SCRIPT, include_str!("dom.js")),
    ("/page/graph.js", SCRIPT, include_str!("graph.js")),
    ("/page/search.js", SCRIPT, include_str!("search.js")),
    ("/page/trend.js", SCRIPT, include_str!("trend.js")),
];

/// The page's files, and what it shows of the genesis. Anyone may have these, and none has a figure.
pub(crate) fn router(chain: &Chain, validator: ValidatorId) -> Router {
    let genesis = chain.genesis();
    let facts = Json(json!({
        "validator": validator,
        "name": genesis.name,
        "test": genesis.test,
        "assets": genesis.assets,
    }));
    let router = Router::new().route("/page/chain.json", routing::get(async || facts));
    FILES.into_iter().fold(router, |router, (path, media_type, text)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, "default-src 'self'"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, routing::get(async move || (headers, text)))
    })
}
