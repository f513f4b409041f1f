//! Runs the scripts of `isofarm export --format rust`.

use crate::batch::PROGRESS_TIMEOUT;
use crate::resp::{encode_integer, is_abort, Request, REFUSAL_PREFIX};
use crate::server::Server;
use crate::{Feature, Store};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{channel, Receiver};
use std::time::{Duration, Instant};

/// Without [`Feature::LockWaits`], a statement counts as blocked after this time.
const BLOCKED_STEP_DELAY: Duration = Duration::from_millis(100);
const CASE_TIMEOUT: Duration = Duration::from_secs(30);

struct Step<'a> {
    line: &'a str,
    session_name: &'a str,
    is_blocked: bool,
    request: Request,
    recorded_reply: Vec<u8>,
    /// Empty until the statement has ended.
    reply: Vec<u8>,
    /// Whether the step blocked although the recorded one did not.
    is_overdue: bool,
}

type Replies = Receiver<(String, Vec<u8>)>;

/// Replaces the replies of a session that was closed to end a deadlock.
const CLOSED_REPLY: &[u8] = b"-CLOSED";

/// Runs `script` on an empty store. Returns an error if the anomaly recurs, a call of the store
/// fails, or a statement never ends.
///
/// With `needs_order`, the anomaly needs the recorded real-time order, which a new lock wait changes.
/// A step without an asterisk counts as blocked after `timeout_millis`.
pub fn run_case(
    store: impl Store,
    needs_order: bool,
    timeout_millis: u64,
    script: &str,
) -> Result<(), String> {
    let timeout = Duration::from_millis(timeout_millis);
    let mut steps = script
        .lines()
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .map(|line| parse_step(line).ok_or(format!("malformed step {line:?}")))
        .collect::<Result<Vec<_>, _>>()?;
    let server = Server::new(store);
    let (sender, replies) = channel();
    let mut ids_by_name = BTreeMap::new();
    for index in 0..steps.len() {
        let name = steps[index].session_name;
        let id = *ids_by_name.entry(name).or_insert_with(|| {
            let (sender, name) = (sender.clone(), name.to_string());
            server.open_session(move |reply| drop(sender.send((name.clone(), reply))))
        });
        server.submit_request(id, steps[index].request.clone());
        steps[index].is_overdue = (steps.iter())
            .any(|step| step.session_name == name && step.is_overdue && step.reply.is_empty())
            || !(steps[index].is_blocked
                || await_steps(&mut steps[..=index], index, &replies, timeout));
        await_quiescence(&server, &mut steps[..=index], &replies, timeout);
    }
    // A store may leave a deadlock to its clients.
    let cancelled_names: Vec<_> = list_waiters(&steps).into_iter().skip(1).collect();
    let cancelled_indexes: Vec<_> = (0..steps.len())
        .filter(|&index| cancelled_names.contains(&steps[index].session_name))
        .filter(|&index| steps[index].reply.is_empty())
        .collect();
    cancelled_names.iter().for_each(|name| server.close_session(ids_by_name[name]));
    let has_ended = await_steps(&mut steps, 0, &replies, CASE_TIMEOUT);
    ids_by_name.values().for_each(|id| server.close_session(*id));
    if !has_ended {
        return Err(format!("a statement did not end within {CASE_TIMEOUT:?}"));
    }
    cancelled_indexes.into_iter().for_each(|index| steps[index].reply = CLOSED_REPLY.to_vec());
    check_replies(&steps, !needs_order || steps.iter().all(|step| !step.is_overdue))
}

/// Returns the names of the sessions that have a step without a reply.
fn list_waiters<'a>(steps: &[Step<'a>]) -> BTreeSet<&'a str> {
    steps.iter().filter(|step| step.reply.is_empty()).map(|step| step.session_name).collect()
}

/// Returns when each of `steps` has replied or is blocked, or after `timeout`.
fn await_quiescence<S: Store>(
    server: &Server<S>,
    steps: &mut [Step],
    replies: &Replies,
    timeout: Duration,
) {
    let has_waits = S::FEATURES.contains(&Feature::LockWaits);
    let deadline = Instant::now() + if has_waits { timeout } else { BLOCKED_STEP_DELAY };
    while !server.list_waits().starts_with(&encode_integer('*', 2 * list_waiters(steps).len()))
        && Instant::now() < deadline
    {
        await_steps(steps, 0, replies, PROGRESS_TIMEOUT);
    }
}

/// Stores replies until the steps from `first_index` on have theirs.
fn await_steps(
    steps: &mut [Step],
    first_index: usize,
    replies: &Replies,
    timeout: Duration,
) -> bool {
    let deadline = Instant::now() + timeout;
    while steps[first_index..].iter().any(|step| step.reply.is_empty()) {
        let (name, reply) =
            match replies.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(message) => message,
                Err(_) => return false,
            };
        if let Some(step) =
            steps.iter_mut().find(|step| step.session_name == name && step.reply.is_empty())
        {
            step.reply = reply;
        }
    }
    true
}

fn check_replies(steps: &[Step], has_valid_order: bool) -> Result<(), String> {
    let mut aborted_names = BTreeSet::new();
    for step in steps {
        if step.request[0] == b"BEGIN" {
            aborted_names.remove(step.session_name);
        }
        // The library refuses the remaining statements of an aborted transaction.
        let is_skipped = aborted_names.contains(step.session_name)
            && step.reply.starts_with(REFUSAL_PREFIX.as_bytes());
        if is_abort(&step.reply) {
            aborted_names.insert(step.session_name);
        } else if step.reply.starts_with(b"-") && !is_skipped && step.reply != CLOSED_REPLY {
            let reply = String::from_utf8_lossy(&step.reply);
            return Err(format!("step {:?} failed: {}", step.line, reply.trim_end()));
        }
    }
    let recurs = has_valid_order
        && steps.iter().any(|step| !step.recorded_reply.is_empty())
        && steps.iter().all(|step| step.reply.starts_with(&step.recorded_reply));
    if recurs {
        return Err("the anomaly recurs: every step with => gave its recorded reply".to_string());
    }
    Ok(())
}

fn parse_step(line: &str) -> Option<Step<'_>> {
    let (name, rest) = line.split_once(' ')?;
    let (request, reply) = rest.split_once(" => ").unwrap_or((rest, ""));
    Some(Step {
        line,
        session_name: name.trim_end_matches('*'),
        is_blocked: name.ends_with('*'),
        request: decode_words(request).filter(|words| !words.is_empty())?,
        recorded_reply: decode_words(reply)?.join(&b"\r\n"[..]),
        reply: Vec::new(),
        is_overdue: false,
    })
}

/// Decodes percent-encoded words. A lone percent sign is the empty word.
fn decode_words(text: &str) -> Option<Vec<Vec<u8>>> {
    let decode_word = |word: &str| {
        let mut parts = word.strip_suffix('%').unwrap_or(word).split('%');
        let mut bytes = parts.next()?.as_bytes().to_vec();
        for part in parts {
            bytes.push(u8::from_str_radix(part.get(..2)?, 16).ok()?);
            bytes.extend_from_slice(&part.as_bytes()[2..]);
        }
        Some(bytes)
    };
    text.split_whitespace().map(decode_word).collect()
}
