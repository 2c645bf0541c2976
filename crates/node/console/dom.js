// Views are plain functions from the state to a tree of `h` nodes. `render` changes only what
// differs, so hovering, selected text and transitions outlast each second's update.
//
// Text is never parsed as HTML: topic and group names come from clients.

const SVG = "http://www.w3.org/2000/svg";

/** `selector` is a tag with optional classes, as in "div.card.wide". Attributes are optional. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const given = children[0]?.constructor === Object ? children.shift() : {};
  const attributes = { ...given, class: [...classes, given.class].filter(Boolean).join(" ") };
  return new Node(tag, attributes, children);
}

class Node {
  constructor(tag, attributes, children) {
    Object.assign(this, { tag, attributes, children: flatten(children) });
  }
}

function flatten(children) {
  return children.flat(Infinity).filter((child) => child != null && child !== false);
}

export function render(parent, ...children) {
  const nodes = flatten(children);
  nodes.forEach((node, index) => {
    const [old, name] = [parent.childNodes[index], node.tag ?? "#text"];
    const element = old?.nodeName.toLowerCase() === name ? old : create(parent, node.tag);
    if (element !== old) old ? old.replaceWith(element) : parent.append(element);
    if (node.tag) update(element, node);
    else if (element.data !== String(node)) element.data = node;
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

function create(parent, tag) {
  if (!tag) return document.createTextNode("");
  const isDrawing = tag === "svg" || parent.namespaceURI === SVG;
  return isDrawing ? document.createElementNS(SVG, tag) : document.createElement(tag);
}

function update(element, { attributes, children }) {
  const before = element.given ?? {};
  for (const name of Object.keys({ ...before, ...attributes })) {
    const value = attributes[name];
    if (value === before[name]) continue;
    if (name.startsWith("on") || name === "value") element[name] = value;
    else if (name === "style") element.style.cssText = value ?? "";
    else if (value == null || value === "") element.removeAttribute(name);
    else element.setAttribute(name, value);
  }
  element.given = attributes;
  render(element, children);
}
