// @ts-check
// Exchanges the client secret for a session. The secret is not stored.

/** @type {(secret: string) => Promise<void>} */
const createSession = async (secret) => {
  const response = await fetch(new URL("v1/session", location.origin + location.pathname), {
    method: "POST",
    headers: { Authorization: `Bearer ${secret}` },
  });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  localStorage.setItem("csrf_token", body.csrf_token);
  history.replaceState(null, "", `./${location.hash}`);
  location.reload();
};

document.addEventListener("submit", (event) => {
  event.preventDefault();
  createSession(/** @type {HTMLInputElement} */ (document.getElementById("secret")).value).catch((error) =>
    document.querySelector("output")?.replaceChildren(`Cannot sign in: ${error.message}`),
  );
});

const signOutError = sessionStorage.getItem("sign_out_error");
sessionStorage.removeItem("sign_out_error");
if (signOutError) {
  document
    .querySelector("output")
    ?.replaceChildren(`Your sessions on other coordinators may continue; sign out there too. ${signOutError}`);
}
