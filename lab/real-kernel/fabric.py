"""A leaf-spine network of Linux routers, each in a network namespace. A port is named for what is at its other end."""

import socket
import subprocess
import time
from contextlib import contextmanager
from itertools import cycle, product

import namespaces
from meeting import PORT as MEETING_PORT
from namespaces import shell
from programs import await_true

MASTER_ADDRESS = "10.0.0.1"
MTU = 9000
# What a sender hands over at once. One of 64 kB would take much of a queue.
SEGMENT_BYTES = 4 * MTU
TUNNEL_PORT, TUNNEL_HEADER_BYTES = 4789, 50
# A switch's buffer for one port. It is not scaled down with the rates, since packets are not.
QUEUE_BYTES = 500_000
# A host's own queue pushes back on its connections instead of dropping.
HOST_QUEUE_BYTES = 32_000_000
# Outside the clock.
UNLIMITED_MBIT_S = 40_000
# Hash policy 1 would reuse the sending socket's own hash, which no real switch can see.
ROUTER_SETTINGS = """sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0 \
    net.ipv4.fib_multipath_hash_policy=3 net.ipv4.fib_multipath_hash_fields=0x37"""
# Linux's default, whatever the machine has.
TCP = "congctl cubic"
SILENCE = f"""nft -f - <<'END'
table ip silence {{
  chain in {{ type filter hook input priority 0; tcp sport != {MEETING_PORT} drop; ip protocol != tcp drop; }}
  chain out {{ type filter hook output priority 0; tcp dport != {MEETING_PORT} drop; ip protocol != tcp drop; }}
}}
END"""

# The rules that `foreflow rules` prints give a packet a firewall mark when they choose its spine.
COUNT_STEERED = """nft -f - <<'END'
table ip lab {
  counter steered { }
  chain count { type filter hook postrouting priority 0; meta mark != 0 counter name steered; }
}
END"""


def rack_subnet(rack):
    return f"10.{1 + rack}.0.0/16"


def port(name, address):
    return f"ip address add {address}/24 dev {name}\nip link set {name} gso_max_size {SEGMENT_BYTES + 1000} up\n"


def tunnel_mtu(remote):
    """On one machine a segment crosses the routers whole. It does here too, if the machines' network allows."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((remote, TUNNEL_PORT))
        ip_mtu = 14
        return min(SEGMENT_BYTES, probe.getsockopt(socket.IPPROTO_IP, ip_mtu) - TUNNEL_HEADER_BYTES)


def tunnel(namespace, name, number, remote, mtu):
    """The device is only in the namespace. Its packets cross the machine's own network."""
    add = (f"ip link add name {name} mtu {mtu} netns {namespace} type vxlan id {1 + number}"
           f" remote {remote} dstport {TUNNEL_PORT}")
    # A killed command's tunnel lasts until the kernel has freed its namespace.
    await_true(lambda: subprocess.run(add.split()).returncode == 0, "a tunnel to be made")


def rate(name, mbit_s, queue_bytes=QUEUE_BYTES):
    # The burst is 2 ms' worth, or timers would set the pace.
    burst_bytes = max(5 * MTU, round(mbit_s * 250))
    limits = f"rate {mbit_s * 1000:.0f}kbit burst {burst_bytes} limit {queue_bytes}"
    return f"tc qdisc replace dev {name} root handle 1: tbf {limits}\n"


@contextmanager
def silence():
    """This host neither sends nor hears anything, but for the benchmark's own meetings."""
    shell(SILENCE)
    try:
        yield
    finally:
        # Or the sockets of killed programs would now say goodbye, which those of a crashed host never do.
        subprocess.run(["ss", "--kill", "--tcp", f"dport != :{MEETING_PORT}"], capture_output=True, check=True)
        shell("nft delete table ip silence")


