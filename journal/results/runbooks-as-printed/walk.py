#!/usr/bin/python3
"""Runs the commands of deploying.md and the runbooks, cut from the pages, under a producer's load.

As root: unshare -mn walk.py REPOSITORY OLD_BINARY NEW_BINARY SCRATCH
A machine is a network and a mount namespace, with overlays on /etc, /usr and /var, and loop devices for disks.
dpkg, runuser, mkfs and mount are real. `systemctl`, beside this file, stands in for systemd.
"""
import atexit, re, shutil, signal, subprocess, sys, textwrap, time
from pathlib import Path

repository, old, new, scratch = map(Path, sys.argv[1:5])
machines: dict[int, subprocess.Popen[bytes]] = {}
VARIABLES = "export HAWSER_BOOTSTRAP=node-1:9092,node-2:9092,node-3:9092 HAWSER_USER=admin HAWSER_PASSWORD_FILE=/etc/hawser/admin.password\n"


def host(script: str) -> str:
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True, cwd=scratch).stdout.strip()


def block(page: str, words: str) -> str:
    """The first fenced block of the page that has these words."""
    blocks = re.findall(r"```\w+\n(.*?)```", (repository / f"docs/{page}.md").read_text(), re.S)
    return textwrap.dedent(next(it for it in blocks if words in it))


def within(node: int, script: str) -> list[str]:
    return ["nsenter", "-t", str(machines[node].pid), "-m", "-n", "sh", "-ec", f"cd {scratch}\n{VARIABLES}{script}"]


