// @ts-check
// Calls the HTTP API with the credentials of the session.

const REQUEST_TIMEOUT_MILLIS = 30_000;

/** An error response of the coordinator, as opposed to a connection failure. */
export class ApiError extends Error {
  /** @param {{code: string, message: string}} body */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** @type {() => void} */
export const openSignInPage = () => location.replace(`signin.html${location.hash}`);

/** @type {(path: string, method?: string) => Promise<any>} */
export const fetchJson = async (path, method = "GET") => {
  // The base omits any credentials of the page's URL, which fetch refuses.
  const response = await fetch(new URL(`v1/${path}`, location.origin + location.pathname), {
    method,
    headers: { "X-CSRF-Token": localStorage.getItem("csrf_token") ?? "missing" },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (response.status === 401) {
    openSignInPage();
  }
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(body);
  }
  return body;
};
