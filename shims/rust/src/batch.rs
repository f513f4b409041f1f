//! `BATCH`. The session that completes a step starts the next one.

use crate::resp::{self, Request};
use crate::server::{Queue, Server};
use crate::Store;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A step that takes this long may be blocked. If it is only slow, a round trip adds little to it.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_micros(500);
const MAXIMUM_REPLY_SIZE: usize = 1 << 20;

#[derive(Default)]
pub struct Batch {
    /// The session that executes a step, or `None` once the batch has ended.
    pub current_id: Option<usize>,
    steps: VecDeque<(usize, Request)>,
    replies: Vec<u8>,
    reply_count: usize,
    aborted_ids: BTreeSet<usize>,
}

pub fn execute_batch<S: Store>(server: &Server<S>, sender_id: usize, mut input: &[u8]) -> Vec<u8> {
    let mut batch = Batch::default();
    while !input.is_empty() {
        match (resp::read_integer(&mut input, ':', usize::MAX), resp::read_request(&mut input)) {
            (Some(id), Some(request)) => batch.steps.push_back((id, request)),
            _ => return resp::refuse_request("malformed step in BATCH"),
        }
    }
    let mut state = server.lock_state();
    if state.batch.is_some() {
        return resp::refuse_request("another BATCH is in progress");
    }
    // Any step could unblock an unanswered statement, which must end the batch.
    if state.queues_by_id.iter().any(|(id, queue)| *id != sender_id && queue.pending_count > 0) {
        batch.steps.truncate(1);
    }
    batch.start_step(&mut state.queues_by_id);
    while batch.current_id.is_some() {
        let previous_count = batch.reply_count;
        state.batch = Some(batch);
        let (guard, wait) = server
            .batch_ended
            .wait_timeout(state, PROGRESS_TIMEOUT)
            .expect("no call of the store holds the mutex");
        state = guard;
        batch = state.batch.take().expect("only the sender removes its batch");
        if wait.timed_out() && batch.reply_count == previous_count {
            batch.add_reply(b"+PENDING\r\n");
            batch.current_id = None;
        }
    }
    [&resp::encode_integer('*', batch.reply_count + 1), &batch.replies, resp::NIL].concat()
}

impl Batch {
    pub fn accept_reply(&mut self, reply: &[u8], queues_by_id: &mut BTreeMap<usize, Queue>) {
        self.add_reply(reply);
        if resp::is_abort(reply) {
            self.aborted_ids.extend(self.current_id);
        } else if reply.starts_with(b"-") {
            self.steps.clear();
        }
        self.start_step(queues_by_id);
    }

    fn add_reply(&mut self, reply: &[u8]) {
        self.replies.extend_from_slice(reply);
        self.reply_count += 1;
    }

    fn start_step(&mut self, queues_by_id: &mut BTreeMap<usize, Queue>) {
        self.current_id = None;
        while let Some((id, request)) = self.steps.pop_front() {
            let queue = match queues_by_id.get_mut(&id) {
                Some(queue)
                    if queue.pending_count == 0 && self.replies.len() < MAXIMUM_REPLY_SIZE =>
                {
                    queue
                }
                _ => return,
            };
            if request[0] == b"BEGIN" || request[0] == b"MAINTAIN" {
                self.aborted_ids.remove(&id);
            }
            if !self.aborted_ids.contains(&id) {
                self.current_id = Some(id);
                return queue.submit_request(request);
            }
            self.add_reply(b"+SKIPPED\r\n");
        }
    }
}
