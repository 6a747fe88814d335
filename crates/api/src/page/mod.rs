//! The operator's page at `/`. Its files are compiled in, and it reads only the public API.

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::Json;
use axum::routing;
use serde_json::{Value, json};
use tidewater_types::{Asset, Chain, ValidatorId};

use crate::access::{Access, Routes};

const SCRIPT: &str = "text/javascript";
const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html", include_str!("index.html")),
    ("/page/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/page/style.css", "text/css", include_str!("style.css")),
    ("/page/main.js", SCRIPT, include_str!("main.js")),
    ("/page/dom.js", SCRIPT, include_str!("dom.js")),
    ("/page/graph.js", SCRIPT, include_str!("graph.js")),
    ("/page/search.js", SCRIPT, include_str!("search.js")),
    ("/page/trend.js", SCRIPT, include_str!("trend.js")),
];

/// The page's files, and what it shows of the genesis. Anyone may have these, and none has a figure.
pub(crate) fn add_routes(routes: &mut Routes, chain: &Chain, validator: ValidatorId) {
    let facts = Json(facts(chain, validator));
    routes.add("/page/chain.json", Access::Anyone, routing::get(async || facts));
    for (path, media_type, text) in FILES {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, "default-src 'self'"),
            (CACHE_CONTROL, "no-cache"),
        ];
        routes.add(path, Access::Anyone, routing::get(async move || (headers, text)));
    }
}

fn facts(chain: &Chain, validator: ValidatorId) -> Value {
    let genesis = chain.genesis();
    let shown = |asset: &Asset| Asset { name: asset.shown_name(), ..*asset };
    json!({
        "validator": validator,
        "name": genesis.name,
        "test": genesis.test,
        "assets": Vec::from_iter(genesis.assets.iter().map(shown)),
        "quorum": chain.committee().quorum(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A browser hides the space.
    #[test]
    fn the_page_does_not_show_one_asset_as_another() {
        let mut genesis = crate::fixture::chain("ours").genesis().clone();
        genesis.assets.push("USD ".into());
        let facts = facts(&Chain::new(genesis).unwrap(), ValidatorId(0));
        assert_eq!(facts["assets"], json!(["USD", "\"USD \""]));
    }
}
