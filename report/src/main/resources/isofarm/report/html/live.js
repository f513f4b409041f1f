// Keeps a dashboard page current, states its age, and sends its forms without leaving it.
const POLL_INTERVAL_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const main = document.querySelector("main");
const ageLabel = document.getElementById("age");
const editedForms = new Set();
// The page as the server last sent it, before the reader opened, highlighted or typed anything.
let sentMain = main.cloneNode(true);
let updateTime = Date.now();
// Why the page is out of date; empty if it is current.
let staleCause = "";
let submissionCount = 0;

class ExpiredSessionError extends Error {}

function isSameNode(first, second) {
  return first.nodeName === second.nodeName && first.id === second.id;
}

// Applies to the live `node` what changed from `previous` to `next`, which the server sent. Nodes
// are changed in place, so that they keep their scroll position, focus and open state.
function patchNode(node, previous, next) {
  if (previous.isEqualNode(next)) return;
  if (editedForms.has(node)) {
    next.replaceWith(previous.cloneNode(true));
  } else if (node.nodeType !== Node.ELEMENT_NODE) {
    node.nodeValue = next.nodeValue;
  } else {
    for (const name of previous.getAttributeNames()) {
      if (!next.hasAttribute(name)) node.removeAttribute(name);
    }
    for (const { name, value } of next.attributes) {
      if (previous.getAttribute(name) !== value) node.setAttribute(name, value);
    }
    patchChildren(node, previous, next);
  }
}

function patchChildren(node, previous, next) {
  const unmatched = new Map([...previous.childNodes].map((old, index) => [old, node.childNodes[index]]));
  const children = [...next.childNodes].map((child) => {
    const old = [...unmatched.keys()].find((each) => isSameNode(each, child));
    if (!old) return child.cloneNode(true);
    const live = unmatched.get(old);
    unmatched.delete(old);
    patchNode(live, old, child);
    return live;
  });
  unmatched.forEach((live) => live.remove());
  // Moving an element would reset its state, so text that is in its way moves instead.
  children.forEach((child, index) => {
    while (node.childNodes[index] !== child && node.childNodes[index]?.nodeType === Node.TEXT_NODE) {
      node.childNodes[index].remove();
    }
    if (node.childNodes[index] !== child) node.insertBefore(child, node.childNodes[index] ?? null);
  });
}

async function fetchPage(options) {
  const response = await fetch(location.href, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  return { response, page: new DOMParser().parseFromString(await response.text(), "text/html") };
}

function showPage({ response, page }) {
  const hasMoved = new URL(response.url).pathname !== location.pathname;
  if (editedForms.size === 0 && (hasMoved || response.status === 401)) {
    location.replace(response.url);
    return;
  }
  // An error page would replace the reader's unsaved input.
  if (response.status === 401) throw new ExpiredSessionError();
  if (response.status === 429 || (!response.ok && editedForms.size > 0)) {
    throw new Error(`the replica answered with status ${response.status}`);
  }
  if (hasMoved) history.replaceState(null, "", response.url);
  const nextMain = page.querySelector("main");
  patchNode(main, sentMain, nextMain);
  sentMain = nextMain;
  updateTime = Date.now();
}

async function updatePage() {
  const previousCount = submissionCount;
  const result = await fetchPage({});
  // A page that was requested before an edit may not show that edit.
  if (previousCount === submissionCount) showPage(result);
}

// Returns the server's message if it refuses the edit.
async function submitForm(form, button) {
  const result = await fetchPage({ method: "POST", body: new URLSearchParams(new FormData(form, button)) });
  submissionCount++;
  if (result.response.ok) {
    editedForms.delete(form);
    form.reset();
    showPage(result);
    return "";
  }
  const message = `Not saved: ${result.page.querySelector("[role=alert]").textContent}`;
  if (result.response.status !== 409 || !form.elements.expected_note) return message;
  const { page } = await fetchPage({});
  form.elements.expected_note.value = page.querySelector("[name=expected_note]").value;
  return `${message}\nSave again to replace it with your text.`;
}

async function handleSubmit(event) {
  const form = event.target;
  event.preventDefault();
  if (form.dataset.confirm && !confirm(form.dataset.confirm)) return;
  const errorLabel = document.getElementById("edit-error");
  errorLabel.textContent = await submitForm(form, event.submitter).catch(
    () => "This replica does not answer, so the edit may not be saved.",
  );
  errorLabel.hidden = errorLabel.textContent === "";
  errorLabel.role = errorLabel.hidden ? null : "alert";
}

function describeStaleness(error) {
  return error instanceof ExpiredSessionError
    ? "Your session has ended. To keep your input, log in again in another tab. "
    : "This replica does not answer. ";
}

async function pollServer() {
  if (!document.hidden) staleCause = await updatePage().then(() => "", describeStaleness);
  setTimeout(pollServer, POLL_INTERVAL_MILLIS);
}

function showAge() {
  const seconds = Math.round((Date.now() - updateTime) / 1000);
  ageLabel.textContent = `${staleCause}Updated ${seconds} s ago`;
  document.body.classList.toggle("stale", staleCause !== "");
}

if (ageLabel) {
  // A checkbox keeps its state when its list is patched.
  main.addEventListener("input", (event) => {
    if (event.target.type !== "checkbox") editedForms.add(event.target.form);
  });
  // The second click of a double click would hit the button that has replaced the first one's.
  main.addEventListener("click", (event) => {
    if (event.detail > 1 && event.target.matches("form button")) event.preventDefault();
  });
  main.addEventListener("submit", handleSubmit);
  showAge();
  setInterval(showAge, 1000);
  setTimeout(pollServer, POLL_INTERVAL_MILLIS);
}
