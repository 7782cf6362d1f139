// Calls the HTTP API. The token stays in the tab's session storage, and is never a cookie or part of a URL.

const TOKEN_KEY = "tierstream-token";

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} streamName */
export function getStreamPath(streamName) {
  return `v1/streams/${encodeURIComponent(streamName)}`;
}

/**
 * @param {string} path
 * @param {Record<string, string>} query empty values are omitted
 * @param {AbortSignal | null} signal
 */
export async function fetchResponse(path, query, signal) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== ""));
  const headers = new Headers(token === null ? {} : { authorization: `Bearer ${encodeURI(token)}` });
  const response = await fetch(`${path}?${search}`, { headers, signal });
  if (!response.ok) {
    throw new ApiError(response.status, (await response.json()).message);
  }
  return response;
}

/**
 * @template T
 * @param {string} path
 * @param {Record<string, string>} query
 * @returns {Promise<T>}
 */
export async function fetchJson(path, query = {}) {
  return (await fetchResponse(path, query, null)).json();
}
