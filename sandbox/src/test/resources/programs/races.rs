// One thread adds 1 to a counter after 10 ms and another after 20 ms. The program prints 2, unless
// the first is suspended between its load and its store.
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

static COUNTER: Mutex<u64> = Mutex::new(0);
static ATOMIC: AtomicU64 = AtomicU64::new(0);

fn store_counter(value: u64) {
    *COUNTER.lock().unwrap() = value;
}

#[inline(never)]
fn increment_with_mutex() {
    let value = *COUNTER.lock().unwrap();
    store_counter(value + 1);
}

#[inline(never)]
fn increment_with_atomic() {
    let value = ATOMIC.load(SeqCst);
    ATOMIC.store(value + 1, SeqCst);
}

fn main() {
    let is_atomic = std::env::args().any(|argument| argument == "atomic");
    let increment = if is_atomic { increment_with_atomic } else { increment_with_mutex };
    let workers = [10, 20].map(|millis| {
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(millis));
            increment();
        })
    });
    for worker in workers {
        worker.join().unwrap();
    }
    println!("{}", *COUNTER.lock().unwrap() + ATOMIC.load(SeqCst));
}
