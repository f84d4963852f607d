// Requests to the ingress that served this page.

export class WrongToken extends Error {}

export const token = {
  // One origin may serve several clusters, each under a prefix of its own, and none may get another's token.
  get: () => ([null, location.pathname].includes(sessionStorage.getItem("for")) ? sessionStorage.getItem("token") : null),
  set(value) {
    sessionStorage.setItem("token", value);
    sessionStorage.setItem("for", location.pathname);
  },
  forget: () => sessionStorage.removeItem("token"),
};

export async function get(path) {
  const headers = { authorization: `Bearer ${token.get()}` };
  const response = await fetch(`..${path}`, { headers, signal: AbortSignal.timeout(15000) });
  if (response.status === 401 || response.status === 403) throw new WrongToken("That is not the operator's token");
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}
