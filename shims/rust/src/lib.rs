//! Serves a transactional key-value store over isofarm's target protocol.
//!
//! Implement [`Store`] and [`Transaction`], and call [`serve`]. The crate supplies framing, a thread
//! for each session, rollback on disconnect, and batches. [`run_case`] runs an exported regression
//! test. A panic in the store ends the process, so that isofarm reports it as a crash.

#![forbid(unsafe_code)]

mod batch;
mod regression;
mod resp;
mod server;
mod session;
mod waits;

pub use regression::run_case;
pub use server::serve;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::Arc;

/// Why a call did not succeed. `?` converts any other error to `Failed`.
#[derive(Debug)]
pub enum Error {
    /// A conflict, a deadlock or a lock timeout. The transaction must not commit afterwards.
    Aborted,
    /// As `Aborted`, because only the primary serves the transaction. isofarm looks for it.
    NotPrimary,
    /// A failure of the target, or an unknown outcome if `commit` returns it.
    Failed(String),
}

impl<E: std::error::Error> From<E> for Error {
    fn from(error: E) -> Self {
        Error::Failed(error.to_string())
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// The keys and values of a scan, in order.
pub type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// An optional part of the protocol. Each without a comment needs the method of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// `begin` accepts [`Options::is_read_only`].
    ReadOnly,
    /// A call can wait for another transaction. A sleeping thread then counts as blocked.
    LockWaits,
    Delete,
    Scan,
    Append,
    GetForUpdate,
    Reset,
    /// [`Transaction::scan_with`] heeds `is_reverse`.
    ReverseScan,
    /// [`Transaction::scan_with`] heeds `limit`.
    ScanLimit,
    DeleteRange,
    /// Needs [`Transaction::savepoint`] and [`Transaction::rollback_to`].
    Savepoint,
    PutIf,
}

/// The arguments of `BEGIN`.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Options {
    pub level: &'static str,
    pub is_read_only: bool,
    is_closed: Arc<AtomicBool>,
}

impl Options {
    /// Returns whether the client has disconnected. A lock wait without a timeout must poll this.
    pub fn is_cancelled(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }
}

/// A database. Never retry a transaction.
pub trait Store: Send + Sync + 'static {
    /// The supported isolation levels, such as `"serializable"`.
    const LEVELS: &'static [&'static str];
    const FEATURES: &'static [Feature] = &[];
    /// The names that [`Store::run_task`] accepts.
    const TASKS: &'static [&'static str] = &[];

    /// Identifies the database's version.
    fn get_build(&self) -> String;

    fn begin(&self, options: Options) -> Result<Box<dyn Transaction + '_>>;

    /// Removes all keys, while no transaction is open.
    fn reset(&self) -> Result<()> {
        report_missing("reset")
    }

    /// Runs a background task, such as a compaction, to its end.
    fn run_task(&self, _name: &str) -> Result<()> {
        report_missing("run_task")
    }
}

/// An open transaction, which stays on one thread. Dropping it must roll it back.
pub trait Transaction {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>>;

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()>;

    fn commit(self: Box<Self>) -> Result<()>;

    fn delete(&mut self, _key: &[u8]) -> Result<()> {
        report_missing("delete")
    }

    /// Reads the keys from `start` up to but excluding `end`, which is greater.
    fn scan(&mut self, _start: &[u8], _end: &[u8]) -> Result<Rows> {
        report_missing("scan")
    }

    fn append(&mut self, _key: &[u8], _suffix: &[u8]) -> Result<()> {
        report_missing("append")
    }

    fn get_for_update(&mut self, _key: &[u8]) -> Result<Option<Vec<u8>>> {
        report_missing("get_for_update")
    }

    /// Reads the first `limit` rows of the range, from the greatest key down if `is_reverse`. Only
    /// a scan with an option calls this method; `limit` is `usize::MAX` for none.
    fn scan_with(
        &mut self,
        _start: &[u8],
        _end: &[u8],
        _is_reverse: bool,
        _limit: usize,
    ) -> Result<Rows> {
        report_missing("scan_with")
    }

    /// Deletes the keys from `start` up to but excluding `end`, which is greater.
    fn delete_range(&mut self, _start: &[u8], _end: &[u8]) -> Result<()> {
        report_missing("delete_range")
    }

    fn savepoint(&mut self, _name: &[u8]) -> Result<()> {
        report_missing("savepoint")
    }

    /// Undoes the writes since the savepoint, which remains, and discards later savepoints.
    fn rollback_to(&mut self, _name: &[u8]) -> Result<()> {
        report_missing("rollback_to")
    }

    /// Writes `value` if `key` exists with the value `expected`, and returns whether it did.
    fn put_if(&mut self, _key: &[u8], _expected: &[u8], _value: &[u8]) -> Result<bool> {
        report_missing("put_if")
    }
}

fn report_missing<T>(method: &str) -> Result<T> {
    Err(Error::Failed(format!("the shim does not implement {method}")))
}