class Fabric:
    """
    The master has a link of its own to each router, with no limit. Its messages would wait too long in slow queues.
    On separate machines each router is kept by one host's machine, and a cable between machines is a tunnel.
    """

    def __init__(self, conditions, master, workers, is_spread=False):
        self.network = conditions.network
        self.master = master
        self.workers = workers
        self.racks = [host.rack for host in conditions.hosts]
        self.leaves = [f"leaf{rack}" for rack in range(conditions.racks)]
        self.spines = [f"spine{spine}" for spine in range(self.network.spines)]
        self.addresses = {master: MASTER_ADDRESS} | {name: f"{self.subnet(n)}.2" for n, name in enumerate(workers)}
        self.keepers = self.spread_routers() if is_spread else dict.fromkeys(self.ports(), master)

    def spread_routers(self):
        """A leaf goes to its rack's first host, and the spines to the other machines in turn."""
        firsts = [self.workers[self.racks.index(rack)] for rack in range(len(self.leaves))]
        others = [name for name in [*self.workers, self.master] if name not in firsts]
        return dict(zip(self.leaves, firsts)) | dict(zip(self.spines, cycle(others)))

    def kept_by(self, host):
        return [router for router, keeper in self.keepers.items() if keeper == host]

    def subnet(self, host):
        return f"10.{1 + self.racks[host]}.{host}"

    def uplink_subnet(self, leaf, spine):
        """The leaf's end is .1, and the spine's .2."""
        return f"100.{64 + self.spines.index(spine)}.{self.leaves.index(leaf)}"

    def master_subnet(self, router):
        """The router's end is .1, and the master's .2."""
        return f"10.0.{1 + list(self.ports()).index(router)}"

    def next_hops(self, leaf):
        return [f"{self.uplink_subnet(leaf, spine)}.2" for spine in self.spines]

    def ports(self):
        """Each router's ports towards other routers, in order."""
        return dict.fromkeys(self.leaves, self.spines) | dict.fromkeys(self.spines, self.leaves)

    def cables(self):
        """Each has two ends, and an end is a namespace and a port."""
        for host, name in enumerate(self.workers):
            yield (name, "eth0"), (self.leaves[self.racks[host]], f"host{host}")
        for leaf, spine in product(self.leaves, self.spines):
            yield (leaf, spine), (spine, leaf)
        for router in self.ports():
            yield (router, "to-master"), (self.master, router)

    def build_on_one_machine(self):
        self.build([*self.addresses, *self.ports()], MTU, {})

    def join(self, name, scratch):
        """Makes this machine's host and routers."""
        machines = {host: socket.gethostbyname(host) for host in self.addresses}
        machines |= {router: machines[keeper] for router, keeper in self.keepers.items()}
        namespaces.isolate(self.addresses, scratch)
        another = self.workers[0] if name == self.master else self.master
        self.build([name, *self.kept_by(name)], tunnel_mtu(machines[another]), machines)
        namespaces.enter(name)

    def leave(self, name):
        """The sockets of killed programs keep a namespace for two minutes, and its tunnels would block the next."""
        # The last meeting's answers may still be on their way.
        time.sleep(1)
        for namespace, device in self.own_ports(name):
            shell(f"ip link delete dev {device}", namespace)

    def own_ports(self, name):
        """One end of each cable that this host's machine has."""
        here = [name, *self.kept_by(name)]
        return [end for ends in self.cables() for end in [end for end in ends if end[0] in here][:1]]

    def build(self, here, mtu, machines):
        """Makes the namespaces that are `here`. `machines` has the address at which each of the others is."""
        for name in here:
            namespaces.add(name)
            if name in self.keepers:
                shell(ROUTER_SETTINGS, name)
        for number, ends in enumerate(self.cables()):
            (near, near_port), (far, far_port) = sorted(ends, key=lambda end: end[0] not in here)
            if far in here:
                peer = f"peer name {far_port} mtu {mtu} netns {far}"
                shell(f"ip -n {near} link add name {near_port} mtu {mtu} type veth {peer}")
            elif near in here:
                tunnel(near, near_port, number, machines[far], mtu)
        for name in here:
            shell("\n".join(self.routes(name)), name)

    def routes(self, name):
        """The commands that give a namespace its addresses and routes."""
        if name == self.master:
            yield f"ip address add {MASTER_ADDRESS}/32 dev lo"
            for router in self.ports():
                yield port(router, f"{self.master_subnet(router)}.2")
            for rack, leaf in enumerate(self.leaves):
                yield f"ip route add {rack_subnet(rack)} via {self.master_subnet(leaf)}.1 src {MASTER_ADDRESS} {TCP}"
        elif name in self.workers:
            subnet = self.subnet(self.workers.index(name))
            yield port("eth0", f"{subnet}.2")
            yield f"ip route add default via {subnet}.1 {TCP}"
        else:
            yield port("to-master", f"{self.master_subnet(name)}.1")
            yield f"ip route add {MASTER_ADDRESS} via {self.master_subnet(name)}.2"
            yield from self.leaf_routes(name) if name in self.leaves else self.spine_routes(name)

    def leaf_routes(self, leaf):
        for host in self.hosts_of(leaf):
            yield port(f"host{host}", f"{self.subnet(host)}.1")
        for spine in self.spines:
            yield port(spine, f"{self.uplink_subnet(leaf, spine)}.1")
        yield "ip route add 10.0.0.0/8 " + " ".join(f"nexthop via {hop}" for hop in self.next_hops(leaf))
        yield COUNT_STEERED

    def spine_routes(self, spine):
        for rack, leaf in enumerate(self.leaves):
            yield port(leaf, f"{self.uplink_subnet(leaf, spine)}.2")
            yield f"ip route add {rack_subnet(rack)} via {self.uplink_subnet(leaf, spine)}.1"

    def hosts_of(self, router):
        return [host for host, rack in enumerate(self.racks) if router == self.leaves[rack]]

    def limit_host(self, is_timed):
        """A worker calls this for its own end of its cable."""
        shell(rate("eth0", self.network.nic_mbit_s if is_timed else UNLIMITED_MBIT_S, HOST_QUEUE_BYTES))
