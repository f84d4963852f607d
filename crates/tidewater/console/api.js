// Requests to the ingress that served this page.

export class WrongToken extends Error {}

export const token = {
  // One origin may serve several clusters, each under a prefix of its own, and none may get another's token.
  get: () =>
    [null, location.pathname].includes(sessionStorage.getItem("for")) ? sessionStorage.getItem("token") : null,
  set(value) {
    sessionStorage.setItem("token", value);
    sessionStorage.setItem("for", location.pathname);
  },
  forget: () => sessionStorage.removeItem("token"),
};

export const get = (path) => send(path, {});

/** An order is sent twice, first for its aim. So no try that a proxy delivers late can act after a refusal. */
export async function send(path, request, aim = "none") {
  const headers = { authorization: `Bearer ${token.get()}`, "tidewater-aim": aim };
  if (request.body) headers["content-type"] = "application/json";
  const response = await fetch(`..${path}`, { ...request, headers, signal: AbortSignal.timeout(15000) }).catch(() => {
    throw new Error("the node that serves this page does not answer");
  });
  if (response.status === 401 || response.status === 403) throw new WrongToken("That is not the operator's token");
  if (!response.headers.get("content-type")?.includes("json")) throw new Error(`a proxy answered ${response.status}`);
  const body = JSON.parse(await response.text(), keepDigits);
  if (response.status === 428 && body.aim) return send(path, request, body.aim);
  if (!response.ok) throw new Error(body.detail);
  return body;
}

/** A run's input and output may hold integers that a number would round. */
const keepDigits = (_, value, { source }) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) ? JSON.rawJSON(source) : value;
