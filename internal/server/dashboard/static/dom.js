// Builds elements from text. Nothing here parses HTML, so a pool name cannot become markup.

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number | false>} Attributes A value of false omits the attribute. */

const svgTags = new Set(["svg", "path", "rect", "line", "text"]);
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {Element}
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id=${id}`);
  return element;
}

/**
 * Sets the children of the element with this id.
 * @param {string} id
 * @param {Child[]} children
 */
export function renderChildren(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/**
 * Changes the existing nodes instead of replacing them, so that a refresh keeps the focus, the text
 * selection, an expanded details element and a click in progress.
 * @param {Element} target
 * @param {Element} source
 */
function patchChildren(target, source) {
  const sourceNodes = [...source.childNodes];
  for (const surplus of [...target.childNodes].slice(sourceNodes.length)) surplus.remove();
  sourceNodes.forEach((next, index) => {
    const current = target.childNodes[index];
    if (!current) {
      target.append(next);
    } else if (current instanceof Element && next instanceof Element && current.tagName === next.tagName) {
      for (const name of current.getAttributeNames()) {
        if (!next.hasAttribute(name) && name !== "open") current.removeAttribute(name);
      }
      for (const { name, value } of next.attributes) {
        if (current.getAttribute(name) !== value) current.setAttribute(name, value);
      }
      patchChildren(current, next);
    } else if (!current.isEqualNode(next)) {
      current.replaceWith(next);
    }
  });
}

/**
 * @param {number} value
 * @returns {string}
 */
export function formatInteger(value) {
  return integerFormat.format(value);
}

/**
 * @param {number} count
 * @param {string} noun
 * @returns {string}
 */
export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {number} millis
 * @returns {string}
 */
export function formatMillis(millis) {
  return millis >= 1000 ? `${Number((millis / 1000).toFixed(1))} s` : `${Number(millis.toFixed(millis < 10 ? 1 : 0))} ms`;
}

/**
 * @param {number} siteIndex
 * @returns {string} The class that gives the site its colour.
 */
export function getSiteClass(siteIndex) {
  return `site-${siteIndex % 8}`;
}
