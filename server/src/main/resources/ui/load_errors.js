// @ts-check
// A session can end after the page is loaded and before its modules are. This file needs no session.

addEventListener(
  "error",
  ({ target }) => target instanceof HTMLScriptElement && location.replace(`signin.html${location.hash}`),
  { capture: true },
);
