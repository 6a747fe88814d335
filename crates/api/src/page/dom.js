// Making elements, and asking the validator. Text is never parsed as markup.

export const find = (selector) => document.querySelector(selector);

export const count = (number) => BigInt(number).toLocaleString("en");

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const terms = (pairs) =>
  Object.entries(pairs).flatMap(([term, value]) => [html("dt", {}, term), html("dd", {}, value)]);

// A refusal is thrown, with the validator's own message, code and status.
export async function ask(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(5000) });
  if (response.ok) return response.text();
  const { message, code } = await response.json();
  throw Object.assign(new Error(message), { code, status: response.status });
}

// A nonce may not fit a JavaScript number.
const exactly = (_, value, context) =>
  typeof value === "number" && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;

export const askJson = async (path) => JSON.parse(await ask(path), exactly);
