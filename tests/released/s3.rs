//! A backup to a server that behaves as S3 does under Object Lock and overload.

use super::data::ReleasedData;
use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

static OBJECTS: LazyLock<Mutex<HashMap<Uri, Bytes>>> = LazyLock::new(Mutex::default);
static HAS_STALLED_UPLOAD: AtomicBool = AtomicBool::new(false);
static FIRST_WRITE_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

async fn handle_request(method: Method, uri: Uri, headers: HeaderMap, body: Bytes) -> Response {
    let mut objects = OBJECTS.lock().unwrap();
    if method == Method::PUT {
        if !headers.contains_key("x-amz-checksum-sha256") {
            return StatusCode::BAD_REQUEST.into_response();
        }
        if FIRST_WRITE_TIME.elapsed() < Duration::from_secs(2) {
            return StatusCode::SERVICE_UNAVAILABLE.into_response();
        }
        if !HAS_STALLED_UPLOAD.swap(true, Ordering::Relaxed) {
            return (StatusCode::BAD_REQUEST, "<Error><Code>RequestTimeout</Code></Error>").into_response();
        }
        if violates_condition(&headers, objects.contains_key(&uri).then_some("\"1\"")) {
            return StatusCode::PRECONDITION_FAILED.into_response();
        }
        objects.insert(uri, body);
        return [("etag", "\"1\"")].into_response();
    }
    let Some(object) = objects.get(&uri) else { return StatusCode::NOT_FOUND.into_response() };
    let Some(range) = headers.get("range") else { return ([("etag", "\"1\"")], object.clone()).into_response() };
    let (first, last) = range.to_str().unwrap().trim_start_matches("bytes=").split_once('-').unwrap();
    let content = object.slice(first.parse::<usize>().unwrap()..=last.parse().unwrap());
    (StatusCode::PARTIAL_CONTENT, [("content-range", format!("bytes {first}-{last}/{}", object.len()))], content)
        .into_response()
}

/// `e_tag` is that of the stored object.
fn violates_condition(headers: &HeaderMap, e_tag: Option<&str>) -> bool {
    let has_other_e_tag = headers.get("if-match").is_some_and(|expected| expected.to_str().ok() != e_tag);
    has_other_e_tag || (headers.contains_key("if-none-match") && e_tag.is_some())
}

fn back_up_to_server(router: axum::Router, options: &[&str]) -> std::process::Output {
    let data = ReleasedData::unpack_archive("1");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    // A connection that the server drops is reset.
    let listener = axum::serve::ListenerExt::tap_io(listener, |stream| stream.set_zero_linger().unwrap());
    runtime.spawn(async { axum::serve(listener, router).await });
    let mut command =
        data.create_command("store backup --config cluster/validator-1002-1/node.toml --to s3://bucket/prefix");
    command.args(options).envs([("AWS_ENDPOINT", &*endpoint), ("AWS_ALLOW_HTTP", "true")]);
    // No request may go to the environment's proxy, which would read the credentials in cleartext.
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
    std::thread::spawn(move || proxy.incoming().for_each(drop));
    command
        .env_remove("no_proxy")
        .env_remove("NO_PROXY")
        .envs([("http_proxy", &proxy_url), ("HTTP_PROXY", &proxy_url)]);
    command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]).output().unwrap()
}

#[test]
fn back_up_to_overloaded_bucket_with_object_lock() {
    let output = back_up_to_server(axum::Router::new().fallback(handle_request), &[]);
    assert!(output.status.success(), "{output:?}");
    assert!(OBJECTS.lock().unwrap().keys().any(|uri| uri.path().ends_with("records-00000000")));
}

#[test]
fn repeat_a_conditional_write_after_a_connection_reset() {
    let state = std::sync::Arc::new(Mutex::new((HashMap::<Uri, Bytes>::new(), 0)));
    let handle_request = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let mut guard = state.lock().unwrap();
        let (objects, conditional_write_count) = &mut *guard;
        if method != Method::PUT {
            let Some(object) = objects.get(&uri) else { return StatusCode::NOT_FOUND.into_response() };
            return ([("etag", "\"1\"")], object.clone()).into_response();
        }
        if headers.contains_key("if-match") || headers.contains_key("if-none-match") {
            *conditional_write_count += 1;
            // The probe's first write, and one of the backup itself.
            if [1, 7].contains(conditional_write_count) {
                drop(guard);
                std::panic::resume_unwind(Box::new("drops the connection"));
            }
        }
        if violates_condition(&headers, objects.contains_key(&uri).then_some("\"1\"")) {
            return StatusCode::PRECONDITION_FAILED.into_response();
        }
        objects.insert(uri, body);
        [("etag", "\"1\"")].into_response()
    };
    let output = back_up_to_server(axum::Router::new().fallback(handle_request), &[]);
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("repairing"), "{output:?}");
}

#[test]
fn name_permissions_after_refused_read() {
    let output = back_up_to_server(axum::Router::new().fallback(async || StatusCode::FORBIDDEN), &[]);
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("s3:ListBucket"),
        "{output:?}"
    );
}

