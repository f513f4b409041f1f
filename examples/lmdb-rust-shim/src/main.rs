//! Serves the `lmdb` crate over isofarm's target protocol. Usage: lmdb-rust-shim PORT DATA_DIRECTORY

use isofarm::{Feature, Options, Result};
use lmdb::{Database, Environment, RwTransaction, Transaction as _, WriteFlags};
use std::path::Path;

struct Store {
    environment: Environment,
    table: Database,
}

struct Transaction<'a>(RwTransaction<'a>, Database);

impl isofarm::Store for Store {
    const LEVELS: &'static [&'static str] = &["serializable"];
    const FEATURES: &'static [Feature] = &[Feature::Delete, Feature::Reset, Feature::LockWaits];

    fn get_build(&self) -> String {
        "lmdb 0.8".to_string()
    }

    fn begin(&self, _: Options) -> Result<Box<dyn isofarm::Transaction + '_>> {
        Ok(Box::new(Transaction(self.environment.begin_rw_txn()?, self.table)))
    }

    fn reset(&self) -> Result<()> {
        let mut transaction = self.environment.begin_rw_txn()?;
        transaction.clear_db(self.table)?;
        Ok(transaction.commit()?)
    }
}

impl isofarm::Transaction for Transaction<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        match self.0.get(self.1, &key) {
            Err(lmdb::Error::NotFound) => Ok(None),
            result => Ok(Some(result?.to_vec())),
        }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        Ok(self.0.put(self.1, &key, &value, WriteFlags::empty())?)
    }

    fn delete(&mut self, key: &[u8]) -> Result<()> {
        match self.0.del(self.1, &key, None) {
            Err(lmdb::Error::NotFound) => Ok(()),
            result => Ok(result?),
        }
    }

    fn commit(self: Box<Self>) -> Result<()> {
        Ok(self.0.commit()?)
    }
}

fn open_store(data_directory: &Path) -> Store {
    let environment = Environment::new().set_map_size(1 << 32).open(data_directory);
    let environment = environment.expect("cannot open the data directory");
    let table = environment.open_db(None).expect("cannot open the table");
    Store { environment, table }
}

fn main() -> std::io::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let port = arguments[1].parse().expect("the first argument must be a port");
    isofarm::serve(open_store(Path::new(&arguments[2])), port)
}