def on(node: int, script: str, code: int = 0) -> str:
    began = time.time()
    done = subprocess.run(["timeout", "100", *within(node, script)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    verdict = "ok" if done.returncode == code else f"FAILED with {done.returncode}"
    print(f"node-{node}# {'; '.join(script.splitlines())[:150]} => {verdict}, {time.time() - began:.0f} s\n{textwrap.indent(done.stdout[-1800:], '    ')}", flush=True)
    return done.stdout


def package(binary: Path) -> None:
    host(f"""rm -rf tree; install -D {binary} tree/usr/bin/hawser; install -D -m 644 -t tree/usr/lib/systemd/system {repository}/deploy/hawser.service
        install -D -t tree/DEBIAN {repository}/deploy/debian/*
        printf 'Package: hawser\nVersion: 0.1.0\nArchitecture: all\nMaintainer: x\nDescription: x\n' > tree/DEBIAN/control
        dpkg-deb -Znone --build tree kit""")


def device(name: str) -> str:
    path = host(f"truncate -s 2G {name}.img; losetup --find --show {name}.img")
    atexit.register(host, f"losetup -d {path}; rm {name}.img")
    return path


def switch_off(node: int) -> None:
    subprocess.run(within(node, f"systemctl kill; cp /run/hawser.log node-{node}.log"))
    machines[node].kill()


def install(node: int, edit: str = "") -> None:
    disk = device(f"disk-{node}")
    machines[node] = subprocess.Popen(["unshare", "-mn", "sh", "-c", "echo; exec sleep 3000"], stdout=subprocess.PIPE)
    assert machines[node].stdout.readline()
    atexit.register(switch_off, node)
    host(f"ip link add v{node} type veth peer name eth0 netns {machines[node].pid}; ip link set v{node} master br0 up")
    subprocess.run(within(node, f"""ip link set lo up; ip address add 10.9.0.{node}/24 dev eth0; ip link set eth0 up
        mount -t tmpfs -o mode=755 x /run; mount -t tmpfs -o mode=755 x /mnt
        for it in etc usr var; do mkdir /run/$it /run/$it.w; mount -t overlay x -o lowerdir=/$it,upperdir=/run/$it,workdir=/run/$it.w /$it; done
        for it in 1 2 3 4; do echo 10.9.0.$it node-$it; echo 10.9.0.1$it moved-$it; done > /etc/hosts
        install {Path(__file__).resolve().with_name("systemctl")} /usr/local/bin"""), check=True)
    on(node, block("deploying", "dpkg --install"))
    on(node, block("deploying", "mkfs").replace("/dev/sdb", disk))
    settings = block("deploying", "roles").replace("id = 1", f"id = {node}").replace('"node-1:', f'"node-{node}:')
    on(node, f"sed '{edit}' > /etc/hawser/node.toml <<'END'\n{settings}END")
    on(node, block("deploying", "--check"))


def healthy() -> None:
    on(1, "hawser status --wait 1m")


def roll(binary: Path) -> None:
    package(binary)
    for node in machines:
        on(node, block("runbooks/upgrade", "status --wait"))
        on(node, block("runbooks/upgrade", "systemctl restart"))
        on(node, f"cmp {binary} /proc/$(cat /run/hawser.pid)/exe")
    healthy()


def everywhere(script: str) -> None:
    for node in machines:
        on(node, script)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
shutil.rmtree(scratch, ignore_errors=True)
scratch.mkdir()
host("ip link add br0 type bridge; ip link set br0 up\n" + re.sub(r"(?m)^(cargo|cp) .*", "", block("deploying", "openssl")))
package(old)
for each in 1, 2, 3:
    install(each)
on(1, block("deploying", "greetings"))
on(1, "hawser topic create scans --partitions 6")
load = subprocess.Popen(within(1, "i=0; while [ ! -e stop ]; do i=$((i+1)); echo $i; sleep 0.02; done | tee sent | hawser produce scans"))
atexit.register((scratch / "stop").touch)

print("== upgrade, go back, upgrade, turn the new formats on")
for each in new, old, new:
    roll(each)
on(1, "hawser config set controller.repair_grace=2h; hawser config unset controller.repair_grace")
on(1, block("runbooks/upgrade", "features upgrade"))

print("== disks: add, fail and replace, retire")
on(2, block("deploying", "mkfs").replace("/dev/sdb", device("second")).replace("disk-0", "disk-1"))
on(2, """sed -i 's|^disks.*|disks = ["/mnt/disk-0", "/mnt/disk-1"]|' /etc/hawser/node.toml""")
on(2, block("runbooks/disk", "disk open --broker 2 /mnt") + "hawser rebalance")
on(2, "rm -rf /mnt/disk-1/*; sleep 4; hawser status", 2)
replacement = device("third")
on(2, block("runbooks/disk", "mkfs").replace("/dev/sdd", replacement))
on(2, block("runbooks/disk", "disk open --broker 2 /mnt") + "hawser rebalance")
print("== a disk is mounted late, over a mount point that can be written")
on(2, "systemctl stop hawser; umount /mnt/disk-1; chown hawser /mnt/disk-1; systemctl start hawser; sleep 5; hawser status --disks || true")
on(2, f"mount {replacement} /mnt/disk-1; sleep 2; hawser disk open --broker 2 /mnt/disk-1; sleep 2; hawser status", 2)
on(2, block("runbooks/disk", "/run/under"))
healthy()
on(2, "systemctl restart hawser; umount /run/under")
healthy()
on(2, block("runbooks/disk", "mv /mnt").replace("disk-1/controller /mnt/disk-0", "disk-0/controller /mnt/disk-1"))
healthy()
drain = block("runbooks/disk", "drain 1").replace("drain 1", "drain 2")
on(2, drain, 1)
on(2, block("runbooks/disk", "mv /mnt") + drain)
on(2, """sed -i 's|, "/mnt/disk-1"||' /etc/hawser/node.toml\n""" + block("runbooks/disk", "systemctl restart"))
healthy()

print("== stop everything, and start without one broker")
for stop in [subprocess.Popen(within(it, "systemctl stop hawser")) for it in machines]:
    stop.wait()
for each in 2, 1:
    on(each, "systemctl start --no-block hawser")
on(1, "hawser status --wait 12s 2>/dev/null", 3)
on(1, "hawser resume --without 3 --plan; hawser resume --without 3")
on(3, "systemctl start hawser")
healthy()
on(1, block("security", "user set"))

print("== a controller's address changes")
on(3, "ip address add 10.9.0.13/32 dev eth0; sed -i 's/node-3:9093/moved-3:9093/; s/0.0.0.0:9093/10.9.0.13:9093/' /etc/hawser/node.toml; systemctl restart --no-block hawser")
for each in 1, 2:
    on(each, "sed -i 's/node-3:9093/moved-3:9093/' /etc/hawser/node.toml; hawser status --wait 8s || true; systemctl restart hawser")
healthy()

print("== replace a broker and controller that is dead")
on(3, "systemctl kill; rm -rf /mnt/disk-0/*")
on(3, block("runbooks/broker", "enable") + block("runbooks/broker", "12h"))

print("== add a node, and retire another")
install(4, 's/:9093"]/:9093", "4@node-4:9093"]/; s/node-3:9093/moved-3:9093/')
on(4, block("runbooks/controller", "controller add").replace("1004", "4").replace("controller-4", "node-4"))
on(1, block("runbooks/broker", "drain 2"))
on(1, block("runbooks/controller", "controller remove").replace("1001", "2"))
on(2, block("runbooks/broker", "disable"))
on(1, block("runbooks/broker", "remove-broker 2"))
on(2, "hawser disk dump /mnt/disk-0 --check")
everywhere("""sed -i 's/^controllers.*/controllers = ["1@node-1:9093", "3@moved-3:9093", "4@node-4:9093"]/' /etc/hawser/node.toml""")

print("== change the node secret, and move to TLS")
rest = 1, 3, 4


def restart_each(change: str) -> None:
    for node in rest:
        on(node, change.replace("NODE", str(node)) + "\n" + block("runbooks/upgrade", "systemctl restart").splitlines()[-1])
        on(node, f"hawser status --wait 1m --bootstrap node-{node}:9092")


for change in f"echo {host('openssl rand -hex 32')} >> $F", "tac $F > /run/secret; cat /run/secret > $F", "sed -i 2d $F":
    restart_each(f"F=/etc/hawser/node.secret; {change}")
(scratch / "stop").touch()
print("the producer:", "ok" if load.wait() == 0 else "FAILED")
authority, certificate = block("security", "openssl req").split("\n", 1)
on(1, authority + " 2>/dev/null")
VARIABLES += "export HAWSER_TLS_CA=ca.pem\n"
restart_each(certificate.replace("node-1", "node-NODE").replace("edge", "moved-NODE")
             + f"cat >> /etc/hawser/node.toml <<END\n{block('security', '[tls]')}peer_ca_optional = true\nEND")
restart_each("sed -i /peer_ca_optional/d /etc/hawser/node.toml")

print("== back up and restore")
on(1, block("runbooks/controller", "systemctl stop"))
healthy()
on(1, "hawser topic create later")
for loss in "true", "rm /mnt/disk-0/cluster.metadata":
    for each in 1, 3, 4:
        on(each, f"systemctl stop hawser; rm -r /mnt/disk-0/controller; {loss}")
    on(1, block("runbooks/controller", "cp -aT /var"))
    for each in 1, 3, 4:
        on(each, "systemctl start --no-block hawser")
    if "controller recover" in on(1, "hawser status --wait 15s --http node-1:9094 || true"):
        on(1, "hawser controller recover --http node-1:9094")
    healthy()
    on(1, "hawser topic list; hawser user list; hawser acl list; hawser verify; hawser consume scans --until end | sort -n | cmp - sent; wc -l sent")
