//! Requests and replies in RESP2.

use crate::Error;
use std::io::{BufRead, Read};

const MAXIMUM_WORD_COUNT: usize = 16;
const MAXIMUM_WORD_SIZE: usize = 64 << 20;
const MAXIMUM_LINE_SIZE: u64 = 32;

pub const OK: &[u8] = b"+OK\r\n";
pub const NIL: &[u8] = b"$-1\r\n";
pub const REFUSAL_PREFIX: &str = "-ERR invalid request: ";

/// At least one word, of which the first is in upper case.
pub type Request = Vec<Vec<u8>>;

/// Returns `None` at the end of the input, or if it is malformed.
pub fn read_integer(input: &mut impl BufRead, prefix: char, limit: usize) -> Option<usize> {
    let mut line = String::new();
    input.take(MAXIMUM_LINE_SIZE).read_line(&mut line).ok()?;
    let value = line.strip_prefix(prefix)?.strip_suffix("\r\n")?.parse().ok()?;
    (value <= limit).then_some(value)
}

/// Returns `None` at the end of the input, or if it is malformed.
pub fn read_request(input: &mut impl BufRead) -> Option<Request> {
    let mut request = Request::new();
    for _ in 0..read_integer(input, '*', MAXIMUM_WORD_COUNT)? {
        let size = read_integer(input, '$', MAXIMUM_WORD_SIZE)?;
        let mut word = vec![0; size + 2];
        input.read_exact(&mut word).ok()?;
        word.truncate(size);
        request.push(word);
    }
    request.first_mut()?.make_ascii_uppercase();
    Some(request)
}

pub fn encode_integer(prefix: char, value: usize) -> Vec<u8> {
    format!("{prefix}{value}\r\n").into_bytes()
}

pub fn encode_bulk(value: &[u8]) -> Vec<u8> {
    [&encode_integer('$', value.len()), value, b"\r\n"].concat()
}

pub fn encode_array(elements: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut reply = encode_integer('*', elements.len());
    for element in elements {
        reply.append(&mut encode_bulk(element.as_ref()));
    }
    reply
}

/// `failure_class` is `ERR` or `UNKNOWN`.
pub fn encode_error(error: Error, failure_class: &str) -> Vec<u8> {
    match error {
        Error::Aborted => b"-ABORTED conflict\r\n".to_vec(),
        Error::NotPrimary => b"-ABORTED NOTPRIMARY\r\n".to_vec(),
        Error::Failed(message) => {
            format!("-{failure_class} {}\r\n", message.replace(['\r', '\n'], " ")).into_bytes()
        }
    }
}

/// Returns the reply to a request that is invalid, and so never reaches the store.
pub fn refuse_request(cause: &str) -> Vec<u8> {
    format!("{REFUSAL_PREFIX}{cause}\r\n").into_bytes()
}

pub fn is_abort(reply: &[u8]) -> bool {
    reply.starts_with(b"-ABORTED")
}
