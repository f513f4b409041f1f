//! The sessions' threads and their connections.

use crate::batch::Batch;
use crate::resp::{encode_integer, read_request, Request};
use crate::session::Session;
use crate::waits::ThreadMonitor;
use crate::{Feature, Store};
use std::collections::BTreeMap;
use std::io::{self, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::panic::{catch_unwind, AssertUnwindSafe};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{channel, Sender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::{process, thread};

/// The exit code of a Rust program whose main thread panics.
const PANIC_EXIT_CODE: i32 = 101;

pub struct Queue {
    sender: Sender<Request>,
    is_closed: Arc<AtomicBool>,
    monitor: Option<Arc<ThreadMonitor>>,
    /// The requests without a reply.
    pub pending_count: usize,
}

impl Queue {
    pub fn submit_request(&mut self, request: Request) {
        self.pending_count += 1;
        self.sender.send(request).expect("a session's thread outlives its queue");
    }
}

#[derive(Default)]
pub struct State {
    pub queues_by_id: BTreeMap<usize, Queue>,
    pub batch: Option<Batch>,
    last_id: usize,
}

pub struct Server<S> {
    pub store: S,
    /// The transactions that are open or beginning.
    pub open_count: AtomicUsize,
    pub batch_ended: Condvar,
    state: Mutex<State>,
}

/// Listens on `port` at 127.0.0.1, and returns only if that or an accept fails.
pub fn serve(store: impl Store, port: u16) -> io::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    let server = Server::new(store);
    loop {
        let (connection, _) = listener.accept()?;
        let server = Arc::clone(&server);
        thread::spawn(move || server.serve_connection(connection));
    }
}

impl<S: Store> Server<S> {
    pub fn new(store: S) -> Arc<Self> {
        Arc::new(Server {
            store,
            open_count: AtomicUsize::new(0),
            batch_ended: Condvar::new(),
            state: Mutex::default(),
        })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no call of the store holds the mutex")
    }

    /// Only reads, so that it notices a disconnect while a statement is blocked.
    fn serve_connection(self: &Arc<Self>, connection: TcpStream) {
        // The reader sees a failed connection too, so errors of the other calls are ignored.
        let _ = connection.set_nodelay(true);
        let connection = Arc::new(connection);
        let writer = Arc::clone(&connection);
        let id = self.open_session(move |reply| drop((&*writer).write_all(&reply)));
        let mut reader = BufReader::new(&*connection);
        while let Some(request) = read_request(&mut reader) {
            self.submit_request(id, request);
        }
        self.close_session(id);
    }

    /// Starts a thread that executes requests until its session is closed, and then rolls back.
    pub fn open_session(self: &Arc<Self>, send_reply: impl Fn(Vec<u8>) + Send + 'static) -> usize {
        let (sender, requests) = channel::<Request>();
        let is_closed = Arc::new(AtomicBool::new(false));
        let mut state = self.lock_state();
        state.last_id += 1;
        let id = state.last_id;
        let queue =
            Queue { sender, is_closed: Arc::clone(&is_closed), monitor: None, pending_count: 0 };
        state.queues_by_id.insert(id, queue);
        let server = Arc::clone(self);
        thread::spawn(move || {
            let run_requests = AssertUnwindSafe(|| {
                let mut session = Session::new(&server, id, is_closed);
                let monitor =
                    S::FEATURES.contains(&Feature::LockWaits).then(|| server.monitor_thread(id));
                for request in requests {
                    monitor.iter().for_each(|monitor| monitor.count_transition());
                    let reply = session.execute_request(&request);
                    monitor.iter().for_each(|monitor| monitor.count_transition());
                    if !server.complete_request(id, &reply) {
                        send_reply(reply);
                    }
                }
                session.roll_back();
            });
            if catch_unwind(run_requests).is_err() {
                process::exit(PANIC_EXIT_CODE);
            }
        });
        id
    }

    fn monitor_thread(&self, id: usize) -> Arc<ThreadMonitor> {
        let monitor = Arc::new(ThreadMonitor::monitor_current_thread());
        if let Some(queue) = self.lock_state().queues_by_id.get_mut(&id) {
            queue.monitor = Some(Arc::clone(&monitor));
        }
        monitor
    }

    /// Returns the reply to `WAITS`. The holders are unknown, and no session has identifier 0.
    pub fn list_waits(&self) -> Vec<u8> {
        let state = self.lock_state();
        let waits: Vec<_> = (state.queues_by_id.iter())
            .filter(|(_, queue)| queue.monitor.iter().any(|monitor| monitor.is_blocked()))
            .flat_map(|(id, _)| [encode_integer(':', *id), encode_integer(':', 0)])
            .collect();
        [encode_integer('*', waits.len()), waits.concat()].concat()
    }

    pub fn submit_request(&self, id: usize, request: Request) {
        if let Some(queue) = self.lock_state().queues_by_id.get_mut(&id) {
            queue.submit_request(request);
        }
    }

    pub fn close_session(&self, id: usize) {
        if let Some(queue) = self.lock_state().queues_by_id.remove(&id) {
            queue.is_closed.store(true, Ordering::Relaxed);
        }
    }

    /// Returns whether a batch took the reply.
    fn complete_request(&self, id: usize, reply: &[u8]) -> bool {
        let State { queues_by_id, batch, .. } = &mut *self.lock_state();
        if let Some(queue) = queues_by_id.get_mut(&id) {
            queue.pending_count -= 1;
        }
        match batch {
            Some(batch) if batch.current_id == Some(id) => {
                batch.accept_reply(reply, queues_by_id);
                if batch.current_id.is_none() {
                    self.batch_ended.notify_one();
                }
                true
            }
            _ => false,
        }
    }
}
