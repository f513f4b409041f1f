// Keeps a dashboard page current, and states its age.
const POLL_INTERVAL_MILLIS = 3000;
const POLL_TIMEOUT_MILLIS = 10000;
const main = document.querySelector("main");
const ageLabel = document.getElementById("age");
// Each section's markup as the server sent it, before the reader opened or highlighted anything.
const markups = new WeakMap([...main.children].map((section) => [section, section.outerHTML]));
const editedForms = new WeakSet();
let updateTime = Date.now();
let isStale = false;

// Unchanged sections and edited forms stay, with their scroll position, focus and input.
function replaceSections(sections) {
  const unused = new Set(main.children);
  const merged = sections.map((section) => {
    const markup = section.outerHTML;
    markups.set(section, markup);
    const kept = [...unused].find(
      (old) => markups.get(old) === markup || (editedForms.has(old) && old.id === section.id),
    );
    unused.delete(kept);
    return kept ?? section;
  });
  unused.forEach((section) => section.remove());
  merged.forEach((section, index) => {
    if (main.children[index] !== section) main.insertBefore(section, main.children[index] ?? null);
  });
}

async function updatePage() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(POLL_TIMEOUT_MILLIS) });
  if (response.redirected || response.status === 401) {
    location.replace(response.url);
    return;
  }
  if (response.status === 429) throw new Error("the replica is overloaded");
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  replaceSections([...page.querySelector("main").children]);
  updateTime = Date.now();
}

async function pollServer() {
  if (!document.hidden) isStale = await updatePage().then(() => false, () => true);
  setTimeout(pollServer, POLL_INTERVAL_MILLIS);
}

function showAge() {
  const seconds = Math.round((Date.now() - updateTime) / 1000);
  ageLabel.textContent = `${isStale ? "This replica does not answer. " : ""}Updated ${seconds} s ago`;
  document.body.classList.toggle("stale", isStale);
}

if (ageLabel) {
  document.addEventListener("input", (event) => editedForms.add(event.target.form));
  showAge();
  setInterval(showAge, 1000);
  setTimeout(pollServer, POLL_INTERVAL_MILLIS);
}
