//! `WAITS`, from the kernel's states of the sessions' threads.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Tells whether one thread sleeps inside a request. The kernel makes a waiter runnable inside the
/// call that releases its lock, so the answer is never stale.
pub struct ThreadMonitor {
    stat_file: File,
    /// Odd during a request.
    transition_count: AtomicUsize,
}

impl ThreadMonitor {
    pub fn monitor_current_thread() -> Self {
        let stat_file =
            File::open("/proc/thread-self/stat").expect("cannot open /proc/thread-self/stat");
        ThreadMonitor { stat_file, transition_count: AtomicUsize::new(0) }
    }

    /// Marks the start or the end of a request.
    pub fn count_transition(&self) {
        self.transition_count.fetch_add(1, Ordering::SeqCst);
    }

    pub fn is_blocked(&self) -> bool {
        let count = self.transition_count.load(Ordering::SeqCst);
        let mut stat = [0; 64];
        count & 1 == 1
            && self.stat_file.read_at(&mut stat, 0).is_ok()
            && matches!(stat.rsplit(|byte| *byte == b')').next(), Some([b' ', b'S', ..]))
            && self.transition_count.load(Ordering::SeqCst) == count
    }
}
