// @ts-check
// Calls the HTTP API with the credentials of the session.

const REQUEST_TIMEOUT_MILLIS = 30_000;

let isSigningOut = false;

/** An error response of the coordinator, as opposed to a connection failure. */
export class ApiError extends Error {
  /** @param {{code: string, message: string}} body */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** @type {() => void} */
const openSignInPage = () => location.replace(`signin.html${location.hash}`);

/** @type {(path: string, method?: string) => Promise<any>} */
export const fetchJson = async (path, method = "GET") => {
  // The base omits any credentials of the page's URL, which fetch refuses.
  const response = await fetch(new URL(`v1/${path}`, location.origin + location.pathname), {
    method,
    headers: { "X-CSRF-Token": localStorage.getItem("csrf_token") ?? "missing" },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  // Leaving the page would abort the request that signs out.
  if (response.status === 401 && !isSigningOut) {
    openSignInPage();
  }
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(body);
  }
  return body;
};

/** @type {() => void} */
export const signOut = () => {
  isSigningOut = true;
  // Removing the token ends this browser's access even if the coordinator is unreachable.
  const deletion = fetchJson("session", "DELETE");
  localStorage.removeItem("csrf_token");
  deletion.catch((error) => sessionStorage.setItem("sign_out_error", error.message)).then(openSignInPage);
};
