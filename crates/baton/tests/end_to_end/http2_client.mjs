// Node's own HTTP/2 client, with its default windows. See http2_clients.rs for what it reads and writes.

import http2 from "node:http2";
import readline from "node:readline";

let session;

function ask(body) {
  const stream = session.request({ ":method": "POST", ":path": "/v1/chat/completions" });
  let text = "";
  stream.setEncoding("utf8").end(body);
  stream.on("data", (more) => (text += more));
  stream.on("error", (error) => (text = String(error)));
  stream.on("close", () => console.log(JSON.stringify([body, text])));
}

for await (const line of readline.createInterface({ input: process.stdin })) {
  const [address, bodies] = JSON.parse(line);
  if (!session || session.closed || session.destroyed) {
    session = http2.connect(`http://${address}`).on("error", console.error);
  }
  bodies.forEach(ask);
}
process.exit();
