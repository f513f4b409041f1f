//! A store whose replies show the order of its calls; see ShimScheduleIT.
//! Usage: store TIMEOUT_MILLIS SCRIPT

use isofarm::{Error, Feature, Options, Result};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread::sleep;
use std::time::{Duration, Instant};

static EVENT_COUNT: AtomicU32 = AtomicU32::new(0);
static OPEN_COUNT: AtomicU32 = AtomicU32::new(0);

struct Store;
struct Transaction(Options);

impl isofarm::Store for Store {
    const LEVELS: &'static [&'static str] = &["serializable"];
    const FEATURES: &'static [Feature] = &[Feature::LockWaits];

    fn get_build(&self) -> String {
        String::new()
    }

    fn begin(&self, options: Options) -> Result<Box<dyn isofarm::Transaction + '_>> {
        OPEN_COUNT.fetch_add(1, SeqCst);
        Ok(Box::new(Transaction(options)))
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        OPEN_COUNT.fetch_sub(1, SeqCst);
    }
}

fn count_event() -> u32 {
    EVENT_COUNT.fetch_add(1, SeqCst) + 1
}

impl isofarm::Transaction for Transaction {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        if key == b"abort" {
            return Err(Error::Aborted);
        } else if key == b"slow" {
            let start = Instant::now();
            while start.elapsed() < Duration::from_millis(300) {}
            let event = count_event();
            while EVENT_COUNT.load(SeqCst) == event {
                sleep(Duration::from_millis(20));
            }
            sleep(Duration::from_millis(300));
        }
        Ok(Some(count_event().to_string().into_bytes()))
    }

    fn put(&mut self, _: &[u8], _: &[u8]) -> Result<()> {
        while OPEN_COUNT.load(SeqCst) > 1 {
            if self.0.is_cancelled() {
                return Err(Error::Failed("cancelled".to_string()));
            }
            sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    fn commit(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}

fn main() -> std::result::Result<(), String> {
    let arguments: Vec<_> = std::env::args().collect();
    isofarm::run_case(Store, false, arguments[1].parse().unwrap(), &arguments[2])
}
