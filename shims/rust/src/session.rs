//! Turns one session's requests into calls on the store, and their results into replies.

use crate::batch::{execute_batch, PROGRESS_TIMEOUT};
use crate::resp::{self, refuse_request, Request};
use crate::server::Server;
use crate::{Error, Feature, Options, Result, Store, Transaction};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Session<'a, S> {
    server: &'a Server<S>,
    id: usize,
    is_closed: Arc<AtomicBool>,
    transaction: Option<Box<dyn Transaction + 'a>>,
    is_read_only: bool,
}

impl<'a, S: Store> Session<'a, S> {
    pub fn new(server: &'a Server<S>, id: usize, is_closed: Arc<AtomicBool>) -> Self {
        Session { server, id, is_closed, transaction: None, is_read_only: false }
    }

    pub fn execute_request(&mut self, request: &Request) -> Vec<u8> {
        let words: Vec<&[u8]> = request.iter().map(Vec::as_slice).collect();
        self.dispatch_request(&words).unwrap_or_else(|error| {
            if matches!(error, Error::Aborted | Error::NotPrimary) {
                self.roll_back();
            }
            resp::encode_error(error, if words[0] == b"COMMIT" { "UNKNOWN" } else { "ERR" })
        })
    }

    pub fn roll_back(&mut self) {
        if let Some(transaction) = self.transaction.take() {
            drop(transaction);
            self.count_end();
        }
    }

    fn count_end(&self) {
        self.server.open_count.fetch_sub(1, Ordering::SeqCst);
    }

    fn dispatch_request(&mut self, words: &[&[u8]]) -> Result<Vec<u8>> {
        let store = &self.server.store;
        match (words, &mut self.transaction) {
            ([b"PING"], _) => Ok(b"+PONG\r\n".to_vec()),
            ([b"BUILD"], _) => Ok(resp::encode_bulk(store.get_build().as_bytes())),
            ([b"FEATURES"], _) => Ok(resp::encode_array(&list_features::<S>())),
            ([b"SESSION"], _) => Ok(resp::encode_integer(':', self.id)),
            ([b"TASKS"], _) => Ok(resp::encode_array(S::TASKS)),
            ([b"WAITS"], _) => Ok(self.server.list_waits()),
            ([b"BATCH", steps], _) => Ok(execute_batch(self.server, self.id, steps)),
            ([b"ROLLBACK"], _) => {
                self.roll_back();
                Ok(resp::OK.to_vec())
            }
            ([b"COMMIT"], open @ Some(_)) => {
                let result = open.take().map_or(Ok(()), |transaction| transaction.commit());
                self.count_end();
                result.map(encode_success)
            }
            (_, Some(open)) => execute_statement(open.as_mut(), self.is_read_only, words),
            ([b"BEGIN", level], None) => self.begin_transaction(level, false),
            ([b"BEGIN", level, b"read-only"], None) if S::FEATURES.contains(&Feature::ReadOnly) => {
                self.begin_transaction(level, true)
            }
            ([b"MAINTAIN", name], None) => match find_name(S::TASKS, name) {
                Some(name) => store.run_task(name).map(encode_success),
                None => Ok(refuse_request("unknown task")),
            },
            ([b"RESET"], None) => self.reset_store(),
            _ => Ok(refuse_request("unknown command, wrong arguments, or no open transaction")),
        }
    }

    fn begin_transaction(&mut self, level: &[u8], is_read_only: bool) -> Result<Vec<u8>> {
        let level = match find_name(S::LEVELS, level) {
            Some(level) => level,
            None => return Ok(refuse_request("unsupported isolation level")),
        };
        let options = Options { level, is_read_only, is_closed: Arc::clone(&self.is_closed) };
        self.server.open_count.fetch_add(1, Ordering::SeqCst);
        let result = self.server.store.begin(options);
        if result.is_err() {
            self.count_end();
        }
        self.transaction = Some(result?);
        self.is_read_only = is_read_only;
        Ok(resp::OK.to_vec())
    }

