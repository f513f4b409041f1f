// Usage: store DEFECT NUMBER
use std::sync::{Arc, Mutex};

struct Log<T>(Vec<T>);

impl<T: Copy> Log<T> {
    fn read_entry(&self, index: usize) -> T { self.0[index] }
    fn read_last(&self) -> T { *self.0.last().unwrap() }
    fn truncate(&self, length: usize) { assert_eq!(self.0.len(), length, "log of {length} entries"); }
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let number: usize = arguments[2].parse().unwrap();
    let log = Arc::new(Mutex::new(Log::<u64>(Vec::new())));
    let shared = log.clone();
    match arguments[1].as_str() {
        "index" => drop(log.lock().unwrap().read_entry(number)),
        "unwrap" => drop(log.lock().unwrap().read_last()),
        "assertion" => log.lock().unwrap().truncate(number),
        _ => {
            let _ = std::thread::spawn(move || shared.lock().unwrap().read_entry(number)).join();
            drop(log.lock().unwrap());
        }
    }
}