/// The first write of an object whose name ends with `/head` meets `replace_head`, which returns what the server stores
/// before it evaluates the condition. Unless `supports_conditions`, the server ignores every condition.
fn back_up_with_conflict(
    supports_conditions: bool,
    options: &[&str],
    replace_head: fn(Bytes) -> Bytes,
) -> (std::process::Output, Vec<Bytes>) {
    let state = std::sync::Arc::new(Mutex::new((HashMap::<Uri, Bytes>::new(), Vec::new())));
    let server_state = state.clone();
    let handle_request = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let (objects, replaced_heads) = &mut *server_state.lock().unwrap();
        let format_e_tag = |object: &Bytes| format!("\"{}\"", orbital_protocol::Hash::compute(object));
        let is_head = |uri: &Uri| uri.path().ends_with("/head");
        if method != Method::PUT {
            let Some(object) = objects.get(&uri) else { return StatusCode::NOT_FOUND.into_response() };
            return ([("etag", format_e_tag(object))], object.clone()).into_response();
        }
        if is_head(&uri) && !objects.keys().any(is_head) {
            objects.insert(uri.clone(), replace_head(body.clone()));
        }
        let e_tag = objects.get(&uri).map(format_e_tag);
        if supports_conditions && violates_condition(&headers, e_tag.as_deref()) {
            return StatusCode::PRECONDITION_FAILED.into_response();
        }
        let replaced = objects.insert(uri.clone(), body.clone());
        if is_head(&uri) {
            replaced_heads.extend(replaced);
        }
        [("etag", format_e_tag(&body))].into_response()
    };
    let output = back_up_to_server(axum::Router::new().fallback(handle_request), options);
    let replaced_heads = state.lock().unwrap().1.clone();
    (output, replaced_heads)
}

#[test]
fn replace_no_head_that_another_backup_has_written_meanwhile() {
    let (output, replaced_heads) = back_up_with_conflict(true, &[], |_| "the head of another backup".into());
    assert_eq!(replaced_heads, Vec::<Bytes>::new());
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("another process"),
        "{output:?}"
    );
}

#[test]
fn accept_a_failed_condition_after_the_own_write() {
    let (output, _) = back_up_with_conflict(true, &[], |head| head);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn replace_no_head_of_another_backup_on_a_server_without_conditional_writes() {
    const OTHER_HEAD: &str = "the head of another backup";
    let (output, replaced_heads) = back_up_with_conflict(false, &[], |_| OTHER_HEAD.into());
    assert!(!replaced_heads.contains(&OTHER_HEAD.into()), "the backup has replaced the head of another one");
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("--allow-unconditional-writes"),
        "{output:?}"
    );
}

#[test]
fn back_up_to_a_server_without_conditional_writes_with_consent() {
    let (output, _) = back_up_with_conflict(false, &["--allow-unconditional-writes"], |head| head);
    assert!(output.status.success(), "{output:?}");
}

/// `format_e_tag` gives the ETag of a digest in the answer to a method. `format_condition` gives the only `If-Match` that holds.
fn back_up_with_e_tags(
    format_e_tag: fn(&Method, String) -> String,
    format_condition: fn(&Uri, String) -> String,
) -> std::process::Output {
    let objects = std::sync::Arc::new(Mutex::new(HashMap::<Uri, Bytes>::new()));
    let handle_request = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let mut objects = objects.lock().unwrap();
        let compute_digest = |object: &Bytes| orbital_protocol::Hash::compute(object).to_string();
        if method != Method::PUT {
            let Some(object) = objects.get(&uri) else { return StatusCode::NOT_FOUND.into_response() };
            return ([("etag", format_e_tag(&method, compute_digest(object)))], object.clone()).into_response();
        }
        let condition = objects.get(&uri).map(|object| format_condition(&uri, compute_digest(object)));
        if violates_condition(&headers, condition.as_deref()) {
            return StatusCode::PRECONDITION_FAILED.into_response();
        }
        objects.insert(uri, body.clone());
        [("etag", format_e_tag(&method, compute_digest(&body)))].into_response()
    };
    back_up_to_server(axum::Router::new().fallback(handle_request), &[])
}

#[test]
fn back_up_to_servers_with_other_e_tag_formats() {
    let weaken_reads =
        |method: &Method, digest| format!("{}\"{digest}\"", if method == Method::GET { "W/" } else { "" });
    for output in [
        back_up_with_e_tags(|_, digest| format!("\"{digest}\""), |_, digest| digest),
        back_up_with_e_tags(|_, digest| digest, |_, digest| format!("\"{digest}\"")),
        back_up_with_e_tags(weaken_reads, |_, digest| format!("\"{digest}\"")),
    ] {
        assert!(
            output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("repairing"),
            "{output:?}"
        );
    }
}

#[test]
fn name_the_remedy_for_a_server_that_refuses_true_conditions() {
    let accept_only_probe = |uri: &Uri, digest| if uri.path().ends_with("probe") { digest } else { String::new() };
    for output in [
        back_up_with_e_tags(|_, digest| digest, |_, _| String::new()),
        back_up_with_e_tags(|_, digest| digest, accept_only_probe),
    ] {
        let messages = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && messages.contains("--allow-unconditional-writes"), "{output:?}");
    }
}
