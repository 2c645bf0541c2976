"""The status must name a blocked link between a broker and the active controller, in either direction, although another controller carries it."""
from lib_firewall import *
import re


def active() -> int | None:
    found = re.search(r"Controller (\d+) is active", c.cli("status")[1])
    return found and int(found[1])


def is_named(link: tuple[int, int]) -> bool:
    code, text = c.cli("status")
    return code == 2 and re.search(rf"are blocked.* {link[0]} to {link[1]}\b", text) is not None


def shows(is_from_broker: bool) -> bool:
    """A busy machine can change the active controller, which ends the need for the tunnel. The new one's link is then blocked."""
    for _ in range(5):
        controller: int = until(active, 60)
        link: tuple[int, int] = (1, controller) if is_from_broker else (controller, 1)
        block(c, [link])
        seen = until(lambda: "link" if CONTROL or is_named(link) else active() not in (controller, None), 60)
        unblock()
        if c.cli("status", "--wait", "60s")[0] != 0:
            verdict(False, "the status is not healthy once the link has been mended")
        if seen is not True:
            return seen == "link"
    raise RuntimeError("the active controller kept changing")


c = Cluster()
c.create("t", [[1, 2, 3]])
mark_nodes(c)
c.bootstrap = c.nodes[2]["kafka"]
verdict(shows(True) and shows(False), "the status must name each blocked link until it is mended")
