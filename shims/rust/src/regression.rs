//! Runs the scripts of `isofarm export --format rust`.

use crate::resp::{is_abort, Request, REFUSAL_PREFIX};
use crate::server::Server;
use crate::Store;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{channel, Receiver};
use std::time::{Duration, Instant};

const BLOCKED_STEP_DELAY: Duration = Duration::from_millis(100);
const STEP_TIMEOUT: Duration = Duration::from_secs(2);
const CASE_TIMEOUT: Duration = Duration::from_secs(30);

struct Step<'a> {
    line: &'a str,
    session_name: &'a str,
    is_blocked: bool,
    request: Request,
    recorded_reply: Vec<u8>,
    /// Empty until the statement has ended.
    reply: Vec<u8>,
}

/// Runs `script` on an empty store. Returns an error if the anomaly recurs, a call of the store
/// fails, or a statement never ends.
///
/// With `needs_order`, the anomaly needs the recorded real-time order, which a new lock wait changes.
pub fn run_case(store: impl Store, needs_order: bool, script: &str) -> Result<(), String> {
    let mut steps = script
        .lines()
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .map(|line| parse_step(line).ok_or(format!("malformed step {line:?}")))
        .collect::<Result<Vec<_>, _>>()?;
    let server = Server::new(store);
    let (sender, replies) = channel();
    let mut ids_by_name = BTreeMap::new();
    let mut keeps_order = true;
    for index in 0..steps.len() {
        let name = steps[index].session_name;
        let id = *ids_by_name.entry(name).or_insert_with(|| {
            let (sender, name) = (sender.clone(), name.to_string());
            server.open_session(move |reply| drop(sender.send((name.clone(), reply))))
        });
        server.submit_request(id, steps[index].request.clone());
        if !steps[index].is_blocked {
            keeps_order &= await_steps(&mut steps[..=index], index, &replies, STEP_TIMEOUT);
        }
        // The step may have unblocked earlier ones.
        await_steps(&mut steps[..=index], 0, &replies, BLOCKED_STEP_DELAY);
    }
    let has_ended = await_steps(&mut steps, 0, &replies, CASE_TIMEOUT);
    ids_by_name.values().for_each(|id| server.close_session(*id));
    if !has_ended {
        return Err(format!("a statement did not end within {CASE_TIMEOUT:?}"));
    }
    check_replies(&steps, keeps_order || !needs_order)
}

/// Stores replies until the steps from `first_index` on have theirs.
fn await_steps(
    steps: &mut [Step],
    first_index: usize,
    replies: &Receiver<(String, Vec<u8>)>,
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
        let is_skipped = aborted_names.remove(step.session_name)
            && step.request[0] != b"BEGIN"
            && step.reply.starts_with(REFUSAL_PREFIX.as_bytes());
        if is_skipped || is_abort(&step.reply) {
            aborted_names.insert(step.session_name);
        } else if step.reply.starts_with(b"-") {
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