    /// First waits for the sessions whose connections were closed just before a `RESET`.
    fn reset_store(&self) -> Result<Vec<u8>> {
        let start = Instant::now();
        while self.server.open_count.load(Ordering::SeqCst) > 0 {
            if start.elapsed() > ROLLBACK_TIMEOUT {
                return Ok(refuse_request("RESET while a transaction is open"));
            }
            thread::sleep(PROGRESS_TIMEOUT);
        }
        self.server.store.reset().map(encode_success)
    }
}

fn execute_statement(
    open: &mut dyn Transaction,
    is_read_only: bool,
    words: &[&[u8]],
) -> Result<Vec<u8>> {
    match words {
        [b"GET", key] => open.get(key).map(encode_value),
        [b"SCAN", start, end, options @ ..] => {
            let rows = match parse_scan_options(options) {
                None => return Ok(refuse_request("unsupported option of SCAN")),
                Some(_) if start >= end => Vec::new(),
                Some(_) if options.is_empty() => open.scan(start, end)?,
                Some((is_reverse, limit)) => open.scan_with(start, end, is_reverse, limit)?,
            };
            let elements: Vec<_> = rows.into_iter().flat_map(|(key, value)| [key, value]).collect();
            Ok(resp::encode_array(&elements))
        }
        [b"SAVEPOINT", name] => open.savepoint(name).map(encode_success),
        [b"ROLLBACKTO", name] => open.rollback_to(name).map(encode_success),
        _ if is_read_only => Ok(refuse_request("only reads are valid in a read-only transaction")),
        [b"GETFORUPDATE", key] => open.get_for_update(key).map(encode_value),
        [b"PUT", key, value] => open.put(key, value).map(encode_success),
        [b"APPEND", key, suffix] => open.append(key, suffix).map(encode_success),
        [b"DELETE", key] => open.delete(key).map(encode_success),
        [b"DELETERANGE", start, end] if start >= end => Ok(resp::OK.to_vec()),
        [b"DELETERANGE", start, end] => open.delete_range(start, end).map(encode_success),
        [b"PUTIF", key, expected, value] => {
            Ok(resp::encode_integer(':', open.put_if(key, expected, value)?.into()))
        }
        _ => Ok(refuse_request("unknown command, wrong arguments, or a transaction is open")),
    }
}

/// Parses `[REVERSE] [LIMIT count]`.
fn parse_scan_options(words: &[&[u8]]) -> Option<(bool, usize)> {
    let is_reverse = words.first().map_or(false, |word| word.eq_ignore_ascii_case(b"REVERSE"));
    let limit = match &words[usize::from(is_reverse)..] {
        [] => usize::MAX,
        [name, count] if name.eq_ignore_ascii_case(b"LIMIT") => {
            std::str::from_utf8(count).ok()?.parse().ok()?
        }
        _ => return None,
    };
    (limit > 0).then_some((is_reverse, limit))
}

fn encode_success(_: ()) -> Vec<u8> {
    resp::OK.to_vec()
}

fn encode_value(value: Option<Vec<u8>>) -> Vec<u8> {
    value.map_or_else(|| resp::NIL.to_vec(), |value| resp::encode_bulk(&value))
}

fn find_name(names: &[&'static str], expected: &[u8]) -> Option<&'static str> {
    names.iter().copied().find(|name| name.as_bytes() == expected)
}

fn list_features<S: Store>() -> Vec<&'static str> {
    let names = S::FEATURES.iter().map(|feature| match feature {
        Feature::ReadOnly => "read-only",
        Feature::LockWaits => "waits",
        Feature::Delete => "delete",
        Feature::Scan => "scan",
        Feature::Append => "append",
        Feature::GetForUpdate => "lock",
        Feature::Reset => "reset",
        Feature::ReverseScan => "reverse-scan",
        Feature::ScanLimit => "scan-limit",
        Feature::DeleteRange => "delete-range",
        Feature::Savepoint => "savepoint",
        Feature::PutIf => "conditional-put",
    });
    let batch = (!S::FEATURES.contains(&Feature::LockWaits)).then_some("batch");
    names.chain(batch).chain(S::TASKS.first().map(|_| "maintain")).collect()
}
