//! Serves the console's files, which are part of the binary. They hold no data, so they need no
//! credential.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Only the console's own files run or load, and no script can turn a string into markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

/// Expands to the path, the content type and the content of each file.
macro_rules! list_files {
    ($($content_type:literal: $($name:literal)+,)+) => {
        [$($((concat!("/console/", $name), $content_type, include_str!(concat!("../console/", $name)))),+),+]
    };
}

pub(crate) fn create_routes() -> Router {
    let page = ("/", "text/html; charset=utf-8", include_str!("../console/index.html"));
    let assets = list_files! {
        "image/svg+xml": "icon.svg",
        "text/css; charset=utf-8": "base.css" "views.css",
        "text/javascript; charset=utf-8": "api.js" "blob.js" "chart.js" "dom.js" "fork_details.js"
            "fork_tree.js" "forks.js" "format.js" "links.js" "main.js" "nodes.js"
            "overview.js" "promotion.js" "records.js",
    };
    assets.into_iter().chain([page]).fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::REFERRER_POLICY, "no-referrer"),
        ];
        router.route(path, get((headers, content)))
    })
}
