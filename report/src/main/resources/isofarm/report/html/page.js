"use strict";

// Marks one edge in the cycle picture, its sentence, and the timeline cells that are its evidence.
function highlightEdge(article, edge) {
  for (const element of article.querySelectorAll("[data-edge]")) {
    element.classList.toggle("active", element.dataset.edge.split(" ").includes(edge));
  }
}

function highlightTransaction(article, transaction) {
  for (const element of article.querySelectorAll("[data-transaction]")) {
    element.classList.toggle("selected", element.dataset.transaction === transaction);
  }
}

function highlightTarget(article, target) {
  const edge = target.closest("[data-edge]");
  const vertex = target.closest("svg [data-transaction]");
  highlightEdge(article, edge?.dataset.edge.split(" ")[0]);
  highlightTransaction(article, vertex?.dataset.transaction);
}

// A page can hold several cases, so a vertex's transaction is looked up within its own.
function scrollToTransaction(vertex) {
  const selector = `.event[data-transaction="${vertex.dataset.transaction}"]`;
  vertex.closest("article").querySelector(selector).scrollIntoView({ block: "nearest" });
}

async function copyCommand(button) {
  const code = button.previousElementSibling;
  getSelection().selectAllChildren(code);
  // The Clipboard API exists only in secure contexts; elsewhere the selection remains.
  try {
    await navigator.clipboard.writeText(code.textContent);
    button.textContent = "Copied";
  } catch {
    button.textContent = "Selected";
  }
}

// The listeners are on the document, because a dashboard page replaces its elements.
for (const type of ["mouseover", "focusin"]) {
  document.addEventListener(type, (event) => {
    const article = event.target.closest("article.case");
    if (article) highlightTarget(article, event.target);
  });
}
document.addEventListener("click", (event) => {
  const vertex = event.target.closest("svg [data-transaction]");
  if (vertex) {
    event.preventDefault();
    scrollToTransaction(vertex);
  } else if (event.target.matches("button.copy")) {
    copyCommand(event.target);
  }
});
