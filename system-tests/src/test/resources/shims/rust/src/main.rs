//! A multi-version store. STORE_MODE is snapshot, lost-update (no conflict check) or locking.

use isofarm::{Error, Feature, Options, Result, Rows};
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

#[cfg(test)]
mod case;

type Value = Option<Vec<u8>>;

#[derive(Default)]
struct Table {
    versions_by_key: BTreeMap<Vec<u8>, BTreeMap<u64, Value>>,
    last_timestamp: u64,
}

#[derive(Default)]
struct Store<const IS_LOCKING: bool> {
    table: Mutex<Table>,
    transaction_mutex: Mutex<()>,
}

struct Transaction<'a> {
    table: &'a Mutex<Table>,
    snapshot: u64,
    writes: BTreeMap<Vec<u8>, Value>,
    savepoints: BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, Value>>,
    _guard: Option<MutexGuard<'a, ()>>,
}

fn get_mode() -> String {
    std::env::var("STORE_MODE").unwrap()
}

impl<const IS_LOCKING: bool> isofarm::Store for Store<IS_LOCKING> {
    const LEVELS: &'static [&'static str] = &["snapshot-isolation", "read-committed"];
    const FEATURES: &'static [Feature] = if IS_LOCKING {
        &[Feature::LockWaits, Feature::Reset]
    } else {
        &[
            Feature::ReadOnly,
            Feature::Delete,
            Feature::Scan,
            Feature::Append,
            Feature::GetForUpdate,
            Feature::ReverseScan,
            Feature::ScanLimit,
            Feature::DeleteRange,
            Feature::Savepoint,
            Feature::PutIf,
            Feature::Reset,
        ]
    };
    const TASKS: &'static [&'static str] = &["compact"];

    fn get_build(&self) -> String {
        get_mode()
    }

    fn begin(&self, _: Options) -> Result<Box<dyn isofarm::Transaction + '_>> {
        let _guard = IS_LOCKING.then(|| self.transaction_mutex.lock().unwrap());
        let snapshot = self.table.lock().unwrap().last_timestamp;
        Ok(Box::new(Transaction {
            table: &self.table,
            snapshot,
            writes: BTreeMap::new(),
            savepoints: BTreeMap::new(),
            _guard,
        }))
    }

    fn reset(&self) -> Result<()> {
        self.table.lock().unwrap().versions_by_key.clear();
        Ok(())
    }

    fn run_task(&self, _: &str) -> Result<()> {
        Ok(())
    }
}

impl Transaction<'_> {
    fn check_conflict(&self, table: &mut Table, key: &[u8]) -> Result<()> {
        let versions = table.versions_by_key.entry(key.to_vec()).or_default();
        if versions.range(self.snapshot + 1..).next().is_some() && get_mode() == "snapshot" {
            return Err(Error::Aborted);
        }
        Ok(())
    }

    fn write_value(&mut self, key: &[u8], value: Value) -> Result<()> {
        self.writes.insert(key.to_vec(), value);
        self.check_conflict(&mut self.table.lock().unwrap(), key)
    }
}

impl isofarm::Transaction for Transaction<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Value> {
        let table = self.table.lock().unwrap();
        let versions = table.versions_by_key.get(key);
        let version = versions.and_then(|versions| versions.range(..=self.snapshot).next_back());
        Ok(self.writes.get(key).or(version.map(|(_, value)| value)).cloned().flatten())
    }

    fn get_for_update(&mut self, key: &[u8]) -> Result<Value> {
        self.get(key)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.write_value(key, Some(value.to_vec()))
    }

    fn delete(&mut self, key: &[u8]) -> Result<()> {
        self.write_value(key, None)
    }

    fn append(&mut self, key: &[u8], suffix: &[u8]) -> Result<()> {
        let prefix = self.get(key)?.unwrap_or_default();
        self.put(key, &[&prefix, suffix].concat())
    }

    fn scan(&mut self, start: &[u8], end: &[u8]) -> Result<Rows> {
        let table = self.table.lock().unwrap();
        let range = table.versions_by_key.range(start.to_vec()..end.to_vec());
        let keys: Vec<_> = range.map(|(key, _)| key.clone()).collect();
        drop(table);
        Ok(keys.into_iter().filter_map(|key| Some((key.clone(), self.get(&key).ok()??))).collect())
    }

    fn scan_with(
        &mut self,
        start: &[u8],
        end: &[u8],
        is_reverse: bool,
        limit: usize,
    ) -> Result<Rows> {
        let mut rows = self.scan(start, end)?;
        if is_reverse {
            rows.reverse();
        }
        rows.truncate(limit);
        Ok(rows)
    }

    fn delete_range(&mut self, start: &[u8], end: &[u8]) -> Result<()> {
        self.scan(start, end)?.iter().try_for_each(|(key, _)| self.delete(key))
    }

    fn savepoint(&mut self, name: &[u8]) -> Result<()> {
        self.savepoints.insert(name.to_vec(), self.writes.clone());
        Ok(())
    }

    fn rollback_to(&mut self, name: &[u8]) -> Result<()> {
        let writes = self.savepoints.get(name).ok_or(Error::Failed("no such savepoint".into()))?;
        self.writes = writes.clone();
        Ok(())
    }

    fn put_if(&mut self, key: &[u8], expected: &[u8], value: &[u8]) -> Result<bool> {
        if self.get(key)?.as_deref() != Some(expected) {
            return Ok(false);
        }
        self.put(key, value).map(|()| true)
    }

    fn commit(self: Box<Self>) -> Result<()> {
        let table = &mut *self.table.lock().unwrap();
        self.writes.keys().try_for_each(|key| self.check_conflict(table, key))?;
        table.last_timestamp += 1;
        for (key, value) in self.writes {
            table.versions_by_key.entry(key).or_default().insert(table.last_timestamp, value);
        }
        Ok(())
    }
}

#[cfg(test)]
#[allow(dead_code)]
fn open_store(_: &std::path::Path) -> Store<false> {
    Store::default()
}

fn main() -> std::io::Result<()> {
    let port = std::env::args().nth(1).unwrap().parse().unwrap();
    match get_mode().as_str() {
        "locking" => isofarm::serve(Store::<true>::default(), port),
        _ => isofarm::serve(Store::<false>::default(), port),
    }
}
