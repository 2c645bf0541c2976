// A token server on loopback, whose tokens last for as many seconds as its argument says.
//
// It prints its URL, and then answers each line of JSON on its input with one line. `{"rotate": ALGORITHM}`
// replaces its key. Anything else is claims, for a token that it prints. With `"nameless": true`, that names no key.
import { createInterface } from 'node:readline';
import { Events, OAuth2Server } from 'oauth2-mock-server';

const seconds = Number(process.argv[2]);

async function start(algorithm, port) {
  const server = new OAuth2Server();
  await server.issuer.keys.generate(algorithm);
  server.service.on(Events.BeforeTokenSigning, ({ payload }, request) => {
    const basic = request.headers.authorization.split(' ')[1];
    const [sub] = Buffer.from(basic, 'base64').toString().split(':');
    Object.assign(payload, { sub, aud: 'hawser', exp: payload.iat + seconds });
  });
  await server.start(port, '127.0.0.1');
  server.issuer.url = `http://127.0.0.1:${server.address().port}`;
  return server;
}

let server = await start('RS256', 0);
console.log(server.issuer.url);
for await (const line of createInterface({ input: process.stdin })) {
  const order = JSON.parse(line);
  if (order.rotate) {
    const { port } = server.address();
    await server.stop();
    server = await start(order.rotate, port);
    console.log('rotated');
  } else {
    const scopesOrTransform = (header, payload) => {
      if (order.nameless) delete header.kid;
      Object.assign(payload, { sub: 'truck', aud: 'hawser' }, order);
    };
    console.log(await server.issuer.buildToken({ scopesOrTransform }));
  }
}
process.exit();
