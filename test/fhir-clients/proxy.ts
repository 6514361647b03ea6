// A proxy that loses responses after the gateway has executed their requests.

import { once } from "node:events";
import { createServer, request as sendRequest, type Server } from "node:http";
import type { AddressInfo } from "node:net";

/** Replaces the response to every second write, beginning with the first, by a 502. */
export class FailingProxy {
  url = "";
  writeCount = 0;
  readonly #server: Server;

  constructor(gatewayUrl: string) {
    this.#server = createServer((request, response) => {
      const isLost = request.method !== "GET" && this.writeCount++ % 2 === 0;
      const forwarded = sendRequest(gatewayUrl + request.url, { method: request.method, headers: request.headers }, (result) => {
        if (isLost) {
          result.resume();
          response.writeHead(502).end("Bad Gateway");
        } else {
          result.pipe(response.writeHead(result.statusCode!, result.headers));
        }
      });
      forwarded.on("error", (error) => response.destroy(error));
      request.pipe(forwarded);
    });
  }

  async start(): Promise<void> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  stop(): void {
    this.#server.close();
    this.#server.closeAllConnections();
  }
}
