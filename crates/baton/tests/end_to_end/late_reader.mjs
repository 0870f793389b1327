// Has two streams on one connection, drains their gateway, and reads one of them only seconds later. Prints that one.
import { readFileSync } from "node:fs";
import { connect } from "node:http2";

const { URL, AUTHORITY, CHAT, GATEWAY_PID } = process.env;
const session = connect(URL, { ca: readFileSync(AUTHORITY) });
const ask = () => session.request({ ":method": "POST", ":path": "/v1/chat/completions" }).end(CHAT);

ask().resume().on("end", () => process.kill(Number(GATEWAY_PID), "SIGTERM"));
const stream = ask();
setTimeout(() => stream.on("data", (bytes) => process.stdout.write(bytes)), 4000);
stream.on("close", () => process.exit());
