// Everything from the fleet enters the page as text, never as markup.

export const $ = selector => document.querySelector(selector);

export const sum = (items, figure) => items.reduce((total, item) => total + (figure(item) ?? 0), 0);

export const number = value =>
  Number.isFinite(value) ? Math.round(value).toLocaleString('en') : '–';

export const failure = ({ code, message }) => new Error(code ? `${code}: ${message}` : message);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export async function post(path, options) {
  const response = await fetch(path, { method: 'POST', ...options });
  if (response.status === 401) $('#key').hidden = false;
  if (!response.ok) throw failure((await response.json()).error);
  return response;
}
