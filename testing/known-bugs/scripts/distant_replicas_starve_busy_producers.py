"""Busy producers do not fall ever further behind a cluster that can carry their load, although its commits are slow (P59).

Proxies delay all that is sent to a broker's peer port by 350 ms, and fsyncs are quick. Twelve producers offer 6 MB/s in all, and none may
be over 10 s behind after a minute. With CONTROL=1 `clients.write_queue_time` is 1 s, and the same links carry the same load.
"""
from lib_known import *
import contextlib, queue

DELAY_S: float = float(os.environ.get("DELAY_S", 0.35))
PRODUCERS: int = 12
BATCH_BYTES: int = 200_000
BYTES_PER_S: float = float(os.environ.get("BYTES_PER_S", 6e6))
LOAD_S: int = 60
EVERY_S: float = PRODUCERS * BATCH_BYTES / BYTES_PER_S
delay_s: float = 0.0


def spawn(work, *arguments) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def carry(source: socket.socket, sink: socket.socket) -> None:
    """Copies one direction of a connection, each piece after the delay."""
    pieces: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def deliver() -> None:
        with contextlib.suppress(OSError):
            while (piece := pieces.get())[1]:
                time.sleep(max(0, piece[0] - time.time()))
                sink.sendall(piece[1])
            sink.shutdown(socket.SHUT_WR)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    spawn(deliver)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            pieces.put((time.time() + delay_s, data))
    pieces.put((0, b""))


def proxy(listener: socket.socket, address: str) -> None:
    host, port = address.rsplit(":", 1)
    while True:
        near: socket.socket = listener.accept()[0]
        with contextlib.suppress(OSError):
            far: socket.socket = socket.create_connection((host, int(port)))
            spawn(carry, near, far)
            spawn(carry, far, near)


def produce(partition: int) -> None:
    connection, room = c.connect(1, 60), threading.Semaphore(16)
    request: bytes = st(None) + struct.pack(">hi", -1, 30000) + arr([st("t") + arr([i32(partition) + i32(len(records)) + records])])

    def send() -> None:
        with contextlib.suppress(OSError):
            for n in range(int(LOAD_S / EVERY_S)):
                time.sleep(max(0, began + (n + partition / PRODUCERS) * EVERY_S - time.time()))
                room.acquire()
                connection.send(0, 7, request)

    spawn(send)
    with contextlib.suppress(OSError, EOFError):
        while True:
            answer = connection.receive()
            answer.u("i"), answer.str(), answer.u("ii")
            errors[partition].append(answer.u("h"))
            room.release()


c = Cluster(settings=["broker.stall_timeout=5s", "controller.broker_session_timeout=5s", *["clients.write_queue_time=1s"] * CONTROL])
for i in c.brokers:
    c.kill(i, signal.SIGTERM)
    listener = socket.create_server(("127.0.0.1", 0))
    spawn(proxy, listener, c.nodes[i]["peer"])
    c.nodes[i]["command"].append(f"--set=advertise.peer=127.0.0.1:{listener.getsockname()[1]}")
    c.start(i)
    assert c.cli("status", "--wait", "60s")[0] == 0
c.create("t", [[1, 2, 3]] * PRODUCERS)
assert all(c.produce("t", p, batch([(None, b"scan")]))[0] == 0 for p in range(PRODUCERS))

records: bytes = batch([(None, os.urandom(BATCH_BYTES))])
errors: list[list[int]] = [[] for _ in range(PRODUCERS)]
delay_s = DELAY_S
began: float = time.time()
for p in range(PRODUCERS):
    spawn(produce, p)
time.sleep(LOAD_S)
assert not any(map(any, errors)), "a write was refused"
behind_s: float = LOAD_S - min(map(len, errors)) * EVERY_S
taken: float = sum(map(len, errors)) * BATCH_BYTES / LOAD_S
verdict(behind_s < 10, f"of {BYTES_PER_S / 1e6:.0f} MB/s, {taken / 1e6:.1f} were acknowledged, and a producer is {behind_s:.0f} s behind")
